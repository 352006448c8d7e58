//! Decides whether a HEAD by `huggingface_hub` is told that a file can be fetched by Xet.
//!
//! Without Xet's headers, the library fetches the signed URL, which no overwrite can change. With
//! them it ignores that URL even if Xet is off, and then asks for the path again, where `resume.rs`
//! can only refuse it if the path has changed. So on a branch or a tag they are sent only to a
//! release that asks for them, or that is not safe without them.
//! `journal/xet-on-branches.md` has the alternatives and the cost.

use axum::http::HeaderMap;
use axum::http::header::ACCEPT;
use tessera_catalog::CommitId;
use tessera_hub::FileInfo;

use super::client::Client;
use super::cookies::{Jar, Note};
use super::releases::Quirk;
use super::resume::movable_name;
use crate::chunk_api::SEGMENT_BYTES;
use crate::request::Target;

/// The library refuses to download a larger file without Xet.
const LARGEST_PLAIN_DOWNLOAD_BYTES: u64 = 50_000_000_000;

/// Whether to leave Xet's headers out of the reply to `head`, which found `file` at `commit`.
pub(crate) fn withholds_xet(
    head: &HeaderMap,
    target: &Target,
    commit: CommitId,
    file: &FileInfo,
) -> bool {
    let says_if_off = Quirk::SaysIfXetIsOff.applies(head);
    if says_if_off && head.get(ACCEPT).is_some_and(|it| it == "*/*") {
        return true;
    }
    if Client::of(head) != Some(Client::Library)
        || movable_name(&target.revision, commit).is_none()
        || file.size > LARGEST_PLAIN_DOWNLOAD_BYTES
    {
        return false;
    }
    // A killed snapshot, by this release or by an older one with the same cache, may have left a
    // partial file with holes. Only Xet would fetch that anew. One segment is written in order.
    let may_resume_holes = file.size > SEGMENT_BYTES && Quirk::ResumesPartialFiles.applies(head);
    if !says_if_off && !may_resume_holes {
        return true;
    }
    // Another thread was told of other content, and may be about to ask for the path. If this one
    // did too, nothing would tell their GETs apart. A release's own holes are the greater risk.
    !Quirk::LeavesHoles.applies(head)
        && Jar::new(head, target, &file.etag()).agrees(Note::Named) == Some(false)
}

#[cfg(test)]
mod tests {
    use axum::http::header::USER_AGENT;
    use tessera_catalog::BlobId;

    use super::*;

    /// For a file of one segment, a longer one, the longest that needs no Xet, and a longer one.
    fn is_told(agent: &str, accept: &str, revision: &str) -> [bool; 4] {
        let head = [(USER_AGENT, agent), (ACCEPT, accept)];
        let head = HeaderMap::from_iter(head.map(|(name, text)| (name, text.try_into().unwrap())));
        let name = "models/ada/model".parse().unwrap();
        let target = Target { name, revision: revision.into(), path: "weights".into() };
        [16 << 20, (16 << 20) + 1, 50_000_000_000, 50_000_000_001].map(|size| {
            let blob = BlobId::of(b"");
            let file = FileInfo { size, blob, lfs: None, xet_hash: None, pointer_bytes: None };
            !withholds_xet(&head, &target, CommitId([0xab; 20]), &file)
        })
    }

    #[test]
    fn on_a_branch_only_a_release_that_asks_for_xet_or_needs_it_is_told() {
        const XET: &str = "application/vnd.xet-fileinfo+json";
        for agent in ["hf_hub/0.36.0", "hf_hub/1.17.0"] {
            assert_eq!(is_told(agent, "*/*", "main"), [false, true, true, true]);
            assert_eq!(is_told(agent, "*/*", "abababab"), [true; 4]);
        }
        for agent in ["hf_hub/1.18.0", "hf_hub/2.5.0", "hf_hub/2.8.0"] {
            assert_eq!(is_told(agent, "*/*", "main"), [false, false, false, true]);
            assert_eq!(is_told(agent, "*/*", "abababab"), [true; 4]);
        }
        for agent in ["hf_hub/2.9.0", "hf_hub/2.10.0", "hf_hub/3.0.0"] {
            assert_eq!(is_told(agent, XET, "main"), [true; 4]);
            assert_eq!(is_told(agent, "*/*", "main"), [false; 4]);
        }
        assert_eq!(is_told("tessera/0.1.0", "*/*", "main"), [true; 4]);
    }
}
