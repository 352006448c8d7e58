# How long a release takes to build

0.3.0 took 512 s to build on 32 cores, and `tessera` had 147 MB of code by `size`. The targets are half that time, and 60 MB.
The guess was right: Rust compiles an `async fn` again in every unit that awaits it, with all that it awaits in turn.

## What is in the tree

`#[tessera_runtime::boxed]` boxes the futures that leave a file, and replaces `async_trait` on our own traits.

Our first version named each borrow's lifetime and bounded it in a `where` clause, as `async_trait` does. That doubled the checking of `hub-takeover`, from 100 s to 204 s.
We think that the compiler cannot reuse its proofs of `Send` under such a clause. With one lifetime for all borrows, and no `async_trait`, it took 44 s. These are single unoptimised builds.

## What each step gained

Each row adds to the one before. These are single builds on a busy machine, so trust only the sizes.

| | Code, MB | User seconds |
|---|---|---|
| 0.3.0 | 146.7 | |
| Boxed futures, which is **the tree today** | 83.2 | 3,735 |
| Four units a crate, 13 cold crates optimised for size, and only the two programs built | 70.3 | 2,507 |
| One unit for most crates, and a write's path compiled once | 63.3 | 2,301 |
| Eight more crates optimised for size, and four units for the largest | 57.7 | |

The last row then ran in turn with 0.3.0, as clean builds on 32 quiet cores:

| | Seconds | Processor seconds |
|---|---|---|
| 0.3.0 | 512, 511, 512 | 7,510, 8,159, 7,910 |
| The last row | 344, 352, 345 | 2,614, 2,671, 2,661 |

That misses half. `tessera` is ready after about 228 s, and the rest is the linking of `tessera-lab`, probably because all benchmarks are compiled in one of its units.

## What is left

[`trials/smaller-release.patch`](trials/smaller-release.patch) has that profile, and boxes each benchmark, which has not been timed or compiled to the end. The write's path is in [the patch of the seams](seams.md).
It is not in the tree, because **nodes take about 15% more processor with it** in [the main job](main-job-on-disks.md#a-smaller-release). Boxed futures showed no such cost. [Release 0.4's figures](release-0.4-figures.md#the-build) have the tree's own times.
