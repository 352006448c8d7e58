//! Asks git's own transport what the API does not say: which branch is the default, which refs there are
//! besides those that it lists, and a commit's own parents. Not every hub has that transport.

use std::time::Duration;

use reqwest::header::CONTENT_TYPE;
use reqwest::{Response, StatusCode, Url};
use tessera_accounts::Access;
use tessera_catalog::{CommitId, RefName, RepositoryName};
use tessera_git::wire::lines_in;

use super::{HttpHub, transport};
use crate::{Absent, Credential, Error, Result};

/// Git says this after its first ref. The others may be very many, and are not read.
const START_BYTES: usize = 8 << 10;
/// About three million refs.
const MOST_BYTES: usize = 256 << 20;
const HEAD_IS: &str = "symref=HEAD:refs/heads/";

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn head_in_git(&self, repository: &RepositoryName) -> Result<Option<String>> {
        let start = self.advertisement(repository, "git-upload-pack", START_BYTES).await?;
        match start.and_then(|start| head_in(&String::from_utf8_lossy(&start))) {
            None => self.head_as_a_file(repository).await,
            named => Ok(named),
        }
    }

    /// Git's dumb protocol serves `HEAD` as a file, and needs no git on the server.
    async fn head_as_a_file(&self, repository: &RepositoryName) -> Result<Option<String>> {
        let (url, silence) = (self.web(repository, ".git", &["HEAD"]), self.deadlines.silence);
        let file = transport::repeat(self.deadlines, || async {
            let request = self.clients.content.get(url.clone());
            start_of(
                self.send(&Credential::Operator, request, silence).await?,
                START_BYTES,
                silence,
            )
            .await
        });
        match file.await {
            Err(Error::Refused(_) | Error::OperatorRejected) => Ok(None),
            file => Ok(String::from_utf8_lossy(&file?)
                .strip_prefix("ref: refs/heads/")
                .and_then(|rest| rest.strip_suffix('\n'))
                .map(str::to_owned)),
        }
    }

    pub(super) async fn advertised_refs(
        &self,
        repository: &RepositoryName,
        access: Access,
    ) -> Result<Option<Vec<(RefName, CommitId)>>> {
        let service = match access {
            Access::Read => "git-upload-pack",
            Access::Write => "git-receive-pack",
        };
        let text = self.advertisement(repository, service, MOST_BYTES).await?;
        // A hub without git may answer any path with a page.
        let text = text.filter(|it| it.get(4..).is_some_and(|it| it.starts_with(b"# service=")));
        let cut = || Error::unknown("git's list of refs is incomplete");
        text.map(|text| refs_in(&text).ok_or_else(cut)).transpose()
    }

    /// Where a fetch of a commit and its parents would end. Git says so before it sends any object, and
    /// obeys no replacement there.
    pub(super) async fn shallow_ends(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
    ) -> Result<Option<Vec<CommitId>>> {
        let (url, silence) =
            (self.web(repository, ".git", &["git-upload-pack"]), self.deadlines.silence);
        let answer = transport::repeat(self.deadlines, || async {
            let request = (self.clients.content.post(url.clone()))
                .header(CONTENT_TYPE, "application/x-git-upload-pack-request")
                .body(format!("003awant {commit} shallow\n000ddeepen 2\n0000"));
            let reply = self.send(&Credential::Operator, request, silence).await?;
            start_of(reply, MOST_BYTES, silence).await
        });
        match answer.await {
            Err(Error::Refused(_) | Error::OperatorRejected) => Ok(None),
            answer => Ok(shallow_in(&answer?).map(|mut ends| {
                ends.retain(|end| *end != commit);
                ends
            })),
        }
    }

    pub(super) async fn has_git_route(&self, repository: &RepositoryName) -> Result<bool> {
        transport::repeat(self.deadlines, || self.try_git_route(repository)).await
    }

    async fn try_git_route(&self, repository: &RepositoryName) -> Result<bool> {
        let request = self.clients.content.get(self.git_url(repository, "git-upload-pack"));
        let request = self.sign(&Credential::Operator, request)?;
        let reply = transport::exchange(request, self.deadlines.silence).await?;
        // A proxy says this of a hub that is down, and that is no word on git.
        if matches!(reply.status().as_u16(), 408 | 429 | 500 | 502..) {
            return Err(Error::unknown(format!("git's route answers {}", reply.status())));
        }
        let kind = transport::header(&reply, CONTENT_TYPE.as_str());
        Ok(matches!(reply.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
            || kind.is_some_and(|it| it.starts_with("application/x-git-")))
    }

    /// Whether the hub says in so many words that this is not implemented.
    async fn lacks_git(&self, repository: &RepositoryName, service: &str) -> Result<bool> {
        let request = self.clients.content.get(self.git_url(repository, service));
        let request = self.sign(&Credential::Operator, request)?;
        let reply = transport::exchange(request, self.deadlines.silence).await?;
        Ok(reply.status() == StatusCode::NOT_IMPLEMENTED)
    }

    fn git_url(&self, repository: &RepositoryName, service: &str) -> Url {
        let mut url = self.web(repository, ".git", &["info", "refs"]);
        url.set_query(Some(&format!("service={service}")));
        url
    }

    /// What git is told first, or at least its first `bytes`.
    async fn advertisement(
        &self,
        repository: &RepositoryName,
        service: &str,
        bytes: usize,
    ) -> Result<Option<Vec<u8>>> {
        let url = self.git_url(repository, service);
        let silence = self.deadlines.silence;
        let start = transport::repeat(self.deadlines, || async {
            let request = self.clients.content.get(url.clone());
            let reply = match self.send(&Credential::Operator, request, silence).await {
                // Such a hub has no ref that git has pushed. Its default branch stays in doubt.
                Err(Error::Unknown { .. })
                    if bytes == MOST_BYTES && self.lacks_git(repository, service).await? =>
                {
                    return Ok(Vec::new());
                }
                reply => reply?,
            };
            start_of(reply, bytes, silence).await
        });
        match start.await {
            Ok(start) => Ok(Some(start)),
            // The hub may say this of any route that it lacks. If it means it, so will another route.
            Err(error) if error.absent() == Some(Absent::Repository) => {
                self.describe(repository).await.map(|_| None)
            }
            Err(Error::Refused(_) | Error::OperatorRejected) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

/// A reply's body, or at least its first `bytes`.
async fn start_of(mut reply: Response, bytes: usize, silence: Duration) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    while start.len() < bytes
        && let Some(piece) = transport::piece(&mut reply, silence).await?
    {
        start.extend_from_slice(&piece);
    }
    Ok(start)
}

fn head_in(advertisement: &str) -> Option<String> {
    let capabilities = advertisement.split_once('\0')?.1.split_once('\n')?.0;
    capabilities.split(' ').find_map(|word| word.strip_prefix(HEAD_IS)).map(str::to_owned)
}

/// An advertisement has a heading and a list.
fn refs_in(advertisement: &[u8]) -> Option<Vec<(RefName, CommitId)>> {
    (lines_in(advertisement, 2)?.iter())
        .filter_map(|line| line.split_once(' '))
        .filter(|(_, name)| name.starts_with("refs/") && !name.ends_with("^{}"))
        .map(|(id, name)| Some((RefName::in_git(name), id.parse().ok()?)))
        .collect()
}

fn shallow_in(answer: &[u8]) -> Option<Vec<CommitId>> {
    lines_in(answer, 1)?.iter().map(|line| line.strip_prefix("shallow ")?.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_advertisement_gives_refs() {
        let id = CommitId::random();
        let line = |rest: &str| format!("{:04x}{id} {rest}\n", rest.len() + 46);
        let lines = ["HEAD\0thin-pack", "refs/exps/a", "refs/tags/v1", "refs/tags/v1^{}"].map(line);
        let text = format!("001e# service=git-upload-pack\n0000{}0000", lines.concat());
        let refs =
            vec![(RefName::Other("refs/exps/a".into()), id), (RefName::Tag("v1".into()), id)];
        assert_eq!(refs_in(text.as_bytes()), Some(refs));
        assert!((0..text.len()).all(|cut| refs_in(&text.as_bytes()[..cut]).is_none()));
    }
}
