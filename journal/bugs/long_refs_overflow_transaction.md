# A repository with many long names of refs could never switch

**How it showed.** Its job failed for ever with "a transaction exceeds the limit", although `ref-name` was waived.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Imported refs were written 249 at a time, whatever their names' length, and each name is written four times.

**Fix.** The longest name decides how many are written together.

**Test.** `many_refs_with_long_names_are_stored_a_few_at_a_time`.

**Cost.** More transactions if a name has over 500 bytes. One name of over 250 kB, which git cannot transfer, still blocks its repository
until it is deleted on the legacy hub.
