# Resumed pulls filled a network disk

**Found by.** A test of this round's fixes.

**How it showed.** Four killed pulls of a file of 12 MiB left 43 MiB.

**Cause.** [Each pull writes under its own name](pulls_on_a_network_disk_name_an_unfinished_file.md), and began with a copy of the last. Only a success tidied up.

**Fix.** The list also names each file's process. If that was beside ours and has ended, its file is renamed and not copied. Another machine's is copied, and removed once it has stood still for ten minutes.

**Test.** `the_file_of_a_pull_that_has_died_is_taken_over_and_not_copied`.
