# Stalled uploads held tens of megabytes each, outside every budget

**How it showed.** 48 uploads of whole files that had gone silent held 2.3 GiB, where the settings allowed 576 MiB.

**Found by.** The review of 89b5310.

**Cause.** An upload learns every chunk of the packs that its repository's latest files use, up to half a million, and nothing
counted that table.

**Fix.** The table is charged to a budget of a quarter of `upload_memory`, of which no account has more than it leaves free.
Nobody waits for it or is refused: an upload that gets no more forgets its older chunks, and then stops learning. Imports are not
charged, since the operator chooses their number.

**Test.** `stalled_uploads_remember_only_their_accounts_share_of_chunks`.

**Cost.** By default one account's uploads on one node remember five million chunks together, which stand for 300 GiB. Beyond that
they deduplicate less. Speed was not measured.
