# A listing lost keys in front of a server that lists by folder

**How it showed.** SeaweedFS lists `llama/` before `llama-2/`. Through a gateway, its listing showed 1,200 of 2,400 keys, and ended without an error. A client that mirrors the bucket would delete the rest.

**Found by.** A study of other servers.

**Cause.** Each page was sorted, which hid the disorder, and the client's next page began after the greatest key.

**Fix.** A listing is whole, or it fails. To check each page's order is not enough: a page that lies within `llama/` is in order. Only a folder and a name that continues it with a character below `/` change places.
So when a page that is not the last ends in a new folder, the server is asked for the name that belongs just before it. When a request begins after `llama-2`, it is asked for `llama/`. A key that the page should have had fails the listing, and so does disorder within such a page. A listing of one page is still sorted and served.

**Not built.** Serving that order. It needs a request for each folder before any of its keys can be shown. Nor do we ask only servers that call themselves SeaweedFS, since a proxy hides that.

**Test.** `a_listing_has_no_gap_in_either_order_and_fails_only_in_the_wrong_one`, for each size of page, delimiter and start. In one run before a real SeaweedFS 4.18 with 240 keys, listings in pages of 7 and 50 got a 503. Those of one page, or of a folder without such names, were whole, and the bucket switched.

**Cost.** Before the switch, a listing of several pages makes one more request for each folder that a page ends in. It makes one for each dash, dot or like character in the name that it goes on from. They are sent together. A key that is made in between can fail a listing, which is then repeated.
