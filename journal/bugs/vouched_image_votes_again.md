# An image of a vouched disk voted again

**How it showed.** A member's disk was imaged between `etcd vouch` and its start. Put back later, it voted at once, and with a member that
had missed a write it lost that write.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The operator's word was a mark on the very disk that may be rolled back.

**Fix.** The mark only names an empty file in `/dev/shm`, which the next start removes, on whatever ground it goes ahead. That file is named after
the member's folder, so a start on another disk, which has no mark, removes it too. The rule is unchanged: the word holds for one start.

**Test.** `an_image_of_a_disk_does_not_bring_back_an_operators_word` and `an_operators_word_ends_with_a_start_on_another_disk_too`.

**Cost.** `vouch` must run where the guard does, and a reboot ends it. A mark that an earlier release left is ignored. A snapshot of a whole
machine with its memory would still bring the word back.
