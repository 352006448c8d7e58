# An upload is acknowledged although its repository has moved out of sight

This bug is open.

**How it showed.** Before `migrate start`, a repository moved to another owner during an upload, on a hub that does not redirect old names.
The PUT got a 200, and the repository lacked the file. A commit that names the file is then refused.

**Cause.** A repository that the hub denies, does not redirect and does not list among its owner's is taken for deleted, and an upload that a
deletion overtakes is acknowledged. See [the fix for renames](upload_during_rename_is_lost.md).

**Fix.** None yet. We tried a 503 and then a 404 for such an upload. The overtaking tests refuse both after a real deletion: the 503 is a
failure without a fault, and the 404 denies a write that others have seen. Looking for the `_id` in the hub's whole listing is still to be tried.

**Test.** `lab/scenarios/known-issues/lost/upload_to_hidden_repository_is_lost.py`, which is expected to fail.

**Cost.** None.
