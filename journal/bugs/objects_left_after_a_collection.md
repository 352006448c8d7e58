# Objects were left after a full collection (not reproduced)

**How it showed.** Two [random runs](../fault-runs.md) left an object or two after everything was collected. Neither their seeds nor their commands were kept.

**What was tried.** 94 new random lives of 70 steps, on the embedded store, of which 70 ran on 0ec98d25. They mixed pushes of overlapping files, tags, prunes, squashes, purges, renames, duplicates, deletions and undeletes
with collections, backups, restores, and kills between steps. 64 ended by deleting every repository, and 30 by purging every file. In each, one `gc run --grace 0s` then left no pack.

**What was not.** No step was killed halfway, no Xet client pushed, and no cell was S3.

**A guess.** Each of the first two leaves pins or intents, which keep their objects for `--upload-timeout` or for ten minutes, whatever the grace. So does a backup that catches an upload. That is as documented, and costs only space.
