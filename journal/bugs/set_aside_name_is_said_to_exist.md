# A name that is set aside is said to exist (open)

**How it showed.** `create_repo(exist_ok=True)` succeeds for a name whose repository the legacy hub denies, and the next request
gets a 404. Nothing is lost.

**Cause.** The refusal is a 409, which clients take to mean that the repository exists.

**Fix.** A 423 was tried, and undone. Torture with a lying hub (seed 2580512299) then failed 975 times: the denial was false and
passed, but no client retries a 423. A 503 that is not held has yet to be tried.

**Test.** `known-issues/wrong/set_aside_name_is_said_to_exist.py`, which is expected to fail.

**Cost.** None.
