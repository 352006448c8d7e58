# Where etcd's requests come from

etcd is to take 1.6 cores at 14 Gb/s, and takes 3.1 to 3.4. **That is still missed.** No cause is large any more, so each change here spares a few percent.

## The commits

`etcdctl watch --prefix p` on each group shows every batch with its keys. This is `bench --cluster --objects disks --gbps 3 --seconds 15` of `32aa5db5`, with 58 files and 1,122 batches.

| Batches | Of |
|---|---|
| 330 | Pins, intents, packs and roots, which the promises need |
| 250 | Jobs and their notices |
| 153 | Hints |
| 85 | Claims to read a file, their release, and the heartbeats of imports |
| 65 | Tokens |
| 49 | Notes of pulls |

## What changed

Each gain is counted from the code, from that trace or in a test. None was timed on a cluster.

| Change | Spares |
|---|---|
| The worker that ends a repository's last strand goes on to its switch, and then to its sweep. It posts a notice only if it has no room. If it dies, the notice for the end of its lease leads to the job. | Up to six commits for each repository, all to the shared boards |
| A strand's report of its progress also renews its lease. | A commit in 3.3 s, while files end often |
| A worker leaves its claim on a file that it has stored. Everyone looks at the root first, and the switch drops all claims at once. | A commit for each file of over 10 MiB, which the next file had waited for |
| The windows that have piled up behind a write share its read of hints, and an import's claims. Only an absence is remembered, and a claim is still conditional. | For an import of 32 MiB whose bytes are all there, four of ten trips for hints. For a push of 40 MB in the simulation, 5 of 215 ms. Nothing while the bytes are the slower. |
| An owner's repositories of all kinds are listed side by side, and a short page ends a listing. | Three of five trips. A new token lists each of its owners three times. |

Looking ahead at first changed nothing for migration. A resumable import passed its blocks to the writer one at a time, so that saw no window ahead, and had never read reused chunks back early either.

`verify` now reads tokens a page at a time. It holds only their ids, texts and users' names, and the records that it must report. It looks for owners without a token 128 tokens at a time, where it took one, and stops once each has one.

The same run with `f1d5439f`, which has all of this but the looking ahead, made 4,863 batches in place of 5,018. Commits of jobs fell from 200 to 165, and migration's others from 116 to 97.
Those of hints and files rose from 632 to 663, so all commits fell by only 3%. A short pull took 2.5 trips, and 9 at most, and a whole-file push 24, much as before. Each is a single run.

## etcd's settings

`measure slow-member --healthy --nodes 3 --reads 450 --commits 150` is about one group's share of 14 Gb/s. Each ran twice, on a crowded machine. None was adopted.

| | Cores |
|---|---|
| The laboratory's: `GOMAXPROCS=4`, `GOGC=400` | 1.02, 1.03 |
| `GOMAXPROCS=2`; `1` | 0.92, 0.93; 0.78, 0.83, with slower calls |
| `GOGC=100`; `1600` | 1.17, 1.07; 0.96, 1.09 |
| `GODEBUG=madvdontneed=0` | 0.96, 1.03 |
| bbolt's freelist as a map | 1.01, 1.08 |

## Not built

| Idea | Why |
|---|---|
| A receipt that a watch pushes, to spare each commit its second trip | etcd sends the event just before reads can see the write, so it would not prove that two members have applied it. |
| Asking for the receipt before the leader has answered | With quick networks the follower has not applied the write yet, so it adds a request and gains little. |
| A pause for background calls, to fill their batches | A file's import is about 25 calls in a row. And among 1,000 nodes, nothing else comes to fill a batch. |
| Leases that heartbeats renew | Renewals are about 5% of the commits. |
| Pins on condition of a root | It spares a push two trips, and changes the collector's rule. |
| Reads that pass a rename's fence | The fence is the record that also marks a deletion, so every path of a read would have to tell the two apart. |
