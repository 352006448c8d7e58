# Files that came with a creation were dropped

**How it showed.** A creation with `files`, as the JavaScript client sends it, got a 200 and an empty repository.

**Found by.** The review of 89b5310.

**Cause.** Fields that a route did not know were skipped.

**Fix.** A creation, duplicate, deletion, new branch, purge or change of settings refuses any field that it does not
know, unless that is null, false or an empty list. History refuses a page number.
`xetEnabled` is known: it may be true, and is refused if false.

**Test.** `an_option_that_cannot_be_honoured_is_refused`.

**Cost.** A client that sends `license`, `region` or the like now gets a 400 that names the field.
