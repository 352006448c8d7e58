# A purge destroyed the file in an older repository of the same name

**How it showed.** Before `migrate start` an owner renamed a repository, made a new one under its name, and purged a file there. When she
gave the first one its name back, it had lost that file too, and `verify` passed.

**Found by.** The review of 89b5310.

**Cause.** A purge was made in every copy that was set aside under the name, in case the hub was showing a false `_id`.

**Fix.** `identity.rs` has one rule for whether two ids are one repository. They must have the same time of creation, the hub must have the
commits that we know of them, and it must list neither under another of the owner's names. A purge reaches only such copies.

**Test.** `a_purge_does_not_reach_the_repository_that_had_the_name_before`. The opposite case is still
`a_purge_made_while_the_hub_shows_a_false_id_still_holds_afterwards`.

**Cost.** Up to two requests and a listing of the owner's repositories, only if the name has had two ids with one time of creation. A hub that
shows a false id and a false time together is now believed. This was not measured.
