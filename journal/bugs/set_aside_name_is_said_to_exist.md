# A name that was set aside was said to exist

**How it showed.** `create_repo(exist_ok=True)` succeeded for a name whose repository the legacy hub denies, and the next request got a 404.
Nothing was lost.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The refusal was a 409, which clients take to mean that the repository exists.

**Fix.** It is a 503, which is sent at once and says what the operator can do. A 423 was tried first, and undone: torture with a lying hub
(seed 2580512299) failed 975 times, because the denial was false and passed, but no client retries a 423.

**Test.** `a_name_that_is_set_aside_is_not_said_to_exist`, in `lab/scenarios/tests/migration/creation.rs`.

**Cost.** A status changed. If the repository is really gone, a client that retries does so in vain until the operator drops the copy.
