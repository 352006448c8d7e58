# A pull of the default branch took a tag of its name

**Found by.** A test of our client, on `673b733c`.

**How it showed.** A git hub had an old tag `main`. Every pull without a revision gave that tag's commit.

**Cause.** `HEAD` was turned into the branch's bare name. A push also took a tag for its `--branch`, and so made no branch.

**Fix.** One function finds a branch for both. It asks for the full name, and uses the bare one only if the hub knows no tag of that name either.

**Test.** `a_pull_takes_the_default_branch_and_not_a_tag_of_its_name` and `a_push_does_not_take_a_tag_for_its_branch`.
