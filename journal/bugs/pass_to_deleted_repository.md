# A stranger got a pass to a repository that had just been deleted

**How it showed.** A public repository was deleted directly on the legacy hub, and a private one took its name. For a second after the
gateway had noticed, a stranger still got a pass to the first. Commit 7461f03 had changed the test to accept that.

**Found by.** The review of 89b5310.

**Cause.** A gateway remembers for a second where a token has resolved a path. A deletion through a gateway waits for that second to pass,
but one on the legacy hub does not.

**Fix.** Until a repository switches, that memory counts only if the name's record is unchanged.

**Test.** `a_receipt_opens_nothing_to_anyone_else_and_no_other_file` is as strict as it was before 7461f03.
`a_resolve_of_a_moment_ago_gives_no_pass_to_a_repository_that_has_gone` takes fewer steps within that second.

**Cost.** One read of metadata for each pass to a repository that has not switched. It was not measured.
