# A stale replica had an ignored secret published

**How it showed.** Before the switch, an owner deleted `.env` and ignored it. A replica of the legacy hub still showed it, and `upload_folder` published her new key.

**Found by.** A tester who attacked the fix of [`ignore_rule_drops_an_overwrite`](ignore_rule_drops_an_overwrite.md).

**Cause.** That fix exempts the files that a branch has from the rules, and believed any read of the hub's.

**Fix.** Such a file is looked up again, at a head that [a refused write has confirmed](stale_preupload_skips_a_commit.md) (`hub/src/ignored.rs`).
The cases in which that check still believes a replica hold here too.

**Test.** `a_stale_replica_does_not_exempt_a_deleted_file_from_the_rules`.

**Cost.** Three more requests to the hub for a preupload that names an ignored file. Not measured.
