# A write that filled an etcd group was refused, and yet kept

**How it showed.** Thirty writers wrote until their group was full. Some were told that there was no room, and then found their record.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** etcd looks at its quota when it takes a request, and again when it applies it. If only the second look finds it full, it applies the request, and gives the same error.

**Fix.** After that error the engine reads the batch's [receipt](damaged_member_judges_a_write.md). If that is there, the batch has run, and each commit gets its verdict. If it cannot be read, the outcome is unknown.

A first fix looked for the records that the commit puts. So a commit that only deleted, or whose records were overwritten at once, was still called refused.

**Test.** `a_write_that_was_under_way_when_the_group_filled_is_not_both_refused_and_kept` and `a_deletion_that_was_under_way_when_the_group_filled_is_not_both_refused_and_done`.

**Cost.** One read for each batch that a full group refuses.
