# An upload was refused because its repository had just returned

**How it showed.** The simulation's `lies` story failed on 89b5310 with the seed 460259017122. An honest upload got a 403, which said
that its repository had been deleted.

**Found by.** The simulation.

**Cause.** `bring_back` read the name's tombstone, and then looked for the copy that was set aside. Another request brought the copy back
in between, so the two reads together showed a repository that was neither there nor set aside. It also gave up without asking the hub if
the name stood for another copy, as it does after a false `_id`.

**Fix.** `copies_named` reads the name's record before and after the copies, until it has held still. `bring_back` asks the hub whenever
its incarnation is among those copies.

**Test.** `an_upload_is_not_refused_because_another_request_brought_its_repository_back`.

**Cost.** One more read of the metadata, only for a request whose repository has lost its name. This was not measured.
