# A busy hub was taken to have the repository

**How it showed.** `create_repo(private=True, exist_ok=True)` succeeded and made nothing. The next upload made the
repository, in public.

**Found by.** The review of 89b5310.

**Cause.** Every 409 of the legacy hub was turned into "already exists", but the hub also sends one while it is busy
with a name.

**Fix.** After a 409 the gateway looks whether the hub has the name, in any spelling. If not, it sends the creation
again for 10 s, and then answers 503.

**Test.** `a_hub_that_is_busy_with_a_name_is_not_taken_to_have_it`.

**Cost.** One more read of the metadata after a 409. It was not measured.
