# `tessera status` failed against a node of version 0.1

**How it showed.** During an upgrade, the newer command said that such a node's answer made no sense, since it lacked `overloaded`.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Stored heartbeats may lack later fields, but their JSON could lack only optional ones.

**Fix.** That field has a default (`admin/src/heartbeat.rs`).

**Test.** `a_node_is_understood_as_version_0_1_describes_it`, in the same file.

**Cost.** None.
