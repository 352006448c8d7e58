# Parallel requests passed on a yes that had ended

**How it showed.** With a healthy hub, a revoked token deleted a repository and a former guest read a new file, by sending several requests
at once.

**Found by.** The review of 89b5310.

**Cause.** The first request noted that it had just asked, and the others took that note for an answer.

**Fix.** Requests share the question and all wait for it. A permit is noted only once the hub has given it.

**Test.** `requests_that_arrive_together_all_wait_for_the_hubs_new_word`.

**Cost.** Once in each lifetime, all of a token's requests wait for the hub, where only one did. In a switched repository that is for a
second at most. It was not measured.
