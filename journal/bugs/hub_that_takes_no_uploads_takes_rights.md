# A released hub that took no uploads made tokens read-only

**Found by.** A reading of the known issues.

**How it showed.** After `verify` the hub was closed to uploads, and tokens that were used meanwhile stayed read-only for good. A user without a repository lost hers on any closed hub.

**Cause.** [The first fix](closing_a_released_hub_takes_tokens_rights.md) knew a closed hub only by refused reads in the user's own repositories.

**Fix.** After the release, samples lower nothing unless the token still has its whole scope under its user's name, in a stand-in if need be.

**Test.** `a_released_hub_that_takes_no_uploads_takes_no_rights`.
