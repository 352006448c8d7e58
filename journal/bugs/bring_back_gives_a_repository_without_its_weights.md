# A restore hid swept files whose removal it did not repeat

**Found by.** The check of promises, on `673b733c`, twice.

**How it showed.** `--bring-back` of a repository whose files had been swept exited with 0, and the repository came back without its weights. A prune that was swept after a switch hid weights that the legacy hub still had, and `verify` then released that hub.

**Cause.** A removal in the log explained a swept file even where the restore chose not to repeat it, and the file got a tombstone.

**Fix.** A removal explains a swept file only if it is repeated. Any other such file is lost: the restore names it and asks, it stays listed, and `verify` copies it back if the hub has it.

**Test.** `a_swept_file_whose_removal_is_not_repeated_is_named_as_lost`.

The script `restore_drops_mains_weights_that_the_hub_still_has` expected the restore to exit with 0. It now stops and names the file, so the script was given the printed `--give-up` code. Its verdict is unchanged.
