# A member whom the hub had lowered went on writing for ten minutes

**How it showed.** A member was made a reader on a hub whose `whoami` states no roles. He committed to switched repositories, and deleted their branches, for twenty token lifetimes.

**Found by.** A test of rights during a migration.

**Cause.** An examination reused its sample's "may write" for twenty lifetimes without asking, and then stamped the record as fresh. The hub's refusal of the very write was dropped. A fresh record also kept the hub from being asked about any repository outside the sample.

**Fix.** A sample is reused only while the hub repeats its strongest yes, as well as its no. And a right in a switched repository is put to the hub once in each lifetime, however fresh the record is (`rights/rechecks.rs`). After a no, the request waits for an examination on that repository. The rule that forgot another node's stale yes was needless then, and is gone.

**Test.** `a_member_whom_the_hub_lowers_stops_writing_within_a_lifetime` and `a_fresh_record_hides_no_refusal_in_a_repository_outside_its_sample`. The model has `BUG_REFUSAL_IS_DROPPED`.

**Rejected.** Passing the refusal on to the examination, and no more. A token that is in steady use is examined early, so it is never due and the hub is never asked about its write. Obeying a single no was rejected too, since one false 404 would refuse a write that the hub has no authority over.

**Cost.** An examination sends one more request for each owner. A token whose record is fresh sends one for each repository and lifetime. One that only downloads sends none, since it is either new or due, and has then been confirmed already. After `verify` only the sample is asked about.
