# A hub that pages by offset hid repositories from a gateway too

**How it showed.** A loop deleted each page of twenty that it was shown, and saw 21 of 60 repositories, as it did on the hub itself.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Such a hub's pages move when an earlier one shrinks. [A bookmark](deletion_between_pages_hides_repositories.md) knew only neighbours in the page that it
was made in, and was looked for only there.

**Fix.** A bookmark near the end of a page also remembers the start of the next. If its page no longer shows for certain where it lies, the list is searched from its
start (`hub/src/forwarded/bookmark.rs`). That had been rejected because any user could make a gateway read the whole list, but a search by name already does so.
And a gateway goes from one of the hub's pages to the next only after it has seen that the first still ends where it did (`their_list.rs`).

**Test.** `deletions_hide_nothing_on_a_hub_that_pages_by_offset`, in `lab/scenarios/tests/migration/listings.rs`. It also showed that the
laboratory's hub, when it paged by offset, ended its list one entry after the first page. That is mended.

**Cost.** Crossing from one of the hub's pages to the next takes two requests in place of one, and stopping near the end of one takes two more. After deletions on such a hub, a
request may read all earlier pages. A cursor whose neighbours on both sides are all gone is refused, unless they reached an end of the list. This was not measured.
