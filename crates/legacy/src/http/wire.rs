//! The hub's JSON. Whatever a promise rests on is required; dates and prose may be missing.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tessera_accounts::Access;
use tessera_catalog::{BlobId, Kind, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_runtime::Timestamp;

use super::marks::{escaped, without_mark};
use crate::{self as model, Change, Error, Listed, NewCommit, Result, Role};

#[derive(Deserialize)]
pub(super) struct Whoami {
    name: String,
    #[serde(default)]
    id: Value,
    #[serde(default)]
    orgs: Vec<Membership>,
    #[serde(default)]
    auth: Value,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Membership {
    name: String,
    #[serde(default)]
    id: Value,
    role_in_org: Option<String>,
}

impl From<Whoami> for model::Identity {
    /// A role that we do not know is taken to be limited, and never to be a writer's. So is a token whose
    /// end we cannot read.
    fn from(Whoami { name, id, orgs, auth }: Whoami) -> Self {
        let role = |role: String| match &*role {
            "read" => Role::Everywhere(Access::Read),
            "write" | "admin" => Role::Everywhere(Access::Write),
            _ => Role::Limited,
        };
        let token = &auth["accessToken"];
        let ends = [&auth["expiresAt"], &token["expiresAt"]].map(end_of_token);
        let accounts = orgs.iter().map(|it| (&it.name, &it.id)).chain([(&name, &id)]);
        let ids = accounts.filter_map(|(name, id)| match id {
            Value::String(id) if !id.is_empty() => Some((name.clone(), id.clone())),
            Value::Number(id) => Some((name.clone(), id.to_string())),
            _ => None,
        });
        Self {
            ids: ids.collect(),
            user: name,
            organisations: orgs.into_iter().map(|it| (it.name, it.role_in_org.map(role))).collect(),
            reads_only: token["role"] == "read",
            expires: ends.into_iter().flatten().flatten().min(),
            is_limited: !token["fineGrained"].is_null()
                || ends.contains(&None)
                || !matches!(token["role"].as_str(), None | Some("read" | "write" | "admin")),
        }
    }
}

/// When a token ends, if ever. `None` if that cannot be read.
fn end_of_token(said: &Value) -> Option<Option<Timestamp>> {
    /// In seconds this is after the year 5000, and in milliseconds it is in 1973.
    const FIRST_IN_MILLISECONDS: f64 = 1e11;
    let of_number = |it: f64| if it < FIRST_IN_MILLISECONDS { it * 1000.0 } else { it } as i64;
    let milliseconds = match said {
        Value::Null | Value::Bool(false) => 0,
        Value::Number(number) => of_number(number.as_f64()?),
        Value::String(text) if text.is_empty() => 0,
        Value::String(text) => match text.parse() {
            Ok(number) => of_number(number),
            // A date without a zone is in UTC.
            Err(_) => [text.clone(), format!("{text}Z")]
                .iter()
                .find_map(|it| chrono::DateTime::parse_from_rfc3339(it).ok())?
                .timestamp_millis(),
        },
        _ => return None,
    };
    // Go writes "never" as the year 1, and others as zero or less.
    let since_epoch = u64::try_from(milliseconds).ok().filter(|it| *it > 0);
    Some(since_epoch.map(|it| Timestamp(0) + std::time::Duration::from_millis(it)))
}

/// The hub's description of a repository. Its `siblings` are only counted: the hub cuts that list short, and
/// does not say so.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Repository {
    #[serde(rename = "_id")]
    incarnation: String,
    id: String,
    private: bool,
    /// `false`, or how readers are approved: `"auto"` or `"manual"`.
    #[serde(default)]
    gated: Value,
    sha: Option<String>,
    created_at: Option<String>,
    last_modified: Option<String>,
    siblings: Option<Vec<IgnoredAny>>,
}

impl Repository {
    pub(super) fn path_count(&self) -> usize {
        self.siblings.as_ref().map_or(0, Vec::len)
    }

    /// Whether an answer to `expand` has the optional fields that a switch depends on. One with
    /// `siblings` is the plain answer of a hub that ignores the parameter.
    pub(super) fn is_complete(&self) -> bool {
        self.siblings.is_some() || !self.gated.is_null() && self.sha.is_some()
    }

    fn is_in_sha256_format(&self) -> bool {
        self.sha.as_ref().is_some_and(|id| id.parse::<Sha256>().is_ok())
    }

    pub(super) fn listed(self, kind: Kind) -> Result<Listed> {
        let Ok(name) = RepositoryName::within(kind, &self.id) else {
            return Ok(Listed::Misnamed(format!("{}/{}", kind.plural(), self.id)));
        };
        if self.is_in_sha256_format() {
            return Ok(Listed::Misnamed(name.to_string()));
        }
        Ok(Listed::Repository(model::Repository {
            name,
            id: self.incarnation,
            private: self.private,
            gated: !matches!(self.gated, Value::Null | Value::Bool(false)),
            commit: self.sha.as_deref().filter(|sha| !sha.is_empty()).map(parse).transpose()?,
            created: date(self.created_at),
            modified: date(self.last_modified),
        }))
    }

    /// A hub that ignores case would otherwise make one repository look like many.
    pub(super) fn named(self, asked: &RepositoryName) -> Result<model::Repository> {
        match self.listed(asked.kind())? {
            Listed::Repository(repository) if repository.name == *asked => Ok(repository),
            Listed::Misnamed(name) if name == asked.to_string() => Err(Error::sha256_format()),
            _ => Err(Error::not_found(model::Absent::Repository, format!("{asked} not found"))),
        }
    }
}

#[derive(Deserialize)]
pub(super) struct Siblings {
    siblings: Option<Vec<Sibling>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Sibling {
    rfilename: String,
    blob_id: Option<String>,
}

impl From<Siblings> for Vec<(String, Option<BlobId>)> {
    fn from(Siblings { siblings }: Siblings) -> Self {
        let siblings = siblings.into_iter().flatten();
        siblings.map(|it| (it.rfilename, it.blob_id.and_then(|id| id.parse().ok()))).collect()
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Lfs {
    sha256: Option<Sha256>,
    oid: Option<Sha256>,
    size: u64,
    pointer_size: Option<u64>,
}

fn file(blob: &str, size: u64, lfs: Option<Lfs>) -> Result<model::File> {
    let blob = parse(blob)?;
    let Some(lfs) = lfs else {
        return Ok(model::File { blob, size, sha256: None, pointer_bytes: None });
    };
    let sha256 =
        lfs.sha256.or(lfs.oid).ok_or_else(|| Error::unknown("a large file has no hash"))?;
    Ok(model::File { blob, size: lfs.size, sha256: Some(sha256), pointer_bytes: lfs.pointer_size })
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub(super) enum Entry {
    File { path: String, oid: String, size: u64, lfs: Option<Lfs> },
    Directory { path: String, oid: Option<String> },
}

impl TryFrom<Entry> for model::Entry {
    type Error = Error;

    fn try_from(entry: Entry) -> Result<Self> {
        Ok(match entry {
            Entry::File { path, oid, size, lfs } => {
                Self { path, file: Some(file(&oid, size, lfs)?), folder_id: None }
            }
            Entry::Directory { path, oid } => {
                Self { path, file: None, folder_id: oid.and_then(|oid| oid.parse().ok()) }
            }
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Refs {
    branches: Vec<Ref>,
    tags: Vec<Ref>,
    pull_requests: Option<Vec<Value>>,
    converts: Option<Vec<Value>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Ref {
    name: String,
    target_commit: String,
}

impl Refs {
    pub(super) fn sorted(self) -> Result<Vec<(RefName, tessera_catalog::CommitId)>> {
        let branches =
            self.branches.into_iter().map(|it| (RefName::Branch(it.name), it.target_commit));
        let tags = self.tags.into_iter().map(|it| (RefName::Tag(it.name), it.target_commit));
        // One that cannot be understood is left out here. `OtherRefs` names it to the operator.
        let others = self.pull_requests.iter().chain(&self.converts).flatten().filter_map(|it| {
            let target = it["targetCommit"].as_str()?.parse::<tessera_catalog::CommitId>().ok()?;
            Some((RefName::other(it["ref"].as_str()?)?, target.to_string()))
        });
        let refs = branches
            .chain(tags)
            .chain(others)
            .map(|(name, target)| Ok((name, commit_id(&target)?)));
        let mut refs: Vec<_> = refs.collect::<Result<_>>()?;
        refs.sort_unstable();
        Ok(refs)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct OtherRefs {
    pull_requests: Option<Vec<Value>>,
    converts: Option<Vec<Value>>,
}

impl From<OtherRefs> for model::OtherRefs {
    fn from(OtherRefs { pull_requests, converts }: OtherRefs) -> Self {
        let name = |it: &Value| it["ref"].as_str().map_or_else(|| it.to_string(), str::to_owned);
        let names = |refs: Option<Vec<Value>>| refs.iter().flatten().map(name).collect();
        Self { pull_requests: names(pull_requests), converts: names(converts) }
    }
}

#[derive(Deserialize)]
pub(super) struct Member {
    pub(super) user: String,
}

#[derive(Deserialize)]
pub(super) struct Space {
    pub(super) id: String,
}

#[derive(Deserialize)]
pub(super) struct Commit {
    id: String,
    title: Option<String>,
    message: Option<String>,
    date: Option<String>,
    #[serde(default)]
    authors: Vec<Author>,
}

#[derive(Deserialize)]
struct Author {
    user: Option<String>,
}

impl TryFrom<Commit> for model::Commit {
    type Error = Error;

    fn try_from(commit: Commit) -> Result<Self> {
        let message = without_mark(commit.message.as_deref().unwrap_or_default());
        Ok(Self {
            id: commit_id(&commit.id)?,
            title: commit.title.unwrap_or_default(),
            message: message.to_owned(),
            date: date(commit.date),
            authors: commit.authors.into_iter().filter_map(|author| author.user).collect(),
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct LfsFile {
    file_oid: Sha256,
    size: u64,
    filename: Option<String>,
    r#ref: Option<String>,
    pushed_at: Option<String>,
}

impl From<LfsFile> for model::StoredObject {
    fn from(file: LfsFile) -> Self {
        Self {
            object: model::Object { sha256: file.file_oid, size: file.size },
            path: file.filename.unwrap_or_default(),
            reference: file.r#ref,
            pushed: date(file.pushed_at),
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Committed {
    pub(super) commit_oid: String,
}

/// A commit as the hub takes it: one JSON object a line.
pub(super) fn commit_lines(commit: &NewCommit) -> String {
    let description = escaped(&commit.message);
    let mut header = json!({ "summary": commit.title, "description": description });
    if let Some(parent) = &commit.parent {
        header["parentCommit"] = parent.as_str().into();
    }
    let changes = commit.changes.iter().map(|change| match change {
        Change::Large { path, sha256, size } => {
            let mut file = json!({ "path": path, "algo": "sha256", "oid": sha256 });
            if let Some(size) = *size {
                file["size"] = size.into();
            }
            ("lfsFile", file)
        }
        Change::Inline { path, content } => {
            let content = BASE64_STANDARD.encode(content);
            ("file", json!({ "path": path, "encoding": "base64", "content": content }))
        }
        Change::DeleteFile { path } => ("deletedFile", json!({ "path": path })),
        Change::DeleteFolder { path } => ("deletedFolder", json!({ "path": path })),
    });
    let line = |(key, value): (&str, Value)| format!("{}\n", json!({ "key": key, "value": value }));
    std::iter::once(("header", header)).chain(changes).map(line).collect()
}

pub(super) fn parse<T: std::str::FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| Error::unknown(format!("{text:?} is not a valid id or size")))
}

/// Not for the answer to a write, since a refusal says that nothing has changed.
pub(super) fn commit_id(text: &str) -> Result<tessera_catalog::CommitId> {
    if text.parse::<Sha256>().is_ok() { Err(Error::sha256_format()) } else { parse(text) }
}

fn date(text: Option<String>) -> Timestamp {
    let time = text.and_then(|text| humantime::parse_rfc3339_weak(&text).ok());
    let since_epoch = time.and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    // Zero says that the hub gave none, and git lets anyone date a commit so.
    since_epoch.map_or(Timestamp(0), |it| (Timestamp(0) + it).max(Timestamp(1)))
}
