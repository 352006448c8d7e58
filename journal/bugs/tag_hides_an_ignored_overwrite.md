# A tag with a branch's name had an overwrite dropped

**How it showed.** Before the switch, the branch had a file that its `.gitignore` named. An upload of a new version reported success, and the old one stayed.

**Found by.** A tester who attacked the fix of [`stale_replica_publishes_a_secret`](stale_replica_publishes_a_secret.md).

**Cause.** That fix looked the file up by the branch's bare name, which git takes for the tag.

**Fix.** It asks by the full name, if the hub shows a head for that (`hub/src/ignored.rs`).

**Test.** `a_tag_with_the_branchs_name_does_not_subject_its_file_to_the_rules`.

**Cost.** One more request to the hub.
