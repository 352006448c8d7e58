# Pushes by git were not added to the quota

**How it showed.** Under a quota of 1 MB, five pushes of 400 kB each were all taken. Only a single push that was too large was refused.

**Found by.** An independent test of each guard, with real git.

**Cause.** A push took room for its inline files, and gave it back as unused. Their roots are written as an import's are, which takes no room of its own.

**Fix.** The room counts from the moment at which the push begins to store (`hub/src/git.rs`).

The same test showed that commits count against nothing, so that one push of long messages could fill an etcd group. A push may now bring 64 MiB of commits and tags. Many pushes, or many commits by the API, can still add up.

**Test.** `pushes_that_each_fit_in_the_quota_add_up`.
