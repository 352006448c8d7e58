# A refused commit could leave an object behind

**How it showed.** Before the switch, a commit named as a large file bytes that the repository had only inline, and was then refused. `lfs-files` listed them as an object afterwards. Nothing was lost.

**Found by.** A tester of the fixes, with a random checker.

**Cause.** `send_commit` gave the legacy hub a large file that it lacked, even one whose root was inline, and the second try could still be refused.

**Fix.** It gives the hub no file whose root is inline (`hub/src/forwarded/writes.rs`), so the hub's refusal stands. Any other file with a root is listed already.

**Test.** `a_refused_commit_makes_no_object_of_an_inline_file`.

**Cost.** Before the switch, a commit that names such bytes as a large file without uploading them gets a 400. It always did until they had been imported. A client that asks whether to upload them is told to.
