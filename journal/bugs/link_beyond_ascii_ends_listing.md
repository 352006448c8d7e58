# A link that was not ASCII ended a listing of the legacy hub early

**How it showed.** In a test, a hub linked to its next page with `<?after=café>`, unescaped. The first page was taken for the whole listing, with no error.

**Found by.** A tester of the clients, from reading the code.

**Cause.** `next_link` passed over a `Link` header with any byte beyond ASCII, even in another link or a title, and a page without a link is the last.

**Fix.** Such bytes are escaped, and the link is followed.

**Test.** `a_link_to_the_next_page_need_not_be_ascii` in `crates/legacy/tests/awkward_hubs.rs`.

**Cost.** None.
