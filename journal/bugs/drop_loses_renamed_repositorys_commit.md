# A drop lost what was kept for a renamed repository

**How it showed.** Before the start, Ada committed to a branch that she then deleted, and made a tag with a message. She renamed the repository on the legacy hub, and made a new one
under the old name. The operator dropped the old copy. After the migration the commit and the message were gone, and `verify` passed.

**Found by.** A tester of the operator's tools.

**Cause.** Those records reach the new name when its job runs, or earlier if the hub redirects the old name. A name that is used again has no redirect, and the drop came before the job.

**Fix.** A drop hands them over itself, to the copy that has the same id under another name. If there is none, it searches the hub's listing for that id.
A tester of that fix found that the loss remained if two repositories had swapped names, since each name was reserved by the other's copy. Such a drop is refused, and names the waiver that frees it.

**Test.** `a_drop_loses_nothing_of_a_renamed_repository_whose_name_was_used_again`, `a_drop_finds_a_moved_repository_whose_former_owner_has_left_the_hub` and `a_drop_waits_until_a_repository_that_has_swapped_names_has_a_copy`.

**Cost.** A drop lists the old owner's repositories and up to 10,000 others, and fails if the hub cannot list them. Not measured. A repository that has moved to another owner, beyond those
10,000, and that nobody has asked for, is not found. Its drop gives up those records, as [the guide says](../../docs/migrate/verify.md#the-inventory).
