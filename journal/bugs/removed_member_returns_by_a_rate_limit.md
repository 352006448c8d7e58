# A removed member returned by spending his rate limit

**Found by.** An attack on the fixes to legacy rights.

**How it showed.** He was refused, spent his limit, and was then given private files for the grace. It was in no release.

**Cause.** An old sample counted as the hub's last yes.

**Fix.** A refusal drops the sample, and the token's record must still give the right.

**Test.** `a_member_whom_the_hub_has_refused_does_not_return_by_his_limit`.
