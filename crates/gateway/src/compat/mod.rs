//! Workarounds for clients that would get a wrong answer, or hang, if they were served like any other.
//!
//! | File | Does |
//! |---|---|
//! | `client.rs` | recognises a client by its `User-Agent` |
//! | `releases.rs` | lists which releases of `huggingface_hub` have which quirk |
//! | `xet_headers.rs` | decides which HEADs are told of Xet |
//! | `resume.rs` | refuses a download that would mix or misname two versions of a file |
//! | `head_memo.rs` | records what a HEAD named, for a GET that has lost its cookies |
//! | `open_files.rs` | refuses a read by `HfFileSystem` that would go on in another version |
//! | `listed_folders.rs` | finds the size that a listing has shown for such a file |
//! | `listed_refs.rs` | lets a purge be judged by its own process's listing |
//! | `preuploads.rs` | lets a commit show that it was prepared anew, and so is no second try |
//! | `self_copies.rs` | refuses a deletion whose commit has lost the copy of that file |
//! | `repeated_writes.rs` | refuses a deletion or a setting that a proxy sends twice |
//! | `long_names.rs` | refuses a download that would cache a branch as a commit |
//! | `cookies.rs`, `cookie_slot.rs` | read and write the cookies that those checks use |
//! | `stale_cache.rs`, `late_answers.rs` | keep the library from using its cache when we are slow or fail |
//! | `web_urls.rs` | writes a repository's address so that the library can parse it under a path prefix |
//! | `xet_damage.rs` | makes hf_xet fail on a damaged file, where it would sleep for hours |

pub(crate) mod client;
mod cookie_slot;
pub(crate) mod cookies;
pub(crate) mod decoded_slashes;
pub(crate) mod head_memo;
mod late_answers;
pub(crate) mod listed_folders;
pub(crate) mod listed_refs;
pub(crate) mod long_names;
pub(crate) mod open_files;
pub(crate) mod preuploads;
pub(crate) mod releases;
pub(crate) mod repeated_writes;
pub(crate) mod resume;
pub(crate) mod self_copies;
pub(crate) mod stale_cache;
pub(crate) mod web_urls;
pub(crate) mod xet_damage;
pub(crate) mod xet_headers;
