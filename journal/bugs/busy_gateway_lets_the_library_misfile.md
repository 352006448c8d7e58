# On a busy gateway, huggingface_hub cached a newer file under an older commit

**How it showed.** After 6,000 other HEADs in a minute, a download by release 0.36 stalled, the path was overwritten, and the retry reached another gateway. The library kept the new bytes under the old commit.

**Found by.** A test of the system's limits.

**Cause.** [A HEAD leaves a memo](library_without_cookies_misfiles.md) of what it named. Past its rate a gateway kept the memo to itself, and other gateways took its absence to mean that there had been no HEAD. A flood could also push a shared memo off its board.

**Fix.** No memo of a HEAD pushes out another. One that cannot be shared is replaced by a record of the content for its whole path, which costs one write however many clients ask (`catalog/src/named_content.rs`).
A GET without cookies and without a memo is refused once if that record shows other content. A HEAD of such a path leaves a memo on other boards, with a rate of their own, so that the GET which follows it passes. The counts of a download's parts moved to those boards too, since a flood dropped them in the same way.

**What was considered.** A refused HEAD makes the library return its older cached file. A HEAD without Xet's headers [caches files with holes](../xet-on-branches.md).
A flag that memos are incomplete would expire by itself, but each HEAD would then have to walk its path's history, just when the gateway is busiest.

**Test.** `what_a_busy_node_has_named_is_known_to_the_others_and_honest_clients_pass` and `no_flood_pushes_out_what_was_named_before_it` in `crates/catalog/tests/catalog/memos.rs`.

**What remains.** A HEAD waits 2 s for its memo, which is then written behind it. A gateway that dies in between loses it.

**Cost.** In a flood, one more read for each HEAD by releases 0.30 to 0.36, and a small record for each path, which stays. If such a path is overwritten, a GET by those releases with neither a cookie nor a HEAD is refused once in ten minutes. Such a GET also takes one more read.
