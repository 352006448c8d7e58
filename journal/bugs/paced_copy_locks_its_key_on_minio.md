# A paced copy kept a key's writers waiting

**How it showed.** Under `migrate start --no-switch --rate 1MB/s`, each write of the 100 MB object that was being copied got a 503.

**Found by.** A tester's script, on a real MinIO.

**Cause.** MinIO holds an object's read lock until a GET has been read. The worker waited for its rate in the middle of one GET.

**Fix.** Before the freeze, a worker reads 8 MiB at a time at full speed, and waits between requests.

**Test.** `a_paced_copy_keeps_no_writer_waiting`.

**Cost.** Before the freeze, each copy takes 8 MiB more memory, and a request for each 8 MiB. The first answer for a larger object is dropped unread. The effect on speed was not measured.
