# Torture left the migration paused after a restore

**Found by.** Torture with the operator's mistakes, seed 783663543, in one of 16 such runs. The product was right.

**How it showed.** "There were no switches", after three rounds of load.

**Cause.** A restore pauses the migration. Torture's operator resumed it after a cluster's restore, but not after the embedded store's.
So a run passed only if a repository switched before its first restore, and none ever switched after one until the load had ended.

**Fix.** The operator resumes, as the guide says, at a node that has the restored metadata. No check changed.

**Test.** That seed then had 10 switches under load, and eleven new seeds had 5 to 12 each.
