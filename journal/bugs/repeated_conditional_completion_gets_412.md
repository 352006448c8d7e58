# A repeated conditional completion got a 412

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** A completion with `If-None-Match: *` made its object, and MinIO's answer was lost. Each repetition was told that somebody else had won.

**Cause.** The gateway looked for an earlier completion only after `NoSuchUpload`, and the condition is judged first.

**Fix.** It also looks after a failed condition, if the upload is no longer open. If it is still open, the refusal is true, even where the key has the same bytes.

**Test.** `a_conditional_completion_whose_answer_was_lost_can_be_repeated`.
