# huggingface_hub 0.19 to 0.23 could not take a snapshot

**How it showed.** In those releases `snapshot_download`, `repo_info`, `list_models` and all of `HfFileSystem` raised `KeyError: 'downloads'`, for every repository.

**Found by.** A tester of the clients and connectors.

**Cause.** They need the keys `downloads`, `likes` and `tags`. We never sent the first two, and [had stopped sending the third](options_are_ignored.md) where it is unknown.
The tests went from release 0.16 straight to 0.25.

**Fix.** All three are sent, as `null` where unknown. Release 0.23.5 is now among those that the tests run.

**Test.** `a_release_that_needs_counts_and_tags_takes_a_snapshot_and_lists_models`.

**Cost.** None.
