# A copy dropped its tags before the freeze

**Found by.** A test of buckets and their takeover, with real clients and a real MinIO.

**How it showed.** A CopyObject that replaced the metadata of an object with a checksum lost its tags in MinIO, and `tags` then blocked nothing. GetObjectTagging said that the source had none, so the `aws` command's copies in parts lost them too.

**Cause.** Such a copy becomes a GET and a PUT, which did not look at tags. A copy after the freeze dropped them as well, even onto itself.

**Fix.** GetObjectTagging gives the tags of an object that the legacy bucket still answers for. A copy sends them with its PUT, and an upload in parts may be opened with tags, which go there too.
A write with tags that the legacy bucket does not take gets `NotImplemented`. The ways out are `x-amz-tagging-directive: REPLACE`, and the waiver of `tags`, after which the source has none once the way back has ended.

**Test.** `copies_keep_their_tags_or_are_refused`.

**Costs.** An upload with tags that the freeze overtakes is refused at its completion. Tags that an earlier release dropped cannot be found again.
