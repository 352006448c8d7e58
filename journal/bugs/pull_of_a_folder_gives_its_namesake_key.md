# A pull of a folder gave the key of the same name

**Found by.** A test of our client, on `673b733c`.

**How it showed.** A bucket had an empty key `step-200` beside `step-200/model.pt`. `pull step-200/` brought only the empty file.

**Cause.** The listing dropped the final slash, and stopped at a file of that name. `push --delete` listed its folder in the same way.

**Fix.** A final slash means the folder, and so does the name of an empty key that has keys below it.

**Test.** `a_pull_names_the_keys_that_are_also_folders`.
