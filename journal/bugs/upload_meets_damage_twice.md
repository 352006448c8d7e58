# An upload of chunks was refused twice for damage

**How it showed.** In `every_promise_is_kept_under_faults_on_the_embedded_store` (seed 3816511901, on 3b7680fb), bits were being flipped in packs while an upload ran.
It got a 400 that told it to run again, and the next run got the same. Nothing was lost.

**Found by.** The torture test.

**Cause.** Once [errors were told to users in fixed words](errors_show_internal_addresses.md), this refusal no longer named its pack, or said that the next run would send the chunks.
So nobody could tell a second fault from an upload that would never get past the first. By the logs' times these two were for different packs, which the checker allows.

**Fix.** An upload that names a damaged pack is told what one is told that names a collected pack: its hash, and to run again. The hash is only a part of the object's key,
and the reason stays in the log. The torture test is unchanged.

**Test.** `uploads_that_meet_damage_in_different_packs_are_refused_in_different_words`.

**Cost.** None.
