# An upgrade hid a pruned file for good

**Found by.** A test of our own fix for [the prunes of 0.3](old_prune_lacks_weights.md).

**How it showed.** A file was purged, undeleted and then pruned under 0.3. After the upgrade its commit looked whole without it, and no prune mended that.

**Cause.** Any purge of those bytes outweighed a prune, whatever their order, and after a rename even one in another repository.

**Fix.** The last removal under the repository's name decides. Entries under other names count only if they agree, and otherwise the next prune decides, as before.

**Test.** `the_last_removal_decides_and_those_of_others_only_if_they_agree`.

**Cost.** A renamed repository's purged file can be listed by that prune, if another repository pruned the same bytes.
