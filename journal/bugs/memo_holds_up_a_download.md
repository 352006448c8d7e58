# A download stood still while writes of metadata did, and any reader could cause such writes at any rate

**How it showed.** Another process held the metadata's write lock. A download by huggingface_hub 0.36, which had taken a quarter of a second in that state, had not begun after 40 s.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Its HEAD waited until [its memo](library_without_cookies_misfiles.md) was written. And although memos have a fixed room, each new `User-Agent` wrote a board again, of which etcd keeps every version for some minutes.

**Fix.** A HEAD waits for two seconds at most, and the write goes on behind it (`catalog/src/memos.rs`). A node writes at most 6,000 boards in a minute, and keeps further memos to itself.

**Test.** `a_memo_whose_write_stalls_holds_nobody_up_and_is_shared_later` and `a_flood_of_memos_is_kept_by_its_node_alone` in `crates/catalog/tests/catalog/memos.rs`.

**Cost.** During such a stall or a flood, each gateway protects only the downloads that it has seen itself, and [counts a huge file's parts](huge_file_ranges_unverified.md) alone. Not measured.
