# Refs got names that git refuses

**How it showed.** `x.lock`, `a@{b` and `dot.` were accepted, although the documents say that git's rules apply.

**Found by.** A check of every promise.

**Cause.** `RefName::check` lacked those rules.

**Fix.** It has them. Refs that have such a name can still be read, written and deleted.

**Test.** `a_new_ref_needs_a_name_that_git_would_take`.

**Cost.** None.
