# A takeover linked a rotten object from the trash as sound

**How it showed.** A rotten pack was stored again in another cell, and that cell was lost. The takeover did not list the file, `check`
exited with 0, and new uploads were acknowledged on the rotten bytes.

**Found by.** The review of 89b5310.

**Cause.** A record was pointed at any object that had the right table and length, with its mark of damage cleared.

**Fix.** Every object is read before a record comes to name it, and the record says if it is damaged. So each later attempt lists the same
files. A damaged object never takes the place of one that still stands.

**Test.** `a_rotten_object_in_the_trash_does_not_pass_for_the_one_that_replaced_it`.

**Cost.** A restore reads each pack that has moved since its backup, where it used to read the table. This was not timed.
