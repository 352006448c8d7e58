# `git push` succeeded although the legacy hub had refused its file

**How it showed.** Before the switch, the legacy hub refused an object with the code 422, as it may for a limit on size. `git push` through a gateway succeeded, and the legacy hub lacked the file.

**Found by.** A tester of the clients and connectors.

**Cause.** The gateway passed that code on as the status of the PUT. git-lfs takes a 422 there for a remark on `Content-Type`, and goes on without verifying.

**Fix.** A PUT gets a 400 instead (`gateway/src/lfs/upload.rs`). The bytes stay in Tessera as an uncommitted object, as after any upload that reached only one store.

**Test.** `an_object_that_the_legacy_hub_finds_invalid_is_refused_with_a_400` in `lab/scenarios/tests/migration/uploads.rs`.

**Cost.** None.
