# An owner's reads were held in a repository that was made again as private

**How it showed.** After a direct deletion and creation on the hub, her downloads got no answer.

**Found by.** An attack on a recent fix.

**Cause.** The fix for swapped names met another incarnation under that name, and tried again without end.

**Fix.** We undid [that fix](swapped_names_give_a_private_file_a_public_url.md), since it also [stalled plain reads](limit_on_strangers_stalls_token_reads.md).

**Test.** None: its code is gone.

**Cost.** None.
