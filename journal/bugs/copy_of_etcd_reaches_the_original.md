# A copy of a store's etcd disks could write to the original

**How it showed.** In two ways.

1. After `add-group` on the copy, a node whose settings named only the copy's first group joined the original's second. In the test, what that group remembered then stopped the copy's first.
2. A node ran on a copy at the addresses that the original had left, with the original's cells. When the copy's members stopped, it went over to the original.

**Found by.** A reading of the code, as a known limit. Tests now show both.

**Cause.** `add-group` let the stored URLs be followed from the first group's new addresses, although they were still the original's. And the address book leads from old addresses to present ones, whoever asks.

**Fix.** `add-group` first replaces the stored URLs of each group that its settings have led elsewhere. A node that starts looks in the book once. If that names a running group with its own group's id and none of its members, the node gives the book up.

**What is left.** A node that starts while such a copy is down has the same settings as a node of the original with an old list, and sees the same. That one must find the original, so no fix is possible.
Nor is a twin noticed while the original or the cells do not answer. A copy at the original's former addresses also follows the stored URLs. To refuse that, each added group would have to know where the first one is now, which was not tried.

**Test.** The two of `engines/copied_disks.rs`.

**Cost.** One GET for each cell and group, in the background, when a node starts.

**Still open.** The script `copy_of_etcd_reaches_the_original` shows a case that remains, and is expected to fail.
