# The help of a restore hid its own flags

**How it showed.** `backup restore --help` lacked `--give-up`, `--lost-cell` and the rest, which its refusals tell the operator to give.

**Found by.** A comparison of the documents with the program.

**Cause.** What hides a node's settings hid every argument but six.

**Fix.** It hides only settings.

**Test.** `the_help_of_a_restore_has_its_own_flags_and_not_a_nodes`.

**Cost.** None.
