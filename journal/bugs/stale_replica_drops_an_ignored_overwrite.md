# A stale replica had the overwrite of an ignored file dropped

**How it showed.** A replica of the legacy hub did not yet show a committed file that `.gitignore` named. An upload of a new version reported success, and the old one stayed.

**Found by.** A tester who attacked the fix of [`stale_replica_publishes_a_secret`](stale_replica_publishes_a_secret.md).

**Cause.** That fix confirmed only the files that the first read had shown.

**Fix.** All the files that the rules name are looked up at a confirmed head (`hub/src/ignored.rs`).

**Test.** `nor_does_it_subject_a_committed_file_to_them`.

**Cost.** Before the switch, each preupload that names an ignored file takes three more requests to the hub. Not measured.
