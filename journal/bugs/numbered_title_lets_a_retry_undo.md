# The library's retry undid a later commit if its user had numbered the title

**How it showed.** A folder of 30 files was uploaded under the title "Add the labels (part 3)". The reply was lost, and Bob corrected one file. huggingface_hub sent the commit again in parts, and undid his correction.

**Found by.** A tester of the clients and connectors.

**Cause.** The library adds " (part 2)" to a title. Titles were compared up to their last such words, which were the user's in the first try and the library's in the second.

**Fix.** They are compared up to the first (`hub/src/idempotency.rs`).

**Test.** `a_title_that_its_user_numbered_is_known_once_the_library_has_numbered_it_too`, in that file.

**Cost.** Titles that differ only after their first " (part " count as the same when an earlier try is sought.
