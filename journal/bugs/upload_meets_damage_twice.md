# An upload of chunks was refused twice for damage (open)

**How it showed.** In `every_promise_is_kept_under_faults_on_the_embedded_store` (seed 3816511901, on 3b7680fb), bits were being flipped in packs while an upload ran.
It got a 400 that told it to run again, and the next run got the same. Nothing was lost.

**Found by.** The torture test.

**Cause.** The checker takes two equal refusals to be for the same pack (`repeats_a_refusal` in `lab/torture/src/check/answers.rs`). But since 97f46124
[a refusal no longer names its pack](errors_show_internal_addresses.md). By the logs' times these two were for different ones, which the checker is meant to allow.

**Fix.** None has been tried, and the test is unchanged. A refusal could carry a mark that differs for each pack, or the checker could find the pack in the log by the request's id.

**Test.** None shows it at will. That torture test can fail on it by chance.

**Cost.** None.
