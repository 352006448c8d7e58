# One member's flipped bit failed downloads

**How it showed.** A node of a repository's tree was damaged in one etcd member. A gateway that preferred that member answered
every download from the repository with a 500.

**Found by.** The review of 89b5310.

**Cause.** A glance asks one member, and a copy that failed its checksum was not asked for again.

**Fix.** A glance that meets damage is made again as an ordinary read. That gets the sound copy, and names the member.

**Test.** `a_glance_at_a_damaged_copy_is_answered_by_the_other_two`.

**Cost.** None while nothing is damaged.
