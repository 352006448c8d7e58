# Deleting an annotated tag blocked its repository for ever

**How it showed.** An owner deleted an annotated tag through a gateway before the switch. Every import then failed with "history contradicts
itself", which no waiver covers.

**Found by.** The review of 89b5310.

**Cause.** A gateway records where a ref stood before its deletion, so that its commits are imported. The hub lists an annotated tag by the tag's
own id, and that id was recorded as a commit.

**Fix.** The gateway asks the hub which commit a tag leads to, and records none for a tag that leads to none. The import does the same for an id
that an earlier release recorded.

**Test.** `an_annotated_tag_can_be_deleted_through_a_gateway_before_the_switch`.

**Cost.** One more request to the hub for each tag that is deleted before the switch. This was not measured.
