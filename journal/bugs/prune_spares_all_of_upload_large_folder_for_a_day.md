# A prune spared all that `upload_large_folder` had sent, for a day

**Found by.** A test of our own fix for [a second uploader](prune_takes_a_second_uploaders_file.md), with stock clients.

**How it showed.** A job that rotates checkpoints under a quota was told that there was nothing to prune, and its next checkpoint was refused.

**Cause.** That fix took any upload from before a file's first commit for a second client's, and likewise a real upload within a day of an earlier one. `upload_large_folder` announces each file again before it commits, which looks the same.

**Fix.** Both rules are undone, since the script still failed with the second alone. The older bug needs two clients and a prune between their commits, and refuses one commit clearly.

**Test.** `a_prune_takes_a_new_file_that_was_announced_again_before_its_commit`.

**Cost.** The older bug is back.
