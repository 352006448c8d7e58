# Without the hub, `org add` made local accounts of its owners

**How it showed.** On nodes without `--legacy`, `org add lab dan --same-accounts` and `token create dan` succeeded. The token got a 404 for the migrated repositories of both.

**Found by.** A tester of the operator's tools.

**Cause.** Only a node that had the hub looked for repositories from it.

**Fix.** Every node asks the catalog. Salvaged repositories count too.

**Test.** `the_hubs_owners_keep_their_names_when_nodes_run_without_it`.

**Cost.** A listing of the owner's records when an account is made, which was not measured.
