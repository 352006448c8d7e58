# A purge took bytes that had been tagged since their listing

**How it showed.** A cleanup listed a file on the branch `exp`. It was then committed to another branch, or tagged, under the same path. The purge took it.

**Found by.** An attack on a recent fix.

**Cause.** A listing shows one ref for each file, and only that one is compared.

**Fix.** One rule: a purge takes no bytes that have gained a use since its listing. A use is a path at the head of a branch or at a tag. A listing records a digest of each, from the refs that it shows,
and a purge is refused if it finds another (`catalog/src/uses.rs`). That also covers a revert, and a tag with a branch's name.
One digest of all the uses would have refused a cleanup that deletes a tag between its listing and its purge. Only those from the 16th on share one, which bounds the record.

**Test.** `so_are_bytes_that_a_second_branch_has_gained`, `so_are_bytes_that_have_been_tagged_however_many_tags_had_them` and `so_are_bytes_that_a_revert_has_brought_back`.
`bytes_that_have_gained_no_use_are_purged_without_a_new_listing` is their control.

**Cost.** Such a purge needs a new listing. Each page of a listing reads the trees of all branches and tags. An object's record grows by 16 bytes for each use and token, to at most 2.4 KB. Not timed.

**Later.** [The heads of the refs replaced these digests](cleanup_takes_a_committed_checkpoint.md).
