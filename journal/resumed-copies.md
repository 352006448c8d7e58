# Resuming the copy of a long file

## The problem

A worker that stopped lost all of the file that it was copying. Killed at 80% of 100 GB, it would have had the legacy hub send
1.8 times the file, and the target is 1.1. A file that takes longer than the time between two restarts would never be copied.

The chunks that were stored are still there. What is lost is their list, and the state of the SHA-256, which must cover the whole
file before it may have a root.

## The options

Only the last was built.

| Option | Why or why not |
|---|---|
| Start again, and deduplicate against the stored part | It saves the writes, but the legacy hub sends everything twice. |
| Save the list of chunks, and read them back from our store to hash them | The hub is spared, but resuming at 80 GB takes most of a minute of hashing, and an 80 GB read. |
| **Save the list and the state of the SHA-256 in one record** | Resuming reads only the manifest and the packs' tables. It needs a hasher that can give its state. |

A worker saves after every 32nd of the file, and at most once in `resume_interval` (256 MiB). Each time it stores the manifest
so far, pins it, and writes the record (`store/src/write/resume.rs`).

## Why a wrong file cannot become a root

- The state and the list come from one pass over the same chunks, and are written in one record. For that, these files are
  hashed after they are cut, and not beside the cutting. Two workers may overwrite each other's records, and each record is consistent.
- Whoever resumes rebuilds the saved part's file hash from the packs' tables, and compares it with the saved one.
- The whole file's SHA-256 is checked at the end as always. If it is wrong the record is deleted, since the wrong bytes may be in the
  saved part. The hub is blamed only after one unbroken reading has failed.
- No promise rests on the dead worker's pin. It keeps the collector away, but the next worker pins and checks the chunks itself,
  and starts from the beginning if any has gone. It now [reads them back](bugs/resumed_import_inherits_damage.md) too, unless `inspect_reused` is off.

## At the real size

`tessera-lab measure huge-file`, run once on an idle machine with an embedded store. The file is 100 GB and repeats 1 GB of weights,
so it has as many chunks as a real one but writes and reads far less disk. An old client overwrote its path at 40%.
Every byte of every pull was compared, and both versions were there after the switch.

| | Target | Measured |
|---|---|---|
| Read from the legacy hub, with the worker killed at 80% | 1.1 times | 1.049 times |
| The copy, with ten seconds for the dead worker's lease | | 109 s |
| The worker's peak memory | 1,024 MiB | 715 MiB |
| Until a pull's first byte before the switch: whole file; Xet | 1 s | 23 ms; 29 ms |
| The same after it, with empty caches | 1 s | 11 ms; 8 ms |
| The gateway's peak memory: before; after | 512 MiB | 102 MiB; 221 MiB |
| One reconstruction of the whole file: before; after | 1 s | 42 ms; **1,052 ms** |

Old releases of hf_xet ask for the whole reconstruction before they fetch anything, so for them the last row is a narrow miss.

## What it does not do

The rest of a resumed file is not deduplicated against its own saved part, so a file that repeats itself can be stored up to twice.
The simulation's files are too short to be saved. Resuming is checked by the store's tests, and by one scenario that kills a worker and collects before it resumes.
