# `tessera config` passed files that `serve` refused

**How it showed.** It exited 0 for a missing certificate, a token file that everyone could read, and five other mistakes. The node then
did not start.

**Found by.** The review of 89b5310.

**Cause.** It only parsed the file. Each other check was made where `serve` first needed the setting.

**Fix.** Both commands begin with one function (`tessera/src/node/check.rs`), which also checks the addresses, the data directory's path,
the cells and the etcd groups. It cannot know whether a port is free, or what the engines will say.

**Test.** `a_configuration_with_which_no_node_would_start_is_refused` in `lab/scenarios/tests/operations/documents.rs`. The two tests of the
documents' own files now provide the certificates and tokens that those name.

**Cost.** The command must run where the node's secrets are, as a user who may read them.
