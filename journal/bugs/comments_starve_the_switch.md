# Steady passed writes keep a repository from switching

**How it showed.** On a hub without git, six comments a second held the switch off, and left about 150 marker branches a minute. With refs cached for 10 s, one comment in 3 s was enough (`cached_refs_and_comments_block_the_switch`).

**Found by.** An attack on a recent fix.

**Cause.** The [fix for a stale list](stale_list_hides_a_new_branch.md) caused it. Each passed write plans a new marker. The worker makes it and gives up its seal, which lets the next write in.

**Fix.** Under the seal in which it makes a marker, the worker leaves a note that holds such writes. It gives up the seal, so that commits and reads go on, waits until the marker is listed, and seals again
(`hub-takeover/src/refs/marker.rs`). Each attempt deletes the listed markers that are outdated. The hold only delays writes, and a timer may end it, so the rule of `models/passed.pml` is the same.

To wait under the seal would hold every read for as long as the list lags. To spare comments their marker would be a guess at what a route does.

**Test.** `a_repository_switches_under_steady_comments_although_its_refs_are_cached` in `lab/scenarios/tests/migration/markers.rs`.

**Cost.** One more read of the metadata for each such write, which can wait for 25 s at each attempt to switch. A list that lags by over 20 s still needs a pause in those writes, or a waiver.

**Still open.** The script `lagging_refs_block_the_switch` shows a case that remains, and is expected to fail.
