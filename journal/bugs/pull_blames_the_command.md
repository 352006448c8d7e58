# `tessera pull` calls its command wrong when a file has become a folder

**How it showed.** `weights` was pulled, and a commit then replaced it with `weights/1`. The same pull said "File exists" and exited with 2, which means that the command or a setting is wrong.
[The exit codes](../../docs/reference/commands.md) give 5 for a conflict with the present state, and a link in the same place gets that. Nothing is lost, and the pull succeeds once the file has been removed.

**Found by.** A tester of the clients.

**Cause.** The old file is still there, so the folder cannot be made (`pull/destination.rs`). `Error::kind` in `crates/client` takes any error of the disk that it does not list for a wrong request.

**Fix.** A file in the place of a folder, or the reverse, is a conflict (`client/src/error.rs`). The message names its path.

**Test.** `a_file_or_a_folder_that_is_in_the_way_is_a_conflict`.

**Cost.** Such a pull exits with 5, and no longer with 2.
