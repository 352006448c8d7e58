# A duplicate had its branches from one moment and its tags from a later one

**How it showed.** A publisher kept committing to `main` and then moving the tag `latest` there. With 400 tags, 18 of 48 duplicates had `latest` ahead of their `main`, which the source never had.

**Found by.** A tester of the fix for [tags without their messages](duplicate_drops_tag_message.md), which caused it.

**Cause.** Each tag's head was read again with its message, and the later head was taken.

**Fix.** All heads come from one scan. A message counts only if it was read together with the version of its tag that this scan saw. Otherwise the refs are scanned again,
and only the messages of the tags that have changed are read again (`catalog/src/copied_refs.rs`).

**What remains.** As before, a scan of over 500 refs is several reads, so it is no snapshot. No copy has been seen to show that: none of 59 did with 1,100 tags.

**Test.** `a_copy_has_its_branches_and_its_tags_from_one_moment` in `lab/scenarios/tests/store/duplicates.rs`.

**Cost.** One more scan of the refs each time that a tag changes between a scan and the read of its message. If that goes on without a gap for as long as a request is held, the duplicate gets a 503. Not measured.
