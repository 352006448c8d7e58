# A stale replica made `tessera push` leave out its commit, and report success

**How it showed.** Before the switch, a file was A and then B, and the legacy hub's reads still showed A. A push of A said that it was up to date. The file stayed B.

**Found by.** A tester of the clients.

**Cause.** With nothing to send, the push sent no commit, so nothing checked the head that it had been shown. [The library's case](stale_preupload_skips_a_commit.md) had been fixed alone.

**Fix.** Preupload tells our client when the legacy hub has authority. It then commits one unchanged file, with that head as the parent (`client/src/push/commit.rs`). The gateway leaves
the commit out if the hub [confirms the head](stale_replica_calls_commit_unchanged.md). Otherwise the hub gives a 412, and the push looks again.

**Test.** `a_push_is_not_up_to_date_on_the_word_of_a_stale_replica` in `lab/scenarios/tests/migration/pushing.rs`.

**Cost.** Before the switch, a push that changes nothing costs the legacy hub about four more requests. On a hub that cannot confirm a head, it makes an empty commit.
On a busy branch it can now [fail as any other push does](busy_branch_starves_a_push.md). Not measured.
