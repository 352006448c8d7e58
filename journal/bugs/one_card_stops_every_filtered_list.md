# One card stopped every filtered list

**Found by:** a review of the causes of other bugs, confirmed with real processes.

**How it showed:** One card that was blocked, or whose YAML had no end, made everybody's `filter` get a 503 for good.

**Cause:** A card that could never be read looked like one that could not be read just now.

**Fix:** The two are told apart. The first matches no condition, like a card that is not valid. Only the second fails the page, and a list waits 15 s for it, where it waited 2.

**Test:** `a_card_that_can_never_be_read_leaves_only_its_repository_out_of_a_list` in `lab/scenarios/tests/store/api.rs`.
