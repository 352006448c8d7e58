# A moved large file became its pointer

**How it showed.** Somebody uploaded a pointer's text inline, on any branch. After a `git mv` of the large file, the API served that text in its place, and a prune then took the weights.

**Found by.** A test of git against the API.

**Cause.** Both files are one blob, which has one record. Each use overwrote it, and a push trusted it for any blob that it named and did not send.

**Fix.** An inline file's record replaces no other (`catalog/src/git/blobs.rs`). A push reads any such blob that has a pointer's length, goes by its bytes, and mends the record.
A fetch that finds a blob's file gone asks the catalog what that commit has at that path, and mends the record from it.
The API refuses a pointer's text inline, as it did before the switch. Preupload has always told stock clients to send it as a large file.

**Test.** `no_record_is_replaced_by_an_inline_files`, `a_pointer_is_moved_as_one_even_if_its_record_has_been_replaced`, `the_text_of_a_pointer_is_saved_only_as_a_large_file`.

**Weighed.** Taking the text inline and only keeping the record would have refused nothing. But an export or a move would then have turned it into the file that it names.

**Cost.** A commit with inline files makes one more read, and writes no record that is there already.

**Not mended.** A commit that release 0.4 has stored with the text in the catalog keeps it. Pushing a move of the file mends the branch, as long as the weights are there.
