# A stray file in a volume's folder kept the volume short of copies

**Found by** a reading of the repair's check.

**How it showed.** A file such as `notes.txt` on one holder was taken for an object that the others lacked and that no disk had sound. The volume stayed short, and could not be drained.

**Cause.** A name that is no pack's counted as needed, to be safe.

**Fix.** Every object in a volume has that volume in its name, so a name without one is needed by nothing (`repair/src/needs.rs`).

**Test.** `a_stray_file_neither_keeps_a_volume_short_nor_holds_its_drain_up`.
