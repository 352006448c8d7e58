# A failed listing let `snapshot_download` return an older folder

**How it showed.** Release 2.9 was asked for a new commit in a folder that held the one before. `/tree/` got a 503, and it returned the
folder as a success.

**Cause.** Only `/revision/` was guarded. That release lists `/tree/` too, and for a commit it asks nothing else.

**Fix.** A failure of `/tree/` is disguised in the same way.

**Test.** `no_release_hides_a_failed_listing_behind_a_folder_of_an_older_commit` in `lab/scenarios/tests/clients/stale.rs`.

**Cost.** Any listing by the library that fails raises `JSONDecodeError`, and the library no longer repeats a later page that got a 503. The
gateway has by then usually waited two minutes itself.
