# Stock S3 clients were refused for asking nothing

**How it showed.** PyTorch's connector could not list, or read an empty object. Version 2 of the aws command could not copy a small object, and s3fs-fuse could not move a large one. Uploads that Amazon's JavaScript library had presigned got `BadDigest`, and several ranges got a 400. All worked on MinIO.

**Found by.** A study of those clients, beside a real MinIO.

**Cause.** Every option that was not on our list was refused, also one that is met because no object is archived, locked or annotated. `s3s` drops the type of an error that has headers, and refuses a range that it cannot parse. That library presigns with the CRC32 of no bytes.

**Fix.** Such options are accepted by every operation that takes them, by the model in botocore 1.45. An object's annotations are listed as none. A 416 has its type and `ActualObjectSize`. An unusable range gets the whole object. That one checksum is passed over in a query, and nowhere else.

**Test.** `options_that_are_met_already_are_accepted`, `ranges_are_answered_as_clients_expect` and `only_a_urls_checksum_of_no_bytes_is_passed_over`. They send those clients' requests. `training_tools` runs aws 2.36.47 and the connector's client themselves. Its test with PyTorch 2.13, which is run by hand, saved a checkpoint from three ranks and loaded it into two and into one. s3fs-fuse 1.90 was run once: it moved a file of 30 MB, changed its mode and moved its folder.

**Cost.** A URL that was presigned for an empty body by its CRC32 alone takes any body.
