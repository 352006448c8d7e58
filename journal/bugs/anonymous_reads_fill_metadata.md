# Anonymous reads could fill the metadata

**How it showed.** Each GET by curl of one public file, with the commit's id in another mixture of cases, left a record that is never
removed.

**Found by.** The review of 89b5310.

**Cause.** Downloads were recorded under the revision as it was spelled, and only an id in lower case was known for a commit.

**Fix.** An id leaves no record in any case. Other hex digits are recorded in lower case, and all of git's expressions, such as `main~0~0`,
share one record. So a reader can cause a few records for each path of each ref that an owner has made, and no more. They still outlive
their repository, because a partial file does too.

**Test.** `no_spelling_of_a_commit_leaves_a_record` in `lab/scenarios/tests/clients/overwrites.rs`, and a unit test in
`gateway/src/compat/resume.rs`.

**Cost.** None.
