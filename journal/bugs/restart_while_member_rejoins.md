# A restart while another member was being filled stopped the group

**How it showed.** One member had an empty disk and was a learner. A second was restarted, and its guard waited for ever.

**Found by.** The review of 89b5310.

**Cause.** With only two voters no write can be committed without the one that is stopped. Its only other ground for a start is
the report of a stopped member, and the learner was running.

**Fix.** A learner's guard watches the other two. When one of them is waiting, it ends its etcd and reports that it has no log, as
it would after a restart of its own. The voter then starts, and the learner joins again. No new ground for a start was added.

**Test.** `a_member_can_restart_while_another_is_being_filled`.

**Cost.** The learner is filled again from the beginning. No format or protocol changed.
