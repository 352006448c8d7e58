# A purge missed git's copy of a `.gitattributes`

**How it showed.** A user purged their `.gitattributes`, or an operator blocked it, and a clone still had its lines.

**Found by.** Reading the design again, where git meets purges.

**Cause.** When the API takes a large file that the user's rules do not give to git-lfs, git's `.gitattributes` gains a rule. That blob was stored as its exact bytes, and so was a second copy of the user's lines.

**Fix.** The record holds only the added rules, and names the user's file (`catalog/src/git/attributes.rs`). The blob is put together when it is read, and is withheld if that file is, or if its own hash is blocked.
A push that brings the blob back counts as one of the user's file. To keep the copy and only check the file was weighed, but then a purge would not have deleted the bytes.
A branch's tip still holds up to 4 KiB of the text until its next commit, and nothing is served from it.

The test showed a second fault: once a purged `.gitattributes` was deleted, no large file had a rule any more. The rules are now worked out again.

**Test.** `a_purge_or_a_block_reaches_attributes_that_have_gained_rules`.
