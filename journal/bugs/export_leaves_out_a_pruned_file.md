# An export left out a pruned file without naming it

**Found by.** A reading of the code.

**How it showed.** A file that was pruned or purged between the export's reading of the refs and its list of files was missing on the other server, and nothing said so.

**Cause.** That list had only the files with roots.

**Fix.** It also has the purged files of those histories, whose tombstones are read after the roots. The export names each, which also tells the operator what to purge on the other server.

**Test.** `an_export_names_a_file_that_is_pruned_or_purged_before_it_is_listed`.

**Not built.** The export purges nothing there. Git LFS has no route for that, and to fail for each pruned file would never end.
