# An upgrade revived a purge that an upload had ended

**How it showed.** Under version 0.1 a file was purged, the repository was renamed on the legacy hub, the file was committed again, and the repository was renamed once more.
After the upgrade the file read 404 and `verify` passed, so it was lost with the hub.

**Found by.** A tester of the fix for [purges that a rename undid](rename_undoes_first_release_purge.md), which caused it.

**Cause.** A node that found a name redirected indexed that copy's purges if no other name had been filed. But version 0.1 filed no names, so the copy with the upload was not seen.

**Fix.** That step is gone. A purge of version 0.1 is indexed only while the legacy hub still shows its copy's name (`migration/src/unindexed_purges.rs`).

**Test.** `a_purge_that_an_upload_has_ended_under_version_0_1_stays_ended` in `lab/scenarios/tests/migration/unindexed_purges.rs`. It replaces the test of the step that is gone.

**Cost.** The older bug is wider again: a purge of version 0.1 does not follow a rename that came before it was indexed, whichever name is used first. That loses nothing, and the file can be purged again.
