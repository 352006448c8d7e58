# One brief freeze of an S3 gateway stopped every restore

**How it showed.** A gateway of a real Ceph was frozen while it stored an entry of the deletion log. The collection went on through the
other gateway and removed the entry. From then on no collection and no restore could finish.

**Found by.** The review of 89b5310.

**Cause.** The gateway woke and completed its write to the bucket's index, so the name was listed for ever.

**Fix.** It is that of [the same bug on a stand-in](listed_log_entry_blocks_restore.md).

**Test.** The same. The laboratory's S3 leaves such a name on demand (`Fault::Ghost`), which Ceph does only by chance.

**Cost.** Nothing more.
