# A URL from the hub itself outlives a deletion, a hiding or a purge

**How it showed.** The legacy hub signed a URL for a client that asked it directly. The repository switched, and was deleted or made private. A gateway still passed that URL on, and the hub served the file.
It outlived a purge too, unless the hub's ETag was the file's SHA-256 (`hubs_own_url_outlives_a_purge`).

**Found by.** It is what remained of [`hubs_own_url_outlives_purge`](hubs_own_url_outlives_purge.md).

**Cause.** Such a URL names no repository, and the hub knows nothing of what happens after a switch.

**Fix.** From the first order to switch, a gateway follows [only the signed URLs that a gateway gave out](../only-what-is-listed.md#signed-urls). Those name their repository.

**Test.** `a_url_from_the_hub_itself_ends_with_the_first_order_to_switch` and `an_upload_goes_to_the_hub_by_the_links_that_a_gateway_gave_out`.

**Cost.** A download whose URL is from before the cut-in must ask again after that order.
