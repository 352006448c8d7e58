# The first request of each git push broke a quiet seal

**Found by.** A test of our own fixes, with real processes.

**How it showed.** A public repository to which a job pushed every second was blocked.

**Cause.** Git begins without its password. That 401 was taken to show nothing only in a private repository. And the refs that a push is offered name an annotated tag only by its own id, which was not compared rightly.

**Fix.** A refusal to offer a push shows nothing. Tags' own ids are looked up among those that the import has from git.

**Test.** `no_kind_of_reader_calls_the_switch_off` now pushes too.
