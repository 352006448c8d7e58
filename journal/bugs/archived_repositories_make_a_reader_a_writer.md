# Archived repositories made a reader a writer

**How it showed.** Where all of an organisation's repositories were archived, a reading member and a read-only token could commit, create and delete there after the switch.

**Found by.** A test of the fixes to legacy tokens' rights.

**Cause.** An archived repository gave no role, and an unknown role is taken for the right to write.

**Fix.** Where only archived repositories answer, the token reads. A live one still decides alone.

**Test.** `archived_repositories_make_no_reader_a_writer`.

**Cost.** A writer whose owner has only archived repositories reads too, since the hub shows no difference. She needs a new token.
