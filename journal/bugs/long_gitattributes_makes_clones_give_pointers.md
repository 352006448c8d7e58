# A long `.gitattributes`, or a long rule, gave pointers

**How it showed.** A clone had pointers if the user's file had over 1 MiB, or if a path had so many spaces that its rule had 2,048 bytes.

**Found by.** A test of git against the API.

**Cause.** The first was not read, and git drops the second.

**Fix.** The file is read up to git's own limit of 100 MiB, and a rule that is too long is widened. Preupload asks for a `.gitattributes` inline, since git reads no rules behind a pointer. See [the design](../git-attributes.md).

**Test.** `rules_are_added_to_a_file_as_people_really_save_it`.
