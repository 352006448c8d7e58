# An upload's first shard drops the pins that its second needs

**How it showed.** A client stated two files in two shards of one upload. Between them the file that it had been offered was
purged and collected, and the second shard was refused. Nothing acknowledged is lost, and the client's next attempt succeeds.

**Cause.** No request ends an upload, so an accepted shard is taken for its end, and drops the pins of its offers and of the
packs that it names.

**Fix.** This is still open. We kept those pins until the collector's timer, and the second shard was then accepted. But every
chunked push then kept its predecessor's packs for a day, and three tests of collection failed, since they expect one run to
reclaim them. To end an upload at its commit would not satisfy `sweeping_in_a_loop_harms_none_of_thousands_of_uploads`, whose
uploads are never committed, and so look just like one that has a second shard to come. A fix must replace that test too.

**Test.** `an_offer_holds_for_every_shard_of_its_upload`, which is expected to fail.

**Cost.** None, as nothing was changed.
