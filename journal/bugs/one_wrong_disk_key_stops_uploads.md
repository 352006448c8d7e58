# One disk server with a wrong key stopped uploads

**Found by** torture on own disks, with the fault `wrong-keys`, before any release had the code.

**How it showed.** One disk server of six was restarted with a mistyped key. Uploads and commits then failed with 500 on every node, although five machines were sound.

**Cause.** The cell took a holder's refusal of the key for a fault of the node's own settings, which no other volume could mend. But either side can have the wrong key.

**Fix.** Such a refusal costs a write a new key on another volume, like any other failure of one disk. It also has the disk probed, and one that refuses the probe counts as down.
A listing or a deletion blames the settings only if two holders refuse it.

**Tests.** `uploads_go_on_without_one_machine_of_four_and_what_they_abandon_is_collected`, and `one_server_with_a_wrong_key_counts_as_down_and_two_are_named_as_the_cause`.
