# Taking migration out from under the hub

## The problem

Every request passed through code that a store needs for one month. `hub` depended on `migration` and `legacy`, and 46% of
it was a second, forwarded copy of its operations. `migration` had 62 loose files around one type, `Migration`, whose fields
any method could reach. A review at 020d30f counted 517 methods on it in 81 files, 42 of them in one cycle of calls. In
release 0.1 it had 138 in 31. A second takeover, of an S3 bucket, could have used none of it.

## What was done

Each step changed no behaviour and no stored name, and was a script, so that it could be run again on whatever others had
written meanwhile.

1. **Folders.** All of `migration`, and `hub/src/forwarded`, moved to `hub-takeover`, in fourteen folders by subject.
2. **The hub declares its upstream** (`hub/src/upstream/`), and `hub-takeover` implements it. `legacy` now depends on `hub`,
   for the error that an upstream gives.
3. **A new `migration`** has what a bucket's takeover needs too: `Orders`, `Seals`, `Waivers`, obstacles over any kind of
   reason, and the figures of `status`. It depends on neither `hub` nor `legacy`.
4. **A type for each part.** 25 types took `Migration`'s methods. Each holds the fields that its methods name, and only parts
   that are made before it in `wiring.rs`. So a call back up does not compile.

Counts leave out tests. "After" includes about 1,050 lines of features that came between the steps.

| | fc46293f | After |
|---|---|---|
| Methods of `Migration`, and their files | 490 in 78 | 64 in 15 |
| The largest other type | `Attachment`, 16 in 1 | `TokenRights`, 87 in 10 |
| Lines of `hub` | 9,911 | 6,721 |
| Lines of `migration` | 18,696 | 1,051 |
| Lines of `hub-takeover` | | 25,019 |

The product had 92,669 lines at 020d30f and 101,290 at fc46293f, of which about 5,650 are the S3 bridge and 1,100 other new
features. These steps made it longer, by about 2,900 lines: the traits and their implementation, the types' fields, and the wiring.

The queue, its leases and retries, and the shared rate then moved to `jobs`. With tests, that went from 492 lines to 1,614, `hub-takeover/src/work` from 2,138 to 1,458,
and `migration` from 1,747 to 1,588. The product grew by 291 lines, mostly three traits and the comments on what became public.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How a read reaches the upstream | One typed method for each question, given a `Request`. | Passing a closure, as before: a generic method cannot be called through `dyn`. An enum of questions and one of answers: each caller would have to unwrap the right answer. A type parameter on `Hub`: it would reach every gateway. |
| How the upstream calls the hub back | The hub passes itself with each call. | Keeping a clone: a reference cycle. |
| What a node without `--legacy` runs | Four calls of `TakeoverRecords`, which only read or delete stored records. | Nothing at all: a purge or deletion would miss the copies under a repository's old names, which outlive the legacy hub. |
| How a part starts a task | It is `Clone`, with its state in `Arc`s. | `self: &Arc<Self>`, which spreads to every caller. |

None of the rejected ones was built.

## Wrong guesses

- **That the cycle needed a redesign.** With the files in order, 20 calls pointed upwards. Most went to a helper that asks the
  legacy hub one question or reads one record, and had been written in the first file to need it. Moving about 25 methods
  removed them all.
- **That the trait would be small.** It has about 60 methods, in five traits. The hub asks an upstream about rights, names, reads,
  bytes and writes, and fewer methods would only have meant more kinds of argument.

## Left over

- `TokenRights`, `NameRecords` and `Verifier` are still large. `Verifier` holds most other parts, because it checks them all.
- `Migration` keeps the worker's methods, and `Forwarding` reaches the other parts through it.
- Copying is not shared. A strand names its files by SHA-256, which a bucket does not state.
- Implementing `Upstream` made some of the hub's own steps public, such as `commit_here`, which checks no rights.
- `jobs` has the queue, its leases and retries, and the shared rate. Three things stay apart, because joining them would change stored records. A bucket's jobs use `Lease` and not the queue.
  Migration's pause is a field of its orders, where the other jobs have a `Pace`. And each job's status is its own type, since they have hardly a figure in common.

## A newcomer's check

A model that had not seen the project sampled `fcfa81a7` for a few minutes, not the hour that we had meant. It found forwarding at once, half of the code for rights, and not where a job is started.
It listed over 100 names that needed a second reading, 18 words with several meanings, and 14 claims of the README and the architecture that were false, too broad or incomplete. One was that no promise rests on a clock: purges and revocations do.

We renamed 59 modules and a few types, added three paths through the code to the architecture, and corrected the claims. Words with several meanings remain, such as *claim*, *pass* and *sighting*, and so do
`Outset` and most of the laboratory's names. Nobody has read it afresh since.

## Two more readers

After about 50 more modules and 80 types had been renamed, two models read the repository in turn, each new to it. Both placed forwarding, rights and a job at once.
The first reworded 303 passages of the manual, and a third model 278 comments. The second mended five of those rewordings, and was still stopped by nine passages, since rewritten, and seven names.
*Claim*, *receipt*, *takeover* and *grant* keep several meanings, because commands and stored tables use them; the glossaries give each. `passed/`, `Uses` and `rely.rs` still say too little.
