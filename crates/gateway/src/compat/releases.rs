//! Which releases of `huggingface_hub` have which quirk. No other code compares release numbers.

use axum::http::HeaderMap;
use axum::http::header::USER_AGENT;

/// The first two numbers of a version.
type Release = (u32, u32);

/// The newest release that the tests run. A later one, or one whose number cannot be read, is
/// treated as this one.
const NEWEST: Release = (2, 10);

/// Something that only some releases do.
#[derive(Clone, Copy)]
pub(crate) enum Quirk {
    /// Its HEAD says in `Accept` whether Xet has been switched off.
    SaysIfXetIsOff,
    /// Its HEAD follows a redirect to the signed URL, and reads only the last reply.
    FollowsEveryRedirect,
    /// It may run hf_xet 1.2 or older, which writes a file's segments in any order. If that is
    /// killed, its partial file has holes.
    LeavesHoles,
    /// Without Xet, it continues any partial file that is in its cache, whoever left it there.
    ResumesPartialFiles,
    /// A download's GET may lack its HEAD's cookies: they are dropped when a connection fails, and
    /// hf_transfer has none. Releases 1.33 to 2.8 drop them too, but fetch at the signed URL.
    DownloadsWithoutCookies,
    /// Each thread has its own cookies.
    HasCookiesPerThread,
    /// `HfFileSystem` repeats a request that gets a 503, and a download does not.
    OnlyStreamsRetry,
    /// A snapshot uses the cache if a tree cannot be listed, or the default branch not be resolved.
    UsesCacheIfListingFails,
    /// It reports success, and sends no commit, if it is told that the branch has its files.
    SkipsUnchangedCommits,
    /// It leaves an unchanged file out of a commit, which then lacks it if someone overwrites it
    /// meanwhile. Before 2.9 it does so even if that commit deletes the file first.
    DropsUnchangedFiles,
    /// It leaves out the copy of a file onto itself, even if that commit deletes the file first.
    DropsSelfCopies,
    /// It takes a revision of 64 hex digits for a commit's id, and so caches its files for good.
    TakesLongNamesForCommits,
    /// It may send a commit again if it gets no reply.
    RetriesCommits,
    /// It may keep its pass to write, and the chunk API's URL, until they expire.
    KeepsWritePass,
    /// In a model's URL, it takes the last part of its endpoint's path for the repository's type.
    MisreadsPathPrefix,
}

impl Quirk {
    /// Whether the request is from a release that has this quirk.
    pub(crate) fn applies(self, request: &HeaderMap) -> bool {
        release_of(request).is_some_and(|release| self.is_in(release))
    }

    /// Where a quirk begins or ends between two releases that were examined, the range takes the
    /// safer side.
    fn is_in(self, release: Release) -> bool {
        match self {
            Self::SaysIfXetIsOff => release >= (2, 9),
            Self::FollowsEveryRedirect => ((1, 30)..(2, 6)).contains(&release),
            Self::LeavesHoles | Self::MisreadsPathPrefix => release < (1, 8),
            Self::ResumesPartialFiles => release < (1, 18),
            Self::DownloadsWithoutCookies => ((0, 30)..(1, 0)).contains(&release),
            Self::HasCookiesPerThread => release < (1, 0),
            Self::OnlyStreamsRetry => !((0, 35)..(1, 8)).contains(&release),
            Self::UsesCacheIfListingFails => release >= (1, 24),
            Self::SkipsUnchangedCommits => release >= (0, 24),
            Self::DropsUnchangedFiles | Self::RetriesCommits => release >= (1, 9),
            Self::DropsSelfCopies => ((1, 9)..(2, 9)).contains(&release),
            Self::TakesLongNamesForCommits => release >= (2, 8),
            Self::KeepsWritePass => ((1, 0)..(1, 23)).contains(&release),
        }
    }
}

/// Whether the request is from a release of hf_xet that sleeps for hours after its second error.
pub(super) fn may_sleep(request: &HeaderMap) -> bool {
    let agent = request.get(USER_AGENT).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let version = agent.split_once("hf_xet/").unwrap_or_default().1;
    let numbers = version.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse().ok());
    <[u32; 3]>::try_from(Vec::from_iter(numbers.take(3)))
        .is_ok_and(|it| ([1, 3, 0]..[1, 5, 2]).contains(&it))
}

/// `None` for any other client.
fn release_of(request: &HeaderMap) -> Option<Release> {
    let (_, version) = request.get(USER_AGENT)?.to_str().ok()?.split_once("hf_hub/")?;
    let mut numbers = version.split(|it: char| !it.is_ascii_digit());
    let mut number = || numbers.next()?.parse().ok();
    Some(number().zip(number()).map_or(NEWEST, |release| release.min(NEWEST)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_release_is_treated_as_the_newest() {
        for (agent, release) in [
            ("unknown/None; hf_hub/0.36.0; python/3.11.2", Some((0, 36))),
            ("hf_hub/1.0rc1; python/3.11.2", Some((1, 0))),
            ("hf_hub/2.99.0.dev0", Some(NEWEST)),
            ("hf_hub/31.0.0", Some(NEWEST)),
            ("hf_hub/unknown; python/3.11.2", Some(NEWEST)),
            ("curl/8.5.0", None),
        ] {
            let request = HeaderMap::from_iter([(USER_AGENT, agent.try_into().unwrap())]);
            assert_eq!(release_of(&request), release, "{agent}");
        }
    }
}
