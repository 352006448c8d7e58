# Two routes forgot that case may not matter

**How it showed.** A duplicate to `ada/Secret` made a public repository that took the uploads of the private
`ada/secret`. A deletion by that spelling deleted nothing.

**Found by.** The review of 89b5310.

**Cause.** Another spelling was handled by a redirect and by creation. A name in the body of any other request was taken
to the letter.

**Fix.** A duplicate refuses a spelling that is in use. A deletion, and the target of a copy of objects, mean the
repository of that spelling if the caller may see it. An old name still deletes nothing, as on the legacy hub.

**Test.** `a_name_in_a_requests_body_may_be_in_any_case_that_the_hub_accepted`.

**Cost.** These requests read one or two more records, and may ask the legacy hub about a name that has none. It was not
measured.
