# New tokens made most of the reads of etcd

**Found by** the main job on 256 machines, and then by reading.

**How it showed.** Repositories' records were read 27 times for each pull, where a pull needs about three reads.

**Cause.** A new legacy token reads all its owners' repositories three times, and is tried on each at the legacy hub. Nothing paced the reads, and only an operator's limit paced the trials.

**Fix.** Each node has a budget for those reads, and the trials wait for its window. [The work itself remains](../starts-and-new-tokens.md#new-tokens).

**Test.** `a_gateways_reads_for_new_tokens_do_not_grow_with_their_owners_repositories` and `a_new_tokens_trials_give_way_to_the_users_of_a_slow_hub`, in `lab/simulation/tests/costs.rs`.
