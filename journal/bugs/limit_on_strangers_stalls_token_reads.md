# A hub's limit on strangers stalled every token's public reads

**How it showed.** A GET took 20 s, and the hub was sent some 600 requests that it refused.

**Found by.** An attack on a recent fix.

**Cause.** The fix for swapped names first asked for each public file without a token, and repeated a 429.

**Fix.** We undid [that fix](swapped_names_give_a_private_file_a_public_url.md), since this takes plain use, and its bug a direct swap of two names.

**Test.** None: its code is gone.

**Cost.** None.
