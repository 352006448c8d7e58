# A salvage forgot an organisation's id, and its next registrant got the repository

**How it showed.** An organisation was closed on the legacy hub, and its private repository was salvaged. Somebody registered the name, moved an old repository into it, and read what had been salvaged.

**Found by.** A tester of the fixes.

**Cause.** [An earlier fix](newcomer_slips_into_a_salvage.md) had a salvage forget an id that no token stands behind. But a closed organisation's tokens have all left it.

**Fix.** The id is recorded with its time. One from before the loss is kept, whatever tokens remain.

**Test.** `a_salvage_keeps_the_id_of_an_organisation_whose_members_have_all_left`.

**Cost.** The records in `name-holder` gain a last field.
