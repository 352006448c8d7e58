# `If-Match` was ignored

**How it showed.** A client that named the version which it held in `If-Match` was given a range of another.

**Found by.** The review of 89b5310.

**Cause.** Only `If-Range` was read.

**Fix.** `resolve` and the signed URL both answer 412 unless a listed tag is the content's, or is `*` (`gateway/src/bridge/conditions.rs`).

**Test.** `if_match_is_obeyed_by_the_path_and_by_the_signed_url` in `lab/scenarios/tests/clients/overwrites.rs`.

**Cost.** None.
