# A copy that was never made was reported as made

**How it showed.** `duplicate_repo(exist_ok=True)` of an unswitched repository succeeded, and its owner then deleted the
original.

**Found by.** The review of 89b5310.

**Cause.** The refusal was a 409 with the copy's URL, which is how the protocol says that the copy exists.

**Fix.** A duplicate gets a 409 only if its name is in use. Every other conflict is a 423 with no URL.

**Test.** `a_copy_that_was_not_made_is_not_said_to_exist`.

**Cost.** The protocol has one more status.
