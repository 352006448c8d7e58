# A whole-file upload got another Xet hash (open)

**How it showed.** `every_promise_is_kept_under_faults_on_the_cluster`, seed 2030728768 on 99a73c9c, at a load of over 100, reported "BROKEN saved" twice for one file.
It had been uploaded whole through one gateway. Two gateways, two minutes apart, gave it the same Xet hash, which is not the one that a client computes. The check stops there, so it did not compare the bytes.

**Found by.** Torture.

**Cause.** Not traced. The first suspect is `recut_seams` in `store/src/parts/ends.rs`, since files of this size newly come in parts.

**Fix.** None yet. The test was not run again, and can fail by chance until this is mended.

**Test.** That one.
