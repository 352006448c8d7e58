//! One of each request that the hub takes, and its answer in a form that can be compared.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Debug;

use futures::stream;
use tessera_catalog::{CommitId, Error as CatalogError, RefName, RepositoryName};
use tessera_chunking::TreeHasher;
use tessera_hub::upstream::Absent;
use tessera_hub::{
    Access, Announced, CommitHeader, Error, Filter, Object, Operation, Result, UploadTicket,
};
use tessera_hub_takeover::Error as TakeoverError;
use tessera_runtime::ErrorKind;
use tessera_store::Error as StoreError;

use super::scene::Scene;
use crate::collection::chunked::state;
use crate::content::{Content, by_hash};
use crate::node::Node;
use crate::promises::exact;

/// Where the commits of a large file put `kept` once more.
pub(super) const SECOND_PATH: &str = "again";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    Given(String),
    /// The repository does not exist. A download may also say so of its file.
    Gone,
    Refused(String),
    /// A 5xx, after which a write may or may not have happened.
    Unknown(String),
    /// The 503 for a write that reached the legacy hub too late for the switch.
    Crossed,
}

macro_rules! requests {
    ($($name:ident),+ $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(super) enum Request { $($name),+ }

        impl Request {
            pub(super) const ALL: &[Self] = &[$(Self::$name),+];
        }
    };
}

requests! {
    Info, Tree, PathsInfo, Refs, History, LfsFiles, List, Resolve, ResolvePinned, OfferDownloads,
    Download, DownloadOld, DownloadChunks, Preupload, Upload, UploadPurged, UploadKept,
    UploadChunks, Verify, CommitInline, CommitLarge, CommitCopy, CreateRef, DeleteRef, Purge,
    CopyInto, CopyOutOf, Duplicate, SetPrivate, Delete, Create,
}

impl Request {
    pub(super) async fn send(self, scene: &Scene, node: &Node) -> Answer {
        let is_download = matches!(self, Self::Download | Self::DownloadOld | Self::DownloadChunks);
        match self.ask(scene, node).await {
            Ok(answer) => Answer::Given(answer),
            Err(
                Error::RightsEnded
                | Error::Store(StoreError::Retired)
                | Error::Catalog(
                    CatalogError::RepositoryNotFound(_) | CatalogError::Store(StoreError::Retired),
                ),
            ) => Answer::Gone,
            Err(Error::Legacy(error)) if error.absent() == Some(Absent::Repository) => Answer::Gone,
            Err(Error::Takeover { kind: ErrorKind::Retry | ErrorKind::OutcomeUnknown, error })
                if matches!(error.downcast_ref(), Some(TakeoverError::CrossedTheSwitch)) =>
            {
                Answer::Crossed
            }
            Err(error) => match error.kind() {
                ErrorKind::NotFound if is_download => Answer::Gone,
                ErrorKind::Retry
                | ErrorKind::OutcomeUnknown
                | ErrorKind::Corrupt
                | ErrorKind::Internal => Answer::Unknown(error.to_string()),
                // The two hubs word their refusals differently.
                kind => Answer::Refused(format!("{kind:?}")),
            },
        }
    }

    async fn ask(self, scene: &Scene, node: &Node) -> Result<String> {
        let (Node { hub, caller, .. }, Scene { name, other, kept, old, purged, new, .. }) =
            (node, scene);
        let (top, paths) = (("main", ""), ["kept", "purged"].map(String::from));
        let large = |size| Operation::Lfs(SECOND_PATH.into(), kept.sha256, size);
        Ok(match self {
            Self::Info => show(hub.info(caller, name, "main", true).await?.files, |it| it),
            Self::Tree => {
                show(hub.tree(caller, name, top, true, None, 9).await?.items, |it| it.path)
            }
            Self::PathsInfo => {
                show(hub.paths_info(caller, name, "main", &paths).await?, |it| it.path)
            }
            Self::Refs => show(hub.refs(caller, name).await?, |it| it.0),
            Self::History => {
                show(hub.history(caller, name, "main", None, 9).await?.items, |it| it.title)
            }
            Self::LfsFiles => {
                show(hub.lfs_files(caller, name, None, 9).await?.items, |it| it.sha256)
            }
            Self::List => {
                let filter = Filter {
                    kind: name.kind(),
                    owner: None,
                    search: vec!["model".into()],
                    gated: None,
                };
                let listed = hub.list_repositories(caller, &filter, None, 9).await?.items;
                let heads: Vec<_> = listed.iter().map(|summary| summary.commit).collect();
                // While a name passes to its next incarnation, it stands for none.
                if heads.is_empty() {
                    return Err(Error::RightsEnded);
                }
                show(heads, |head| head.map(|head| head == scene.head))
            }
            Self::Resolve => hub.resolve(caller, name, "main", "kept").await?.file.etag(),
            Self::ResolvePinned => {
                hub.resolve(caller, name, &scene.head.to_string(), "old").await?.file.etag()
            }
            Self::OfferDownloads => {
                let files = [kept.sha256, old.sha256, purged.sha256].map(by_hash);
                show(hub.offer_downloads(caller, name, &files).await?, |offer| offer.is_some())
            }
            Self::Download => done(download(node, name, "kept", kept).await?),
            Self::DownloadOld => done(download(node, name, "old", old).await?),
            Self::DownloadChunks => {
                let pass = hub.issue_pass(caller, (name, "main"), Access::Read).await?.pass;
                let ticket = hub.locate(&hub.pass(&pass)?, &kept.sha256.into()).await?;
                done(exact::download(node, &hub.sign_content(&ticket), kept).await?)
            }
            Self::Preupload => {
                let files = [Announced { path: "kept".into(), size: 1, sample: vec![0] }];
                show(hub.preupload(caller, name, "main", &files).await?, |it| it.current.is_some())
            }
            Self::Upload => done(upload(node, name, new).await?),
            Self::UploadPurged => done(upload(node, name, purged).await?),
            Self::UploadKept => done(upload(node, name, kept).await?),
            Self::UploadChunks => done(upload_chunks(node, name, [purged, new, kept]).await?),
            Self::Verify => {
                let repository = hub.open(caller, name, Access::Write).await?.id;
                let (token, object) = (caller.token_id(), object_of(kept));
                done(
                    hub.verify(&UploadTicket {
                        repository,
                        token,
                        object,
                        legacy_token: Default::default(),
                        part_bytes: None,
                    })
                    .await?,
                )
            }
            Self::CommitInline => {
                done(commit(node, name, Operation::Inline("note".into(), "text".into())).await?)
            }
            Self::CommitLarge => done(commit(node, name, large(Some(kept.size()))).await?),
            Self::CommitCopy => done(commit(node, name, large(None)).await?),
            Self::CreateRef => {
                let (branch, start) = (RefName::Branch("side".into()), scene.head.to_string());
                done(hub.create_ref(caller, name, &branch, &start).await?)
            }
            Self::DeleteRef => done(hub.delete_ref(caller, name, &scene.tag).await?),
            Self::Purge => done(hub.purge(caller, name, &[kept.sha256]).await?),
            Self::CopyInto => {
                show(hub.copy_objects(caller, other, name, &[new.sha256]).await?, |it| it)
            }
            Self::CopyOutOf => {
                show(hub.copy_objects(caller, name, other, &[kept.sha256]).await?, |it| it)
            }
            Self::Duplicate => {
                let to = RepositoryName::new(name.kind(), "ada", "duplicate")?;
                done(hub.duplicate(caller, name, &to, None).await?)
            }
            Self::SetPrivate => done(hub.set_private(caller, name, true).await?),
            Self::Delete => done(hub.delete_repository(caller, name).await?),
            Self::Create => done(hub.create_repository(caller, name, Some(false)).await?),
        })
    }
}

fn show<T, U: Debug>(items: Vec<T>, part: impl FnMut(T) -> U) -> String {
    format!("{:?}", items.into_iter().map(part).collect::<Vec<_>>())
}

fn done<T>(_: T) -> String {
    "done".into()
}

fn object_of(content: &Content) -> Object {
    Object { sha256: content.sha256, size: content.size() }
}

async fn download(node: &Node, name: &RepositoryName, path: &str, file: &Content) -> Result<()> {
    let ticket = node.hub.resolve(&node.caller, name, "main", path).await?.ticket;
    exact::download(node, &ticket, file).await
}

pub(crate) async fn upload(node: &Node, name: &RepositoryName, content: &Content) -> Result<()> {
    let Node { hub, caller, .. } = node;
    node.note(format_args!("uploads {content}"));
    let offer = hub.offer_uploads(caller, name, &[object_of(content)]).await?.remove(0)?;
    let Some(ticket) = offer else { return Ok(()) };
    let body = stream::iter([Ok::<_, Infallible>(content.bytes.clone())]);
    hub.receive(&hub.upload_ticket(&ticket)?, body).await
}

async fn upload_chunks(node: &Node, name: &RepositoryName, files: [&Content; 3]) -> Result<()> {
    let Node { hub, caller, .. } = node;
    let pass = hub.pass(&hub.issue_pass(caller, (name, "main"), Access::Write).await?.pass)?;
    let chunks: BTreeMap<_, _> = files.iter().flat_map(|file| file.chunks.clone()).collect();
    let lengths = chunks.iter().map(|(chunk, plain)| (*chunk, plain.len() as u64));
    let pack = lengths.collect::<TreeHasher>().pack_hash();
    let body = stream::iter([Ok::<_, Infallible>(chunks.values().cloned().collect())]);
    hub.receive_pack(&pass, pack, body).await?;
    let places = (0..).zip(chunks.keys()).map(|(number, chunk)| (*chunk, (pack, number))).collect();
    hub.accept_files(&pass, &files.map(|file| state(file, &places))).await
}

pub(crate) async fn commit(
    Node { hub, caller, .. }: &Node,
    name: &RepositoryName,
    operation: Operation,
) -> Result<CommitId> {
    let (Operation::Inline(title, _)
    | Operation::Lfs(title, ..)
    | Operation::DeleteFile(title)
    | Operation::DeleteFolder(title)) = operation.clone();
    let header = CommitHeader { title, ..CommitHeader::default() };
    let mut draft = hub.begin_commit(caller, name, "main", header).await?;
    hub.add_to_commit(&mut draft, operation).await?;
    hub.finish_commit(draft).await
}
