# Three containers on one host passed for three machines

**Found by.** A test of the deployment files.

**How it showed.** Uploads were acknowledged with all three copies on one host.

**Cause.** A disk server's machine defaults to the host's name, which in a container is the container's.

**Fix.** With `TESSERA_IN_CONTAINER`, which the image sets, a disk server does not start without `--machine`. An empty name is refused everywhere.

**Test.** `a_server_in_a_container_must_be_told_its_machine`.

**Cost.** Such servers need the setting before they are upgraded. Other images, which do not set the variable, are not noticed.
