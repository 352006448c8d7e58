# An id that an earlier release had recorded counted as older than any loss

**How it showed.** The legacy hub lost Bob's private repository, and a newcomer who had registered `bob` showed a token. The store was upgraded, the repository was salvaged, and the newcomer read it.

**Found by.** A tester of the fixes.

**Cause.** [An earlier fix](salvage_forgets_true_id.md) gave an id's record a time, which read as zero in the records that were there already.

**Fix.** The time is optional. Without it, a salvage goes by the tokens alone, as the release that wrote the record did.

**Test.** `an_id_that_an_earlier_release_recorded_is_not_taken_for_older_than_a_loss`.

**Cost.** One more read in a salvage. An id without a time is kept if no token stands behind it, even if it is that of [a newcomer whose gateway died](newcomer_slips_into_a_salvage.md) before the upgrade.
