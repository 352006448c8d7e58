# A tag that was made again was listed with the deleted tag's object

**How it showed.** The legacy hub listed an annotated tag by its object's id. The tag was deleted and made again at the same commit, after the first import. Once the repository had switched,
`refs` gave the deleted object's id, and never the new message.

**Found by.** A tester of the core.

**Cause.** An imported object applied to any tag of that name at that commit, and no name was ever taken from it.

**Fix.** Whenever an import writes refs, it takes from each object the names that the hub no longer lists with it (`migration/src/import/refs.rs`). A tag that is made or deleted here always leaves
a record in `tag-message`, and no object applies to such a tag (`catalog/src/revision.rs`). Changing the object instead would not last, since `verify` imports the hub's tags again.

**What remains.** An object is stored before the refs are, and a seal does not fence that write. From the code, a worker that stalls there, and wakes between another's last refs and its switch, could put
an old name back. No test has shown that.

**Test.** `a_tag_that_is_made_again_is_not_listed_with_the_deleted_tags_object` in `lab/scenarios/tests/migration/real_hub.rs`.

**Cost.** Each import of refs makes one more read of the metadata. A list of refs makes its two reads in turn, and a third if the repository has tag objects. Not measured.
A tag without a message leaves a small record in every repository, which an earlier release lists as an empty message.
