# Xet uploads were refused after `migrate start`

**How it showed.** Every Xet upload by huggingface_hub 2.9 and 2.10 failed with a 403 once a migration had started.

**Found by.** A tester, and an older script that uploads with 2.9. No release had it.

**Cause.** hf_xet tries `POST /v1/xorb-grants/…`, which we lack, and goes on after a 404. That request was passed on, and the 404 was the legacy hub's. The rule that only listed writes are passed on made it a 403.

**Fix.** No path of the chunk API is passed on (`gateway/src/fallback.rs`).

**Test.** `a_route_that_the_chunk_api_lacks_gets_a_404_during_a_migration`.
