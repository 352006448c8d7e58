# One long commit message kept a repository from switching

**How it showed.** A commit with a message of over 1 MiB failed every import in the same way, with no waiver.

**Found by.** The review of 89b5310.

**Cause.** A commit is one record. A somewhat shorter message could fail too, since it shared its transaction with up to half a megabyte of
tree nodes.

**Fix.** A long commit is stored in a transaction of its own. One that still cannot fit blocks its repository as `long-message`, and a
waiver cuts the middle out of its text (`import/oversized.rs`).

**Test.** `a_message_that_fits_no_record_is_cut_only_on_the_operators_word`.

**Cost.** A new reason, `long-message`. After its waiver, 128 KiB of such a message are kept.
