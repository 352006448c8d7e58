# A file server's slow clock made one pull remove another's partial file

**Found by.** A review of an earlier fix. It was not tried on a real file server.

**How it showed.** By the code, a live pull on another machine had to begin again if the server's clock was ten minutes behind. No file could be wrong.

**Cause.** The server's date of the file was compared with this machine's clock.

**Fix.** It is compared with the date of the list of pulls, which has just been written on that server.

**Test.** `a_pause_is_measured_by_the_file_servers_clock`.
