# A restore accounts for each file

A restore used to judge packs. If the [deletion log](ownership.md) showed that a pack had been swept, the restore concluded that its
files had been purged, and exited with 0. The simulation found a file for which that was false (`--story mistakes`, seed 9484 at the
time): an upload had healed it into other packs, and its first pack was then swept although the file lived on.

A review of the conclusion itself found three more ways to an exit code of 0 with an unreadable file.

- An operator goes back to the old store after the restored one has collected. To the restored store, newer files were strays, and the
  log calls a deleted stray swept.
- A pack was compacted. The restore followed it to its new object, and never asked whether that still had the chunks that files need.
- An object was listed under the right name, but had been cut short.

**Why our checks missed it.** The tests of going back wrote nothing after the backup, and none healed a file between a backup and its
restore. The code looked at roots only if a pack was missing, so a wrong verdict on a pack was never compared with anything.

## The options

| Option | Verdict |
|---|---|
| Healing keeps the root's manifest if it could repair the packs | It was our first idea. It leaves the loss in place whenever a repair fails or the manifest is itself lost, and does nothing for the other three cases. Not built. |
| A healed file keeps its earlier chunks alive until it is purged | A swept pack would then prove a purge, within one store. But a damaged pack would stay for ever, and going back would still be misjudged. Not built. |
| Log each healing in the cells, and take every other broken file for purged | The verdict would rest on an entry being absent, so one short listing would bring the loss back. Not built. |
| Ask the operator about every broken file | It is safe, but in a busy store every restore would ask, and the operator would learn to say yes without reading. |
| **Walk every root, and excuse a broken one only if the cells record its purge or its repository's deletion** | Chosen. A missing entry costs a question and never a file. |

The record is the file log (`store/src/file_log.rs`). The collector copies new tombstones and deletions to it between its mark and its
sweep, so a purge makes no extra request. An upload that replaces a root logs the new root first, which is one more PUT on a rare path. A
restore copies a broken file's chunks out of any object that has them, and tries the logged roots if that is not enough.

A file that the log excuses is purged in the restored store too. Before, it stayed as a root that failed `check`, and that stopped every
collection if its manifest had been swept.

The walk runs on every attempt. An attempt corrects pack records as it goes, so the next one cannot tell from them that anything was wrong.

## What it costs

A restore now reads every root and every manifest, as `tessera check` does. Each collection that sweeps reads all tombstones. Neither has been
timed at full size.

## Absences that were still believed

The same review found two places where one false 404 was enough. A node on an old disk started if the GET of its
[witness](metadata-proof.md) was answered with a 404 or with damaged bytes, and then overwrote the witness. And a restore passed over an entry of
the deletion log that it had listed but could not find. Both now believe a 404 only if a listing agrees, and a damaged witness is an error
to wait out. A node that starts also reads the witness in every cell, because a change of `write_cells` had made it look in cells that had none.

The simulation then found that a takeover left the old epoch's claim in place if one listing of the claims was cut short (seed 4415 at the
time). A replaced node that later got a short listing too saw only its own claim, and deleted a live object. A listing can prove that it is
whole by showing a name that was just written and sorts last. For the claims that is the new claim. The deletion log had the same weakness, and
gets an empty entry for the purpose.
