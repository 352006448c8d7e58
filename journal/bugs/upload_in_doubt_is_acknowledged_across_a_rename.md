# An upload in doubt was acknowledged across a rename

**Found by.** A reading of the code behind the promises, then a cut link to etcd, on `673b733c`.

**How it showed.** A gateway lost its write of a root while another renamed the repository. The upload got a 200, and the file was under neither name.

**Cause.** After an unknown outcome, any `Retired` record counted as a deletion, before which the upload could be ordered unseen. A rename writes that record too. Since undeletes exist, even a real deletion no longer hides whether the root was made.

**Fix.** The end of an incarnation now proves nothing: the upload is acknowledged only if its root is there, or was purged since in a living repository. Otherwise it gets a 503. We first meant to tell deletions from renames here, but dropping the case is shorter and also covers undeletes.
A Xet shard that a deletion overtook was acknowledged on the same argument, with no fault at all. It now gets a 404 if no file was kept.

**Test.** `an_upload_that_meets_the_end_of_its_repository_is_acknowledged_only_with_its_root` and `a_chunked_upload_that_a_deletion_overtakes_is_not_acknowledged`.

**What is left.** A shard of several files, of which the deletion overtakes only some, is still acknowledged, and an undelete lacks the rest. We tried a 503. The simulation rightly refused it, as a failure with no fault.
