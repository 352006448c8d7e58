# A spare with the last copy was no source

**Found by.** The random schedules of `crates/repair`, at seed 170, before the code was merged.

**How it showed.** A volume that had lost two holders stayed short for ever, and gathered five spares. No object was lost.

**Cause.** A repair lists the spares too, but a disk fetched only from holders. An object that a spare had copied from a holder which was then lost was listed, and could not be fetched.
Each failure made the worker try another spare.

**Fix.** A disk fetches from every holder and spare that has not been given up.

**Test.** `a_spare_copies_from_the_holders_and_denies_nothing`, in the disk's conformance suite, and that seed in `no_schedule_loses_an_acknowledged_object`.
