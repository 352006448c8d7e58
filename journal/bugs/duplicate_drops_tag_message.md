# A duplicate had a tag without its message

**How it showed.** A tag was deleted and made again while its repository was being duplicated. The copy had the old tag with no message, which the source never had.

**Found by.** A tester of the core.

**Cause.** The refs were read before the files were copied, and the messages afterwards.

**Fix.** Each tag is read together with its message, at the start (`catalog/src/copied_refs.rs`). At first that [mixed two moments](duplicate_mixes_two_moments.md).

**Test.** `a_tag_that_is_made_again_meanwhile_is_copied_with_the_message_that_it_had` in `lab/scenarios/tests/store/duplicates.rs`.

**Cost.** One more read of the metadata for each 16 tags. The messages stay in memory until the duplicate ends, and count against the request's share. Not measured.
