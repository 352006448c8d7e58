# A commit by the API dropped submodules and links

**How it showed.** A file at or beneath a submodule's path removed it, and a link that was uploaded unchanged became a plain file.

**Found by.** A test of git against the API.

**Cause.** Git's tree dropped whatever was in a file's way. Conflicts were looked for only in the catalog, which has no submodules.

**Fix.** Such a commit is refused in words. An unchanged link stays one, and preupload asks for it inline even if its name ends in `.bin`. Deleting a whole folder still deletes the submodules in it.

**Test.** `a_commit_by_the_api_spoils_no_submodule_link_or_checkout`.
