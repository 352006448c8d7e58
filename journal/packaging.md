# An installed program is the same as one built in the checkout

`cargo install --git` reads no `.cargo/config.toml` of the project's, so it lost three flags for C code. `cargo package` failed, since the crates named each other by path alone.

| Flag | What it gains | Now |
|---|---|---|
| mimalloc without pages of 4 MiB | A node's peak fell from 551–938 MiB to 400–672 ([writing](writing.md)). | The crate `allocator` compiles mimalloc's source with it. |
| SQLite does not count its memory | 2.9 to 3.4 Gb/s for each core ([first seconds](first-seconds.md)). | `sqlite3_config`, before the first connection. |
| SQLite syncs with `fdatasync` | See below. | The writer's connection replaces the sync of its log (`sqlite/tuning.rs`). |

The flags have left `.cargo/config.toml`, so the tests run what users install. Each has a unit test.

## What was weighed

**mimalloc** has neither a feature nor a run-time option for those pages.

- Its version 2 is a feature, but is another allocator, and every measurement would have had to be repeated.
- Rounding each block of 64 to 512 KiB up gives it a page of its own, but can hold eight times the memory.
- Compiling the source again costs a few seconds, and gives the allocator that was measured. It needs four declarations in place of the crate `mimalloc`.

**`fdatasync`** had never been timed alone, so the first plan was to drop it. This is the median in ms of 150 syncs after overwriting 16 KiB, in three alternating rounds on a busy machine:

| File system | `fsync` | `fdatasync` |
|---|---|---|
| ext4 without a journal | 2.80, 2.81, 2.82 | 2.79, 2.81, 2.81 |
| ext4 with one, on a loop device | 2.42, 0.93, 0.92 | 0.74, 0.62, 0.93 |

The first row would have dropped it, but most users have a journal. SQLite lets a program replace many system calls, though not this one.
Compiling SQLite twice would have meant copying its crate's twenty flags, and having the linker replace `fsync` would have changed every other sync too.

## The check

`cargo install --locked --git file://… tessera` of 7b304410 was run outside the checkout. With that program, `tessera-lab bench --gbps 2 --estate 2GB` had every pull on time, at 3.47 Gb/s for each busy core, in one run on a busy machine.

## Packages

Every dependency within the workspace has a version. Cargo finds only publishable members when it packages their dependents, so the laboratory's libraries lost `publish = false` too.

`cargo package --no-verify` makes all 54 packages, and they pass `cargo check` once unpacked outside the checkout. Cargo's own verification builds each by itself. It had passed 17 when it was stopped, after ten minutes.
