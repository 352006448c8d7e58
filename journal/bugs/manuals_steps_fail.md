# Steps of the manual failed as written

**Found by** a test of the operator's tools.

| Step | Cause | Fix |
|---|---|---|
| `etcdctl defrag` as root left a member that could not start. | It puts a new file in the database's place, which only root can open. | The step runs as the member's user. A guard that cannot open the database says so at once, with the `chown` that mends it. |
| `tessera.service` failed with the cluster guide's settings. | The guide gave `--data` and `--advertise` as flags, which the units lack. | They are in its settings and in `tessera.env`, which every unit reads. |
| A disk server's unit never restarted if its disks were mounted late. | It exited with 2, as for a wrong setting. And after five quick starts systemd gives up, on a node's unit too. | A missing folder is exit code 3, and the units have no limit on starts. |
| The upgrade's first step waited for ever on a store's only gateway. | That is never removable, and nor is its only worker. | The step says so of both. |
| etcd with passwords | Tessera has never sent one. A URL's password was dropped in silence, and etcd's refusal blamed the way it was started. | Such a URL is refused, and the refusal names the ways out: no passwords, or a user for the certificate's name. |

**Tests.** `a_disk_server_whose_disk_is_mounted_late_is_started_again`, `a_database_that_root_has_defragmented_is_named`, `a_password_for_etcd_is_refused_in_words`, and the guide's own.
The units have passed `systemd-analyze verify`, but have still never run under systemd.
