# An open upload of a pack could hold 64 MiB, and was charged for one

**How it showed.** 24 uploads that had gone silent held 1.8 GiB, where the settings allowed 576 MiB.

**Found by.** The review of 89b5310.

**Cause.** A batch ended after 512 KiB of plain bytes. A chunk may state one plain byte and 128 KiB of stored ones, so the batch
never ended.

**Fix.** A chunk counts by the greater of its two lengths, and as at least 8 KiB, since even a tiny one can keep a network buffer
alive.

**Test.** `padded_or_tiny_chunks_do_not_pile_up_while_their_sender_is_silent`.

**Cost.** A pack of chunks that are far shorter than any real client cuts takes more batches. It was not measured.
