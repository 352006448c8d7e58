# A stalled import could give a tag an earlier tag's object

**How it showed.** Never in a run. A worker lists an annotated tag and stalls. The tag is made again at the same commit, and another worker seals. The first then stores the old object under the tag's name, and the switch keeps it.

**Found by.** Reading the code.

**Cause.** Tag objects were stored like commits, which are immutable and may land under any seal. But their records also say which tags the listing showed.

**Fix.** They are stored on the two conditions that refs have: the record as it was read, and the repository's version from before the listing. The first alone would not do, since the other worker never writes that record.

**Test.** `a_stalled_worker_cannot_give_a_tag_the_object_of_an_earlier_one`.

**Cost.** Such a pass begins again if any seal has come meanwhile, as it had to for its refs.
