# `tessera push` committed half a checkpoint whose writer was in a container

**How it showed.** A trainer behind a bind mount paused with its file open. A push on the host committed the first half, with exit code 0.

**Found by.** A tester of the clients and connectors.

**Cause.** The check compared the path that `/proc` shows, which is the one among the writer's own mounts.

**Fix.** It compares devices and inode numbers, which it gets through the writer's descriptors and root.

**Test.** `a_push_sees_a_writer_whose_own_path_for_the_file_leads_nowhere`. The script with a real mount namespace holds too.

**Cost.** A push now asks about each file that its user's processes have open for writing, so it waits if one of those is on a mount that hangs.
