# A client of our own

## The problem

Users of the stock client report downloads that hang, corrupt files called a success, and transfers
that start again from zero. It also fails for good on a pack that has been collected. Ours must fix
those, be at least as fast, and pull the next checkpoint with at most 1.15 times its changed chunks.
[The guide](../docs/use/client.md) says what it does. Only the design below was built.

| Question | Choice | Instead of | Why |
|---|---|---|---|
| What is it built on? | Our own chunker and formats | The `hf-xet` crate | That one verifies nothing, and cannot recover from a refused shard. |
| How is a pull verified? | The commit vouches for the file hash, that for the chunk list, and the list for each chunk. | The file's SHA-256 | SHA-256 takes one core at 1.5 GB/s and can only condemn the whole file. Chunks are checked on all cores, and a bad one costs only itself. |
| Where does the list come from? | One route of our own | Xet's reconstruction | That has no chunk hashes. The bytes then come as plain ranges. |
| Where do old chunks come from? | The checkpoint on disk, cut again | A cache of chunks | A cache is a second copy of 200 GB, and knows nothing of files that came another way. |
| How does a pull resume? | By hashing the partial file | A log of what has arrived | A log can disagree with the file after a crash. |
| How does a push resume? | A note for each pack that arrived | Asking the hub | The hub offers only chunks of finished files. |
| What if the hub refuses? | Try without the notes, and then without the offers | Failing | Each step trusts less, and the last relies on nothing. |

## Against hf_xet 1.8.2

`tessera-lab measure client`: two checkpoints of 2 GB that share 75%, one node on loopback, an idle
machine of 32 cores. Three runs of one round each, in MB/s. `hf_xet` is given the better of its normal
and high-performance modes.

| | `tessera` | `hf_xet` | Ratio | Moved, over new chunks |
|---|---|---|---|---|
| Push the first | 325, 402, 419 | 181, 176, 177 | 1.8, 2.3, 2.4 | 0.86 |
| Push the next | 582, 615, 632 | 319, 320, 311 | 1.8, 1.9, 2.0 | 0.86 |
| Pull the first | **431**, 2,041, 1,876 | 1,529, 1,760, 1,559 | **0.28**, 1.16, 1.20 | 1.00 |
| Pull the next | **327**, 2,002, 2,038 | 572, 1,191, 1,606 | **0.57**, 1.68, 1.27 | 1.00 |

The medians meet the target. The first run's pulls do not. They were the first large writes on a new
virtual machine and took twice the processor time, so we suspect memory that had never been touched,
but did not show it. On six cores of a machine at a load near 200, with 1 GB files, the ratios were
1.37, 1.52, **0.92 and 0.81**.

So pushes are clearly faster, and pulls are about level while verifying every byte. On loopback,
fetching a quarter of the file saves no time: the old checkpoint must be read and cut, and the whole new
one written. The saving is the network's.

## Found by using it

- A first pull of a repository with two checkpoints fetched both whole: 1.20 GB, of which 0.76 was
  distinct. Only files that were on disk beforehand were searched. Now files of one name and size take
  turns, and each builds on the last. Shards have different names, so they still go side by side.
- A push to a branch that does not exist is refused, and does not create it. We left that: a mistyped
  name should not make a branch.
- An interrupted push sends again whatever pack was not complete, up to 64 MiB for each in flight.
