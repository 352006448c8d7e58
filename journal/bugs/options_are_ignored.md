# Some options of a write were ignored

**How it showed.** By reading. A commit with `oldPath`, or with a misspelt `parentCommit`, got a 200, and so did a tag with a message or
with any other field. A purge does not read `rewriteHistory`. And `model_info().tags` had become `None`, which breaks `"x" in info.tags`.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Those bodies were parsed without regard to other fields.

**Fix.** A commit or a tag with an unknown field is refused, and so is a `parentCommit` outside the header. `rewriteHistory` needs nothing. True
asks that the file vanish from every version, and false that commit ids stay, and a purge always does both. `tags` is an empty list where that is
true, which is in a repository that has no card. Beside a card it stays absent: a clean-up would take an empty list for the card's word.

A tag's message [is now kept](tag_message_is_dropped.md).

**Test.** `a_field_that_would_not_be_honoured_is_refused` in `gateway/src/api/ndjson.rs`. `a_tag_is_not_said_to_have_what_it_was_not_given` and
`a_repository_is_said_to_have_no_tags_only_while_it_has_no_card` in `lab/scenarios/tests/store/api.rs`.

**Cost.** A client that adds fields of its own to a commit gets a 400. No release of huggingface_hub that we test does.
