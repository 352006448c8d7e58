# hf_xet sleeps for hours after its gateway's restart (open)

**How it showed.** The only gateway was killed during a transfer by huggingface_hub 1.8, and was back after five seconds. The transfer did not go on, five times of five.
Nor did it after the bucket or the legacy hub had failed for 270 s. Nothing is lost.

**Found by.** A tester who checked every promise.

**Cause.** hf_xet 1.4.3 sleeps for up to 2.5 hours after a request's second error. The broken connection is the first, and the refused one the second. In a long outage two holds run out.

**Fix.** No server can mend the first case, since no byte of ours reaches the client. The second would need a refusal that nobody retries, for a fault that passes, and that was not tried.
Downloads by releases 0.32, 0.34, 0.36, 1.23 and 2.9 survive the restart.

**Test.** `lab/scenarios/known-issues/stuck/restarted_gateway_hangs_xet.py`, which is expected to fail.

**Cost.** None.
