# An upload during a rename was acknowledged and lost

**How it showed.** The hub renamed a repository while an upload passed through a gateway. The PUT got a 200, and neither name had the file.

**Found by.** The review of 89b5310.

**Cause.** The gateway keeps a file from the hub once the name has gone, since the name may be another repository's by then. It acknowledged
the file all the same, although its only root lay in a copy that was set aside.

**Fix.** `Hub::mirror`, through which both protocols, `verify` and copies pass, succeeds only if the hub has the file, or the repository has
switched or been deleted. A denial counts as a deletion only if the hub neither redirects the name, nor has given it to another repository,
nor [lists the `_id`](upload_to_hidden_repository_is_lost.md). Otherwise the client gets a 503, and its next attempt is redirected to the new name.
Our first fix refused after every denial, and the overtaking tests showed that a real deletion then got a 503.

**Test.** `an_upload_that_a_rename_keeps_from_the_hub_is_refused`. `a_commit_of_a_file_that_was_uploaded_during_a_denial_is_never_blamed`
expected such an upload to succeed, and now expects the 503.

**Cost.** An upload that ends while the hub denies a repository that it still lists is refused too, as every other request then is. An upload
whose repository has lost its name costs a listing of its owner's. This was not measured.
