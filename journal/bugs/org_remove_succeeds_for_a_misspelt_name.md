# Removals succeeded for a misspelt name

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** `org remove acme bbo` exited with 0, and bob kept his rights. So did `quota remove` and `block remove` of what is not there, and an import of no tokens.

**Cause.** Removing what is absent counted as done.

**Fix.** A name that is nobody's, or a file that is neither blocked nor logged as blocked, gets exit code 3. Removing a known user who is no member still succeeds, because a removal that could not be logged must be repeated. While a legacy hub is on, it may have members of whom we know nothing, so its organisations are not checked.

**Test.** `a_removal_that_names_nothing_fails_as_not_found`.
