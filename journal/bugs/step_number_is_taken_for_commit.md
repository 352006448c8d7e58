# A step's number was taken for a commit

**How it showed.** After the switch, the missing revision `5193` served the weights of a commit whose id began with
those digits.

**Found by.** The review of 89b5310.

**Cause.** Four digits named a commit here, where the legacy hub took seven.

**Fix.** Seven are needed. Before a repository switches, the hub is tried with fewer, and if it takes them the
repository goes on doing so.

**Test.** `as_many_digits_name_a_commit_after_the_switch_as_before_it`.

**Cost.** One more request to the legacy hub for each repository, or up to three, and a new table, `fewest-digits`. A
repository that was born here, or that an earlier version switched, no longer takes four to six digits.
