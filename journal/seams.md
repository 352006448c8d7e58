# Seams for disks, deltas and fewer calls

| Seam | State |
|---|---|
| A pack has one reader and one editor | In the tree. `PackReader` does all decoding, asynchronously, so that a delta can fetch its base. `PackRecord` cannot be built outside its file, is changed by `move_to` and `set_copies`, and counts its chunks. A mark now checks a manifest's hashes too. |
| A table declares itself | In the tree. `table!` gives its partition and its turn in a backup, and the linker gathers them. A chain of dependencies between tables would read better than numbered turns, but could not have kept the old order across crates. |
| Format level five | In the tree. |
| Places for logs | In part. `Place` exists, but the lists of claims and of a log's copies are still kept by cell. |
| One type owns an upload's metadata | In the tree. `UploadRecords` pins and checks, and its `Secured` makes the root. |
| Services and settings by feature | In the tree. |
