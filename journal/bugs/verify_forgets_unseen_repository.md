# `verify` took a repository that it had just listed for deleted, if it had no copy of it

**How it showed.** The legacy hub denied a repository, and left it out of its listings, from before `migrate start`. No gateway had seen it. Then the whole
listing came right, while the denial and its owner's listing stayed false. `verify` listed the repository twice, counted it as compared, and said that the hub could be
turned off. It did not name the repository, whose files were only on the hub.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Only a record in the catalog made Tessera remember a repository, and only the workers' listing made records. So whatever any other listing
showed was forgotten at once. So were a space and a shadowed repository, which can have no record, although an earlier round had failed for them.

**Fix.** From the start on, every page of the hub's list leaves a *sighting* of each entry that has no record yet (`migration/src/sightings.rs`), whoever
asked for it: `start`, `verify`, `plan`, `status`, a creation, a user, or the trial of her token. So do the target of a redirect, and an answer for a name that has switched. No round
passes until each sighting has a record, under any name, or has been recovered, dropped or waived (`report/vanished.rs`).

What the hub showed only before the start is not held against it, since an owner could then still delete a repository there directly, and the hub would give the
same answers. While the metadata is full nothing can be noted, and listings are answered all the same.

**Test.** `lab/scenarios/tests/migration/sightings.rs`.

**Cost.** Each page of a listing reads its names' records once more. A repository that is listed before the workers have reached it leaves a small record
for good, 200 to a write, in the first partition. Whoever deletes a space or a repository on the hub after the start must now waive it. This was not measured.
