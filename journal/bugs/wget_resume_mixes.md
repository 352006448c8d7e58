# wget joined two versions after a HEAD, and with `If-Range`

**How it showed.** `wget -c` with `--content-disposition` or `-N`, or with the `If-Range` that our own refusal advised, exited with 0 and a
mixture.

**Found by.** The review of 89b5310.

**Cause.** With those options wget follows the redirect with a HEAD, and sends its range only to the signed URL, which knows nothing of the
path. And if a stale `If-Range` gets the whole file, wget skips what it has and appends the rest.

**Fix.** wget's HEAD is answered at `resolve` itself, so its range comes there and is judged like any other. We could have marked the
ticket, but then wget's own retries at the signed URL would have been refused too. A stale `If-Range` from wget gets a 412, and the refusal
now advises `If-Match`. curl gets the same if its range begins at the file's end: given a 200, it would keep a whole older version of that
size, and report success.

**Test.** The two tests that begin `wget_never_joins_two_versions` in `lab/scenarios/tests/clients/overwrites.rs`, and
`curl_does_not_take_the_version_that_it_names_for_a_newer_one_of_that_size`.

**Cost.** wget makes one more request. `wget --spider` no longer shows a signed URL. Not measured.
