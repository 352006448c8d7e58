# A copy of a store's etcd disks could write to the original

**How it showed.** In three ways.

1. After `add-group` on the copy, a node whose settings named only the copy's first group joined the original's second. In the test, what that group remembered then stopped the copy's first.
2. A node ran on a copy at the addresses that the original had left, with the original's cells. When the copy's members stopped, it went over to the original.
3. A copy of all disks and of the bucket was started with its first group at the stopped original's addresses. Its node followed the stored URLs, and committed in the original's second group.

**Found by.** A reading of the code, as a known limit. Tests now show both.

**Cause.** `add-group` let the stored URLs be followed from the first group's new addresses, although they were still the original's. And the address book leads from old addresses to present ones, whoever asks.

**Fix.** `add-group` first replaces the stored URLs of each group that its settings have led elsewhere. A node that starts looks in the book once. If that names a running group with its own group's id and none of its members, the node gives the book up.

For the third, the group list also has the addresses of the cells of the nodes that follow it. A starting node with none of those must name every group.
A node that runs while a group is added notes its own, since nodes may reach one bucket by different names.

**A wrong guess.** The plan was that each added group records where the first one is now. That cannot work: in the third case the first group has not moved, and every byte of the copy equals the original's.
Only the address of its bucket differs. To refuse stored URLs at every start would work too, but a node could then not restart after `add-group` until its file was edited.

**What is left.** A node that starts while such a copy is down has the same settings as a node of the original with an old list, and sees the same. That one must find the original, so no fix is possible.
Nor is a twin noticed while the original or the cells do not answer. A copy that has both the original's addresses and its cells is the original on older disks, which [the witness](../../docs/design/metadata.md) stops.

**Test.** The three of `engines/copied_disks.rs`.

**Cost.** One GET for each cell and group, in the background, when a node starts.
