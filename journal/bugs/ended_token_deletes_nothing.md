# With an expired token, a deletion seemed to succeed

**How it showed.** `delete_repo(missing_ok=True)` returned without an error, and the private repository stayed.

**Found by.** The review of 89b5310.

**Cause.** A token that does not work counted as none, and so got `RepoNotFound`, which the library takes for "already gone".

**Fix.** Such a token still reads what is public. For anything else it gets a 401 with no code, in the words that the library knows for a
bad token. A private name still looks like one that is not in use.

**Test.** `whatever_was_issued_to_a_token_dies_with_it` expected the old code, and now insists that there is none.

**Cost.** The code and the message of that 401 have changed.
