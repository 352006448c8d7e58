# Pushing an object that the clone does not hold

**The problem.** After a clone without large files, `git revert` and `git push` announce an object that git-lfs cannot send. The legacy hub says that it exists. A gateway
[asked for its bytes](bugs/git_lfs_push_needs_unfetched_object.md) until the file was copied.

| Option | Verdict |
|---|---|
| Store a strand on condition that the repository is unsealed, and say "exists" | No. It was the plan, and does keep a switch from missing the file. But "exists" is an acknowledgement, and nobody would have read those bytes. If the hub's copy is damaged, a client with the only good one is told not to send it. That breaks **saved**. |
| The same, only for files too large to check in time | No. Real files are all of that kind. |
| Queue a strand and wait for a worker | No. A push would depend on the migration's start, pause and rate. |
| The gateway copies the file, and git-lfs waits | Chosen. |

That had been dismissed because a batch must be answered in 30 s. But git-lfs obeys a 429 with `Retry-After`, up to eight times. So the copy outlasts its request, a batch waits 10 s for it, and then
names a pause of 2 s and 5 s more for each GB. By arithmetic, that outwaits any copy of 25 MB/s or more. "Exists" still needs a root and both stores, so no safety rule or model changes.

Only git-lfs gets this, since other clients hold what they announce. The hub is asked with the caller's token, and only about that repository. If the copy fails, or the hub does not answer, the client is
asked for the bytes.

**Cost.** A git-lfs upload batch reads the repository once more while a legacy hub is attached, and before the switch asks that hub one more question. Like a download, the copy is outside the migration's rate and pause.
Retries that reach other gateways can each start a copy. A client that does hold the file waits for the copy in place of sending it. Not measured, and tried only with 2 MiB and a copy that was held up.
