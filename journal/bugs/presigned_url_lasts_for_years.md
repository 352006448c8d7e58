# A presigned URL could last for years

**How it showed.** A URL of version 4 that claimed ten years was honoured. S3 and MinIO refuse more than seven days, so a lifetime in the wrong unit would have been noticed there.

**Found by.** Reading what later releases of `s3s` had fixed.

**Cause.** `s3s` 0.14.1 has no bound.

**Fix.** Such a URL gets `AuthorizationQueryParametersError`. One of version 2 states only its end, and has no bound in S3 either.

**Test.** `a_url_is_presigned_for_a_week_at_most`.

**Cost.** Longer URLs that were given out stop working.
