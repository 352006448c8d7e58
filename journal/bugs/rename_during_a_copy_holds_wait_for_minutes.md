# A rename during a copy held `migrate wait` for minutes

**Found by.** A test of migration with renames.

**How it showed.** A user renamed a repository while its files were being copied. Everything switched, and `status` showed nothing left, but `migrate wait` went on for five minutes.

**Cause.** A repository's job rests until its last strand wakes it. A strand whose copy had lost its name ended without doing so, and `wait` counted the resting job as work.

**Fix.** Such a strand wakes the job of that name, if there is one and it has not failed. That covers copies that are deleted or set aside too.

**Test.** `a_rename_during_a_copy_leaves_no_job_to_wait_for`.
