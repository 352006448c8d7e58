# The container ignored a configuration file's `data`

**How it showed.** With the image's variables, `tessera config` showed `data` as `/var/lib/tessera` although the file named another folder.
The store would lie in an anonymous volume. A file's `admin_listen = "127.0.0.1:…"` was likewise opened to every address.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The image set three variables as if they were defaults, and a variable overrides the file.

**Fix.** The image sets only `TESSERA_IN_CONTAINER`, which changes the defaults of those three settings.

**Test.** `the_containers_defaults_give_way_to_a_configuration_file`. It runs the program with the image's variables, and builds no image.

**Cost.** A container whose file names another `data` now uses that folder, so its store must be moved there or the key removed.
