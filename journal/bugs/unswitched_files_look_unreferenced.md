# Before the switch every file looked abandoned

**How it showed.** A clean-up that purged the files with no `ref` destroyed the weights on `main` of an unswitched
repository.

**Found by.** The review of 89b5310.

**Cause.** The gateway dropped the `ref` that the legacy hub gave, and said null.

**Fix.** It passes the hub's `ref` on. If the hub names none at all, each file at the head of a branch or a tag is
given that ref. The rest are looked for in every older version, at the path that the hub gives. The first fix searched
only the heads of branches, so the same clean-up still destroyed a tagged release.

**Test.** `a_file_has_its_ref_before_the_switch_whether_or_not_the_hub_names_it` and
`a_file_that_only_a_tag_or_an_older_version_has_is_not_called_abandoned`.

**Cost.** With a hub that names no refs, a page also reads the refs and the trees at their heads. If a file is at none of
those, it makes one more request for each commit, eight at a time, until it is found. It was not measured.
