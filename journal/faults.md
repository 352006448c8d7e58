# Checking the promises from outside

The recorder and the checker in `lab/torture` know the product only by what clients send and get
back. [Promises](../docs/reference/promises.md) says what they check, and [faults](../docs/design/testing.md) has the
figures. This page is about the times when the check itself was wrong, or too weak.

## An honest upload was refused

With bits flipped in the embedded store's only copy, two Xet uploads got a 400. If the client had
just sent those chunks, that is a bug. If it had only been offered them, no server could accept the
upload. The history could not say which, so excusing every such refusal would have hidden the bug.

Now the history says whether an upload took offered chunks, and when the flips were done. A refusal
is excused only if the upload named chunks that it had not sent since. The client runs it again, and
the same refusal twice is a violation.

## A planted bug that was caught only by luck

A gateway that caches authority should give stale reads. In the test it often gave none.

| Guess | Tried | Stale reads |
|---|---|---|
| All gateways agree on the same wrong authority. | Plant it in only one. | None, in one run. |
| It needs a write in flight during the switch. | Delay every legacy request; then only commits. | None, in four runs. |
| It gives none at all. | Demand only the errors that it always causes. | The second reader refused this as less strict. |
| On a busy machine a switch takes 2-5 s, and clients left after 5 s. | Keep them for 30 s, on 12 repositories. | 37-58, in each of five runs. |

The last was the second reader's, and was right. The lesson is wider than that test: a switch that
nobody is using shows nothing, and still counts as a switch. Runs on separate machines keep clients
on a repository for 30 s. The short runs of the test command keep them for 5-12 s, and see less.

The second guess was not wasted. A commit that the legacy hub sits on is overtaken by the switch,
which is what `BUG_ACK_UNCHECKED` needs: 19 lost commits were reported in 33 switches.

## Two documents disagreed

One said that a download URL ends with its file's purge, and the other that it may go on. Nothing
tried it. When the workload did, 79 of 2,801 tries broke the stronger claim, which was the wrong one:
gateways remember a file that they have just resolved. The bound is now stated, and is checked.

## What separate machines added

At first, no broken promise that one machine does not also show. They did give over ten times as many
operations a run, and waits that can be believed: on one machine, faults overlap and every daemon
shares the same cores.

## The product changed, and the check had to follow

Before the release the check was compared with all that had changed, by someone who had written
none of the product. It had grown weaker in one place, and was blind in several.

| What had changed | What the check missed | Now |
|---|---|---|
| A purge is answered a second after it takes effect. | Clients relied on purged chunks only after the answer, which is late for a race with a sweep. Nothing failed, so nobody noticed. | They do not wait for it. |
| Buffers are used again. | Every reader took its bytes at once, and a body that broke off was never compared. | Readers stall, and whatever came is compared. |
| Boundaries of chunks are guessed. | A wrong guess gives the right bytes under the wrong hash. | The client computes the hash too. |
| Long strands are divided. | No strand lasted the 4 s that this takes. | Chains under a rate limit. The nodes counted 46 divisions in one run. |

Two mistakes were the check's own. The new test of hashes refused the SHA-256 that stands for a file
on the legacy hub (seed 9002). And a loss of power brought back the file that had filled a disk,
because its removal was not synced; the next fault then copied 16 GB of it (seed 9001). Both seeds
were run again after the repair, which another reader checked.

## An excuse that was not granted

With no faults, a new branch that crossed its repository's switch got a 503 (seed 3705938288). The
design prescribes just that, and a narrow excuse was proposed. But the promise is that clients see no
error, and `huggingface_hub` does not send that request again. So the switch now waits for such writes.

The same went for two requests whose repository was deleted under them, and which got a 403 and a 400
where a 404 was due. Only separate machines showed those: one in 200,000 operations, and one in 1.7 million.

A later run found a third of that family, which had no excuse either. All three need a deletion to land
between two steps of another request, and [one rule](overtaken.md) now covers them.

## The second check

The workload had deleted few repositories: 119 in a run on 30 machines. Two flags now make that commoner, and
an upload that fails without a fault is no longer excused by a deletion. Neither found anything.

What was there already found two things. The first run with faults would not start: a change made for speed crashed both
programs under the library that makes clocks jump. And one frozen gateway met a race that had been written down
as "never seen" an hour before ([seed 9611](fault-runs.md#earlier-commits)). That took 36,000 operations on one machine,
and 955,000 on 30 did not show it: it needs a long pause in the right place, not many requests.
It was mended, and the whole check was repeated.

The count of switches had flattered us. It included repositories that were born switched, which is what a deleted
one is when it is made again: one run printed 103, and its logs showed 4. So more deletions mean fewer switches
under load, and the runs that delete most were added to the others, not put in their place.
