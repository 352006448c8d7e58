# One path broke every checkout

**How it showed.** The API took `x\git~1`, and no clone could be checked out.

**Found by.** A test of git against the API.

**Cause.** Git also splits at backslashes when it looks for the names that NTFS gives `.git`, on every system. We did not.

**Fix.** We do. Such a path that is there already can be deleted by the API, from git's tree too.

**Test.** `a_commit_by_the_api_spoils_no_submodule_link_or_checkout`.
