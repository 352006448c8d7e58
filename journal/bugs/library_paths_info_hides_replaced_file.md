# The library's `paths-info` still hid a file that was replaced and purged

**How it showed.** With a writer's token it got `[]` for a path that `main` had at every moment.

**Found by.** A tester who attacked the fix of [`slow_hub_hides_replaced_file`](slow_hub_hides_replaced_file.md).

**Cause.** That route asks the legacy hub by a commit's id, and an answer about a commit needs no confirming.

**Fix.** The answer is confirmed against the revision that the client named (`hub/src/forwarded/preupload_check.rs`).

**Test.** `the_library_is_told_of_a_file_that_was_replaced_and_purged_as_it_asked`.

**Cost.** None beyond that fix's.
