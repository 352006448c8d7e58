# A push committed half a checkpoint of many folders

**Found by.** A test of our client, on `673b733c`.

**How it showed.** A pipeline's second folder and its index appeared during a push, which exited with 0. With `--delete` it also removed the old ones.

**Cause.** Only folders that held a pushed file were looked at again. A new folder was taken for the next checkpoint.

**Fix.** The whole folder is walked again before the commit, by the same code as at first. Any new file that the patterns cover and no rule ignores stops the push.

**Test.** `a_push_commits_nothing_if_a_checkpoint_changes_after_it_was_read`. It used to demand that a new folder be passed over. It now demands the opposite, and that excluded and ignored ones are.

**Cost.** Pushing a run's whole folder now fails if the next checkpoint begins meanwhile. Nothing tells `step-2/` from `unet/`. Push the checkpoint's own folder, or use `--include`.
