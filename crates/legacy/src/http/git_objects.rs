//! Fetches git's objects, of which the API says nothing.

use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::CONTENT_TYPE;
use tessera_catalog::{CommitId, GitKind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_git::wire::{PackReply, Protocol};
use tessera_git::{Fetch, Pack};

use super::{HttpHub, transport};
use crate::{Body, Credential, Error, Result};

/// The most that a pack may take in memory, and so may any of its objects.
const MOST_BYTES: usize = 64 << 20;

/// What a fetch of some of git's objects gives.
pub enum Fetched {
    /// These files.
    Files(Vec<Sha256>),
    /// Nothing: the hub lacks one of them, or has no git.
    Nothing,
    /// More than can be looked at, or something that cannot be read.
    Unknown,
}

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn files_in_pack(
        &self,
        repository: &RepositoryName,
        wanted: &[CommitId],
        had: &[CommitId],
    ) -> Result<Fetched> {
        let ids = |ids: &[CommitId]| ids.iter().map(|id| (*id).into()).collect();
        let fetch = Fetch { wants: ids(wanted), haves: ids(had), ..Fetch::default() };
        let Some(mut body) = self.pack_in(Protocol::Two, repository, &fetch).await? else {
            return Ok(Fetched::Nothing);
        };
        let mut pack = Vec::new();
        while let Some(piece) = body.try_next().await? {
            pack.extend_from_slice(&piece);
            if pack.len() > MOST_BYTES {
                return Ok(Fetched::Unknown);
            }
        }
        Ok(tessera_runtime::compute(move || {
            let mut files = Vec::new();
            let note = |kind, bytes: &[u8]| {
                files.extend((kind == GitKind::Blob).then(|| Sha256::of(bytes)));
            };
            Pack::read(pack.into(), MOST_BYTES, note)
                .map_or(Fetched::Unknown, |_| Fetched::Files(files))
        })
        .await)
    }

    /// A proxy may drop the header that asks for the newer protocol.
    pub(super) async fn pack(&self, of: &RepositoryName, fetch: &Fetch) -> Result<Option<Body>> {
        transport::repeat(self.deadlines, || async {
            match self.pack_in(Protocol::Two, of, fetch).await {
                Ok(Some(pack)) => Ok(Some(pack)),
                newer => match self.pack_in(Protocol::Zero, of, fetch).await? {
                    None => newer,
                    pack => Ok(pack),
                },
            }
        })
        .await
    }

    /// `None` if the hub's reply ends before any pack begins.
    async fn pack_in(
        &self,
        protocol: Protocol,
        repository: &RepositoryName,
        fetch: &Fetch,
    ) -> Result<Option<Body>> {
        let request = (self.clients.reads.post(self.web(repository, ".git", &["git-upload-pack"])))
            .header(CONTENT_TYPE, "application/x-git-upload-pack-request")
            .body(fetch.request(protocol));
        let request = match protocol {
            Protocol::Zero => request,
            Protocol::Two => request.header("git-protocol", "version=2"),
        };
        let silence = self.deadlines.write;
        let reply =
            transport::exchange(self.sign(&Credential::Operator, request)?, silence).await?;
        if matches!(reply.status().as_u16(), 400..=405 | 501) {
            return Ok(None);
        }
        let mut reply = match transport::accept(reply, silence).await {
            // Git exits with an error for an object that it lacks, and some hubs make a 500 of that.
            Err(Error::Unknown { reason }) if reason.contains("not our ref") => return Ok(None),
            reply => transport::succeeded(reply?)?,
        };
        let mut lines = PackReply::default();
        let first = loop {
            match transport::piece(&mut reply, silence).await?.map(|piece| lines.read(&piece)) {
                Some(Ok(bytes)) if bytes.is_empty() => {}
                Some(Ok(bytes)) => break bytes,
                Some(Err(error)) if lines.has_begun() => return Err(Error::unknown(error)),
                Some(Err(_)) | None => return Ok(None),
            }
        };
        let rest = stream::try_unfold((reply, lines), move |(mut reply, mut lines)| async move {
            if lines.has_ended() {
                return Ok(None);
            }
            let piece = transport::piece(&mut reply, silence).await?;
            let piece = piece.ok_or_else(|| Error::unknown("git's pack is incomplete"))?;
            Ok(Some((lines.read(&piece).map_err(Error::unknown)?, (reply, lines))))
        });
        Ok(Some(stream::iter([Ok(first)]).chain(rest).boxed()))
    }
}
