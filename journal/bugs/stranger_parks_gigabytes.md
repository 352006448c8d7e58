# A stranger made a node hold gigabytes

**How it showed.** 600 unfinished requests without a token, to a route that needs one, added 1.7 GiB to a node. Its default budgets came to over 27 GiB on any machine.

**Found by.** A review of the promises. We had [measured it](../request-budget.md#strangers-and-small-machines), and called it what the settings allow.

**Cause.** Small bodies were read before their handler judged the caller. And the defaults were constants.

**Fix.** Without a token, a write of over 16 KiB is refused unread (`gateway/src/body.rs`), and what still arrives is dropped in small pieces (`tessera/src/node/unread_bodies.rs`). Long questions, which a stranger may ask, are read 32 at a time (`http/src/body.rs`).
S3, the chunk API and the operator's API already refused before reading. The defaults follow the machine's memory and its control groups (`tessera/src/settings/memory.rs`).

**Test.** `a_long_write_without_a_token_is_refused_unread`, `refused_bodies_that_never_end_hold_little_memory` and `only_a_few_long_questions_without_a_token_are_read_at_once` in `lab/scenarios/tests/store/attacks/exhaustion.rs`, and `the_defaults_shrink_with_the_machine`.

**Cost.** A machine of under 38 GiB admits fewer transfers at once than before, unless `connection_memory` is set.
