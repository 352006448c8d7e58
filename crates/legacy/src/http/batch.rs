//! The Git LFS batch call, which hands out the URLs of large files.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use futures::future::join_all;
use reqwest::Method;
use reqwest::header::{ACCEPT, CONTENT_TYPE, RANGE};
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;

use super::link::Link;
use super::{HttpHub, download, transport};
use crate::{Absent, Credential, Error, LegacyHub, Object, Refusal, Result, all_pages};

pub(super) const LFS_JSON: &str = "application/vnd.git-lfs+json";
/// What git-lfs itself sends at most, and so what any hub accepts.
const OBJECTS_PER_CALL: usize = 100;

#[derive(Deserialize)]
struct Reply {
    objects: Vec<Answer>,
}

#[derive(Deserialize)]
struct Answer {
    oid: Sha256,
    #[serde(default)]
    size: u64,
    actions: Option<Actions>,
    error: Option<Complaint>,
}

#[derive(Clone, Deserialize)]
struct Complaint {
    code: u16,
    #[serde(default)]
    message: String,
}

#[derive(Clone, Default, Deserialize)]
pub(super) struct Actions {
    /// The object's size, as the answer gave it.
    #[serde(skip)]
    size: u64,
    download: Option<Action>,
    pub(super) upload: Option<Action>,
    pub(super) verify: Option<Action>,
}

#[derive(Clone, Deserialize)]
pub(super) struct Action {
    pub(super) href: String,
    #[serde(default)]
    pub(super) header: BTreeMap<String, Value>,
}

impl Action {
    pub(super) fn text(&self, name: &str) -> Option<String> {
        let value = self.header.get(name)?;
        Some(value.as_str().map_or_else(|| value.to_string(), str::to_owned))
    }
}

impl From<Complaint> for Error {
    fn from(Complaint { code, message }: Complaint) -> Self {
        match code {
            404 | 410 => Self::not_found(Absent::Object, "the legacy hub does not have it"),
            429 | 500.. => Self::unknown(message),
            status => Self::Refused(Refusal { status, absent: None, message }),
        }
    }
}

#[tessera_runtime::boxed]
impl HttpHub {
    /// One result for each object, in order. The call changes nothing, so it may be repeated.
    pub(super) async fn batch(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        operation: &str,
        objects: &[Object],
    ) -> Result<Vec<Result<Actions>>> {
        let list =
            objects.iter().map(|object| json!({ "oid": object.sha256, "size": object.size }));
        let transfers =
            if operation == "upload" { &["basic", "multipart"][..] } else { &["basic"] };
        let body = json!({
            "operation": operation,
            "transfers": transfers,
            "objects": list.collect::<Vec<_>>(),
            "hash_algo": "sha256",
        });
        let url = self.web(repository, ".git", &["info", "lfs", "objects", "batch"]);
        let reply: Reply = transport::repeat(self.deadlines, || async {
            let request = (self.clients.reads.post(url.clone()))
                .header(ACCEPT, LFS_JSON)
                .header(CONTENT_TYPE, LFS_JSON)
                .body(body.to_string());
            let reply = self.send(credential, request, self.deadlines.silence).await?;
            transport::json(transport::succeeded(reply)?, self.deadlines.silence).await
        })
        .await?;
        let result_for = |object: &Object| {
            let answer = (reply.objects.iter().find(|answer| answer.oid == object.sha256))
                .ok_or_else(|| Error::unknown("it left an object out of a batch"))?;
            match answer.error.clone() {
                Some(complaint) => Err(complaint.into()),
                None => {
                    Ok(Actions { size: answer.size, ..answer.actions.clone().unwrap_or_default() })
                }
            }
        };
        Ok(objects.iter().map(result_for).collect())
    }

    pub(super) async fn batch_one(
        &self,
        repository: &RepositoryName,
        operation: &str,
        object: Object,
    ) -> Result<Actions> {
        self.batch(&Credential::Operator, repository, operation, &[object]).await?.remove(0)
    }

    pub(super) async fn download_link(
        &self,
        repository: &RepositoryName,
        object: Object,
    ) -> Result<Link> {
        self.link_of(self.batch_one(repository, "download", object).await?)
    }

    fn link_of(&self, actions: Actions) -> Result<Link> {
        let download = actions.download.ok_or_else(|| Error::unknown("it gave no download URL"))?;
        Ok(self.link(&download, download.href.parse().map_err(Error::unknown)?))
    }

    /// Asks for download URLs, and keeps them: a download often follows. Returns the size that the
    /// hub states for each object that it has given a URL for.
    pub(super) async fn find_urls(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        objects: &[Object],
    ) -> Result<Vec<Option<u64>>> {
        let mut held = Vec::with_capacity(objects.len());
        for objects in objects.chunks(OBJECTS_PER_CALL) {
            let results = self.batch(credential, repository, "download", objects).await?;
            for (object, result) in objects.iter().zip(results) {
                held.push(match result.and_then(|it| Ok((it.size, self.link_of(it)?))) {
                    Ok((size, link)) => {
                        // Headers may hold a user's token, which must serve nobody else's download.
                        let is_ours = matches!(credential, Credential::Operator);
                        let link = if is_ours { link } else { link.url.into() };
                        self.urls.insert((repository.clone(), object.sha256), link);
                        Some(size)
                    }
                    Err(Error::Refused(_)) => None,
                    Err(error) => return Err(error),
                });
            }
        }
        Ok(held)
    }

    /// A batch must state sizes, so this states zero. A hub may answer with the true one, or echo
    /// ours, in which case one byte is fetched, or refuse, in which case its objects are listed.
    pub(super) async fn find_sizes(
        &self,
        repository: &RepositoryName,
        files: &[Sha256],
    ) -> Result<Vec<Option<u64>>> {
        let mut sizes = BTreeMap::new();
        for files in files.chunks(OBJECTS_PER_CALL) {
            let objects: Vec<_> = files.iter().map(|&sha256| Object { sha256, size: 0 }).collect();
            let results =
                match self.batch(&Credential::Operator, repository, "download", &objects).await {
                    Err(error @ Error::Refused(_)) if error.absent().is_none() => Vec::new(),
                    results => results?,
                };
            let offered = files
                .iter()
                .copied()
                .zip(results)
                .filter_map(|(sha256, actions)| Some((sha256, actions.ok()?)));
            let sized = join_all(offered.map(|(sha256, actions)| async move {
                let (stated, link) = (actions.size, self.link_of(actions).ok()?);
                self.urls.insert((repository.clone(), sha256), link.clone());
                Some((sha256, if stated > 0 { stated } else { self.probe_size(link).await? }))
            }));
            sizes.extend(sized.await.into_iter().flatten());
        }
        let mut unknown: BTreeSet<_> = files.iter().filter(|it| !sizes.contains_key(it)).collect();
        let mut listing = all_pages(|cursor| self.objects(repository, cursor));
        while !unknown.is_empty()
            && let Some(stored) = listing.try_next().await?
        {
            if unknown.remove(&stored.object.sha256) {
                sizes.insert(stored.object.sha256, stored.object.size);
            }
        }
        Ok(files.iter().map(|sha256| sizes.get(sha256).copied()).collect())
    }

    async fn probe_size(&self, link: Link) -> Option<u64> {
        let request = link.request(&self.clients.content, Method::GET).header(RANGE, "bytes=0-0");
        let reply = transport::send(request, self.deadlines.silence).await.ok()?;
        download::file_size(&reply)
    }
}
