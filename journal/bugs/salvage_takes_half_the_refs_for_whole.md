# `salvage` called a copy whole whose refs were only partly written

**How it showed.** A node died while it wrote a copy's first refs, and the legacy hub was then lost. `salvage` said that nothing was lacking, and the repository had 2,489 of its 20,000 tags.

**Found by.** A tester of the operator's tools.

**Cause.** Refs are written 249 to a transaction, and a salvage took any one ref for all of them.

**Fix.** Each transaction says how many refs are still to come, and a salvage counts those as lacking (`migration/src/import/refs.rs`, `salvage.rs`).

**Test.** `nor_is_one_whose_worker_died_amid_its_first_refs`.

**Cost.** The records in `refs-written` gain a field. An earlier release does not write it, so an import that was interrupted under one is not noticed until a worker goes on with it.
