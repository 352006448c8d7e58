# An `expiresAt` in another form blocked a switch

**Found by.** A lead from an attack on a recent fix.

**How it showed.** A token whose end was a number, a date with an offset, or Go's zero date counted as limited.

**Cause.** Only dates in UTC were read.

**Fix.** Seconds, milliseconds and offsets are read. Zero, less, and the empty text mean never. Anything else is still a limit.

**Test.** `a_tokens_end_is_read_in_every_usual_form`.
