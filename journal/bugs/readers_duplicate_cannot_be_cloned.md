# A reader's duplicate could not be cloned

**How it showed.** Every clone of it failed with "purged or blocked" for `.gitattributes`, though nothing was.

**Found by.** A test of git against the API.

**Cause.** The bytes of git's amended `.gitattributes` had come back as a file on a branch that was later deleted. That replaced the blob's record with one that needs a root, which the duplicate was not given.

**Fix.** [No record is replaced so](git_mv_turns_a_large_file_into_its_pointer.md). Before a reader's duplicate is filled, the records of the inline files that it will lack are judged by their bytes, so the added rules are stored again. A fetch then ties them to the user's file of that commit.

**Test.** `replaced_records_are_mended_for_a_clone_that_lacks_their_files`.

**Cost.** A reader's duplicate scans git's table once more, and reads the inline files that no ref reaches.

**Not mended.** A duplicate that release 0.4 has made lacks those bytes. Its next commit by the API works the rules out anew, and `--depth 1` then works. Or duplicate again.
