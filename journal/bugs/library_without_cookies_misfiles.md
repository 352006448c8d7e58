# huggingface_hub 0.32 to 0.36 can still keep a newer version under an older one's name (open)

**How it showed.** Xet is switched off. The connection fails within the first 10 MiB of a download from a branch, and the path is
overwritten with as many bytes before the library asks again. It keeps the new bytes under the old hash and commit. So does any release if a
second thread sends a HEAD for that path between the overwrite and the first thread's GET.

**Cause.** These releases throw away their cookies when a connection fails. The second GET then has no range and no cookie, and is the very
request with which a new thread's `HfFileSystem` must get the newer version.

**Fix.** None. [The cookie](library_files_newer_under_older.md) cures the case without a failure. Refusing every such GET on a path that was
ever overwritten would refuse those honest readers, and leaving out the Xet headers would turn the chunk protocol off. Naming a commit is
safe, and so is `snapshot_download`.

**Test.** `nor_does_it_when_a_failed_connection_has_cost_it_its_cookies` in `lab/scenarios/tests/clients/overwrites.rs` is expected to fail.

**Cost.** None.
