# Before the switch every file looked abandoned

**How it showed.** A clean-up that purged the files with no `ref` destroyed the weights on `main` of an unswitched
repository.

**Cause.** The gateway dropped the `ref` that the legacy hub gave, and said null.

**Fix.** It passes the hub's `ref` on. If the hub names none at all, each file at the head of a branch is given that
branch. A file that only older versions of such a hub hold still has none, as when the hub is asked directly.

**Test.** `a_file_has_its_ref_before_the_switch_whether_or_not_the_hub_names_it`.

**Cost.** With a hub that names no refs, a page also reads the refs and the trees of the branches. It was not measured.
