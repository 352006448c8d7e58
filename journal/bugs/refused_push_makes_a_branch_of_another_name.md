# A refused push made a branch of another name

**How it showed.** Git said that the push had failed, but there was a new branch without the name's last space, or with a replacement character.

**Found by.** A comparison with git's own server.

**Cause.** The command was read as lossy text, and trimmed of Unicode's spaces.

**Fix.** It is read as bytes, and the report repeats them. A name that is not UTF-8 is refused.

**Test.** `a_ref_is_reported_under_the_name_that_was_sent`.
