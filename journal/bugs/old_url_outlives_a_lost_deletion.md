# A repository's URLs outlive a deletion whose answer was lost

**How it showed.** Before the switch, the legacy hub deleted a repository, and its answer was lost, so the owner got a 503. She made the name again, and deleted that with a 200.
A download URL of the first repository still gave its bytes. That breaks P21. 89b5310 does the same.

**Found by.** The recorder, in `load` with seed 9301.

**Cause.** Only a deletion that the hub has confirmed retires a copy. This one is set aside with its records, the later deletion retires only its successor, and a URL is served by its copy's id.

**Why it is open.** It was found at the very end, and no fix was built. To retire the copy with its successor would destroy data on the hub's word, which may be false. To refuse the URLs of every copy that is set aside
would break downloads at each rename or false denial. A fix would have to refuse only those of a copy whose name has had an unanswered deletion. Until then such a URL lasts until it expires, or, by the code, until the operator drops the copy.

**Test.** `lab/scenarios/known-issues/security/old_url_outlives_a_lost_deletion.py`, which is expected to fail.

**Cost.** None.

**Fixed later.** See [the decision](../urls-end-with-their-token.md#a-deletion-whose-answer-is-lost). A scenario has replaced the script.
