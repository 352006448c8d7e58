# A duplicate waited two minutes for a legacy hub that was down

**How it showed.** A duplicate had no answer after 25 seconds, while its source's packs were missing and the legacy hub was dead. After 122 seconds it
got a 503 that names the hub. The packs have no part in it: with the hub up, their loss is reported at once.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Until `verify` has passed, only the hub can say that a new name is free. That question was held for two minutes, as one to an engine is, and
not for the 25 seconds of a forwarded write.

**Fix.** A question that comes before a write waits for the legacy hub no longer than the write would, which is the 25 seconds that
[the guide](../../docs/migrate/hub.md) gives. A creation and a commit's look at its branch had the same wait, and now go by the same rule. An engine
is still waited for longer. A duplicate is also told at once if the hub's denials cannot be believed, as a creation is.

**Test.** `a_duplicate_does_not_wait_for_a_dead_hub_as_it_would_for_an_engine`.

**Cost.** These requests no longer outlast a restart of the hub that takes between 20 seconds and two minutes. They get a 503, and lose nothing.
