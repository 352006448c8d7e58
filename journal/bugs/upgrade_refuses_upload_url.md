# An upload URL from version 0.1 got a false 403

**How it showed.** A node was upgraded while git-lfs worked through its upload URLs for a repository that had not switched. Each was refused because its token had
supposedly ended.

**Found by.** The review of 89b5310.

**Cause.** The hub must be shown the token, and those URLs do not carry it. Not being able to ask was taken for a no.

**Fix.** The kept copy of the token is used. If there is none, because only the old release has seen the token, the answer is a 503 at once. A client that
then asks for a new URL shows its token, which makes its other old URLs work too.

**Test.** `an_upload_url_of_version_0_1_works_or_else_can_be_retried`.

**Cost.** One more read for each request with such a URL.
