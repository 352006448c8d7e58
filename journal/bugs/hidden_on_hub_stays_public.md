# A repository that was hidden on the legacy hub stayed public

**How it showed.** An owner hid her repository directly on the hub. While the hub was down, anyone could fetch her new file by its hash. If
the repository had switched, it stayed public and `verify` passed.

**Found by.** The review of 89b5310.

**Cause.** A gateway took an error, a denial or a second of silence for "still public". `verify` did not compare visibility.

**Fix.** Only the hub's answer makes a repository public before its switch. Likewise an old yes to a token no longer stands in for an
answer. `verify` reports `hidden`, unless the repository was private when it was copied, since its owner has then published it here.

**Test.** `a_file_is_not_given_by_hash_until_the_hub_says_that_it_is_still_public` and
`verify_names_a_repository_that_was_hidden_on_the_hub_after_its_switch`.

**Cost.** While the hub is down, requests by hash to a repository that has not switched wait and then get a 503, as those by path always
did. The record of progress has one more field at its end. A repository that an earlier release switched, and that its owner has published
since, needs the waiver.
