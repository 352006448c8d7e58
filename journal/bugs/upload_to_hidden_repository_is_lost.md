# An upload was acknowledged although its repository had moved out of sight

**How it showed.** Before `migrate start`, a repository moved to another owner during an upload, on a hub that does not redirect old names.
The PUT got a 200, and the repository lacked the file. A commit that named the file was then refused.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A repository that the hub denied, did not redirect and did not list among its owner's was taken for deleted, and an upload that a
deletion overtakes is acknowledged. See [the fix for renames](upload_during_rename_is_lost.md).

**Fix.** A denial counts as a deletion only if two equal passes over the hub's whole listing lack the `_id`. Otherwise the client gets a 503.
A listing that has over 10,000 repositories, or that keeps changing, shows nothing. Only a deletion that a gateway has forwarded counts then.
We first tried a 503, and then a 404, for every such upload. The overtaking tests refuse both after a real deletion: the 503 is a failure
without a fault, and the 404 denies a write that others have seen.

**Test.** `an_upload_is_refused_if_its_repository_moves_to_another_owner_without_a_redirect`.

**Cost.** An upload whose repository is deleted on the hub directly costs up to four passes over 10,000 repositories. On a larger hub it gets a
503, and its next attempt a 404. This was not measured.
