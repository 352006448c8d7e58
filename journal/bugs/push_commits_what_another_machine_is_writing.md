# `tessera push` committed half of a checkpoint whose writer it could not see

**Found by.** Reading the manual's warnings against the promises.

**Cause.** A push sees a writer by `/proc`, or by a change during the push. One that has paused on another machine, or has died, shows neither.

**Fix.** A large safetensors, Parquet or zip file, which PyTorch's are, must reach the end that its format states (`client/src/push/cut_short.rs`). Only a file whose name and first bytes agree is judged. `--allow-open` skips that.

**Not built.** A quiet time. It would delay every push that follows a save, and a pause can always be longer.

**Test.** `a_push_commits_no_checkpoint_whose_unseen_writer_has_paused`, which failed before the fix, and the test in that file.

**Cost.** Up to three short reads of each such file. One that is cut short on purpose needs the option.

**What remains.** Such a writer can pause between two files, in another format, or in a file that already has its full length.
