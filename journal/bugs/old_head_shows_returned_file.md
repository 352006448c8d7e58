# A read joined an old head to a file that had only just come back

**How it showed.** A path's file had been purged. During a read of it, one commit replaced that path and carried the purged bytes to another. The read served them, although the path had gone straight from a 404 to its new version.

**Found by.** A tester of the core.

**Cause.** A read takes its ref first, and its files' roots later. Only files that it found [absent](listing_omits_replaced_file.md) were checked for that.

**Fix.** A file is marked just before it comes back (`store/src/purge.rs`). If the repository's purges have changed during a read, a marked file that it shows is judged like a hidden one: this node must have seen
its root before the read began, or else the ref must be where it was (`catalog/src/locate.rs`, `hub/src/forwarded/hiding.rs`). Without the mark a new file would look like one that has come back,
and commits with purges of other files would [starve a listing](rotation_starves_a_legacy_listing.md) again.

**Test.** `a_purged_file_that_is_replaced_and_comes_back_elsewhere_is_not_served` and `a_branch_is_read_again_only_if_a_file_that_it_had_came_back_meanwhile`.

**Cost.** A new table, `returned`, and one more write for each file that comes back. A forwarded read of a branch makes one more read of the metadata. So does any other that is not cached, in a repository that has had a purge.
A listing also begins anew while each try meets both a commit to its branch and the return of one of its own files. Nodes of earlier releases write no mark. Not measured.
