# A file whose text was an LFS pointer was not saved

**How it showed.** Before the switch, such a file was acknowledged. It then read as the object that it named, or as a 404 that
blocked the switch.

**Found by.** The review of 89b5310.

**Cause.** Preupload advised sending it inline, and a legacy hub that is built on git takes such a file for a pointer.

**Fix.** Preupload advises LFS for it, so that it gets a pointer of its own. A forwarded commit that carries it inline all the
same is refused with a 400.

**Test.** `text_that_git_would_take_for_a_pointer_is_saved_as_it_was_sent`.

**Cost.** Before the switch, a client that skips preupload must send such a file by LFS, and cannot commit a pointer as text.
