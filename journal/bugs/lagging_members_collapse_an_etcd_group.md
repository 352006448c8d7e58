# An etcd group that had been slow for ten seconds stayed down

**Found by** the main job on 500 machines, and then a trial with 120 gateways on one.

**How it showed.** Both followers were short of processor time for 10 s. Half a minute after they had it back, a third of all requests were answered within 2 s, and a quarter failed.

**Cause.** A member that was behind got more work: it was asked again at once, lanes widened, and probes lengthened its log. It also lost its turns to sync, which made each request dearer.

**Fix.** A member that is both behind and slow is left alone for a while, its group's lanes rest and stay narrow, and it keeps its turns. [The design page](../lagging-members.md) has the runs, what failed and the costs.

**Tests.** Those of `metadata/src/etcd/progress.rs`, `no_batch_leaves_its_room_in_a_strained_group`, `a_strained_group_gets_one_batch_which_is_sent_after_its_last_call_began`,
`a_slow_member_keeps_its_turns_unless_it_is_far_behind` and `buffers_are_shrunk_after_late_turns_and_seldom_otherwise`. All run under a paused clock.
