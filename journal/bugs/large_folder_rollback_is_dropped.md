# `upload_large_folder` reported success and committed nothing

**How it showed.** An upload that brought older files back was dropped, after a stale replica had answered its preupload, or after its process had committed exactly 256 files.

**Found by.** A tester who attacked the fix of [`large_folder_retry_undoes_commit`](large_folder_retry_undoes_commit.md).

**Cause.** That fix took it for a retry, since its cookie was too old.

**Fix.** That fix was undone.

**Test.** None, since the code is gone. The tester's two scripts hold without it.

**Cost.** The first bug is open again.
