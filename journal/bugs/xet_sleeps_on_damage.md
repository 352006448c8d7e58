# hf_xet sleeps on a damaged chunk (open)

**How it showed.** hf_xet hangs when a chunk that it fetches is damaged.

**Cause.** It retries the 500, and then sleeps for hours.

**Fix.** A 422 was tried in ecdf0c5, and undone. Embedded torture (seed 2007762990) then failed: no client retries that status, so
a download of a saved file was refused for good.

**Test.** `known-issues/stuck/xet_sleeps_on_damage.py`, which is expected to fail.

**Cost.** None.
