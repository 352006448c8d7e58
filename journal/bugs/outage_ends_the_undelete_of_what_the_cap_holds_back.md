# A cell's outage ended the undelete of what the cap held back

**Found by.** A lead from a review of earlier fixes, confirmed with real processes.

**How it showed.** A run held 80 MB back. The next met an outage, and swept the manifests. The undelete was then refused, with all the data still in the cell.

**Cause.** A removed file whose manifest could not be fetched was taken to need nothing, so its manifest was not spared and its records went.

**Fix.** While its cell fails, such a file is known to need its manifest. A capped run spares that, and the records stay while it waits to be swept.

**Test.** `a_cells_outage_does_not_end_the_undelete_of_what_the_cap_holds_back`.

**Cost.** In a capped run, the records of such files stay until their cell answers or is given up. Other sweeps still go on, so that a purge remains the way past a manifest that cannot be read.
