# A purged file that was uploaded again never appeared in a reader's snapshots

**How it showed.** A file was purged, and a reader took a snapshot. The owner uploaded the file again, and was given the same commit. The reader's later snapshots lacked the file.

**Found by.** A tester of the clients.

**Cause.** huggingface_hub keeps a commit's listing for good. The upload had given the file its root back, so its commit seemed to change nothing, and was left out. `tessera push` did the same by itself.

**Fix.** In a repository that has had a purge, a commit is left out only if none of its files' roots is younger than the head (`hub/src/idempotency.rs`). Our client leaves that decision to the gateway if
a file has appeared by its upload alone. A clock that is behind by more than the head's age defeats this. Earlier commits and other branches that name the file keep their ids, as they do when it is purged.

**Test.** `a_purged_file_that_is_uploaded_again_gets_one_new_commit` and `a_purged_file_that_is_pushed_again_gets_one_new_commit`.
For the retry, `it_is_made_once_before_the_switch_although_another_file_was_purged`.

**Cost.** A commit that changes nothing reads one more record, and after a purge also the head's date and its files' roots. It is made, and is empty, if a file was imported or copied since the head,
or before the switch in the same second. An attack showed that this made the library's retry land twice, so a head that has the commit's title and is newer than its cookie is [taken for its first try before the switch](same_title_hides_returned_file.md). Not measured.
