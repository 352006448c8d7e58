//! Changes to repositories, refs and trees. `parentCommit` is the only precondition on offer.

use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::oneshot;

use crate::estate::{
    Change, Edit, File, Heading, MAIN, Name, NewCommit, RefKind, Repository, Tree, below, now,
};
use crate::refusal::{Refusal, Reply, json_reply};
use crate::routes::{Call, parse};
use crate::upload::MAX_INLINE_BYTES;

#[derive(Deserialize)]
pub(crate) struct Target {
    name: String,
    organization: Option<String>,
    r#type: Option<String>,
    private: Option<bool>,
}

impl Target {
    fn name(&self, call: &Call) -> Result<Name, Refusal> {
        let caller = call.caller.name()?;
        let owner = self.organization.as_deref().unwrap_or(caller);
        let allowed = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        if [owner, &self.name].iter().any(|part| part.is_empty() || !part.chars().all(allowed)) {
            return Err(Refusal::invalid("A name holds only letters, digits, '-', '_' and '.'"));
        }
        let dataset = match self.r#type.as_deref() {
            None | Some("model") => false,
            Some("dataset") => true,
            Some(other) => return Err(Refusal::invalid(format!("No such type: {other}"))),
        };
        Ok(Name { dataset, id: format!("{owner}/{}", self.name) })
    }
}

pub(crate) async fn create(call: Call, target: Target) -> Reply {
    let name = target.name(&call)?;
    call.caller.require_acting_for(name.owner())?;
    let (url, private) = (name.url(&call.origin), target.private.unwrap_or(false));
    let exists = Refusal::new(StatusCode::CONFLICT, "The repository exists").detail("url", &url);
    let initial = Some(NewCommit::initial(call.caller.name()?));
    let initial = initial.filter(|_| !call.hub.options.born_empty);
    call.hub
        .change(move |estate| match estate.find(&name) {
            Some(_) => Err(exists),
            None => Ok(Change::Create { name, private, initial }),
        })
        .await?;
    json_reply(json!({ "url": url }))
}

pub(crate) async fn delete(call: Call, target: Target) -> Reply {
    let name = target.name(&call)?;
    change(&call, name, |repository| Ok(Change::Delete { repository: repository.number })).await
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct NewBranch {
    starting_point: Option<String>,
}

pub(crate) async fn branch(call: Call, name: Name, branch: &str, request: NewBranch) -> Reply {
    let revision = request.starting_point.unwrap_or(MAIN.into());
    point(call, name, RefKind::Branch, branch.into(), revision).await
}

#[derive(Deserialize)]
pub(crate) struct NewTag {
    tag: String,
}

pub(crate) async fn tag(call: Call, name: Name, revision: &str, request: NewTag) -> Reply {
    point(call, name, RefKind::Tag, request.tag, revision.into()).await
}

async fn point(call: Call, within: Name, kind: RefKind, name: String, revision: String) -> Reply {
    change(&call, within, move |repository| {
        let target = Some(repository.revision(&revision)?.id.clone());
        if repository.target(kind, &name).is_some() {
            return Err(Refusal::new(StatusCode::CONFLICT, format!("{name} already exists")));
        }
        Ok(Change::Point { repository: repository.number, kind, name, target })
    })
    .await
}

/// Deletes a branch or a tag. Its commits stay readable by id.
pub(crate) async fn unname(call: Call, within: Name, kind: RefKind, name: &str) -> Reply {
    let name = name.to_owned();
    change(&call, within, move |repository| {
        repository.target(kind, &name).ok_or_else(|| Refusal::no_revision(&name))?;
        if (kind, name.as_str()) == (RefKind::Branch, MAIN) {
            return Err(Refusal::new(StatusCode::FORBIDDEN, "The main branch cannot be deleted"));
        }
        Ok(Change::Point { repository: repository.number, kind, name, target: None })
    })
    .await
}

#[derive(Deserialize)]
#[serde(tag = "key", content = "value", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Line {
    Header { summary: String, description: Option<String>, parent_commit: Option<String> },
    File { path: String, content: String },
    LfsFile { path: String, oid: String, size: Option<u64> },
    DeletedFile { path: String },
    DeletedFolder { path: String },
}

pub(crate) async fn commit(call: Call, name: Name, branch: &str, body: &[u8]) -> Reply {
    let lines = body.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    let mut lines = lines.map(parse).collect::<Result<Vec<Line>, _>>()?.into_iter();
    let Some(Line::Header { summary, description, parent_commit }) = lines.next() else {
        return Err(Refusal::invalid("A commit starts with its header"));
    };
    let (url, branch) = (name.url(&call.origin), branch.to_owned());
    let author = call.caller.name().unwrap_or_default().to_owned();
    let (made, id) = oneshot::channel();
    change(&call, name, move |repository| {
        let head = repository.target(RefKind::Branch, &branch);
        if head.is_none() && branch != MAIN {
            return Err(Refusal::no_revision(&branch));
        }
        if parent_commit.is_some_and(|parent| head.is_none_or(|head| !head.id.starts_with(&parent)))
        {
            return Err(Refusal::new(StatusCode::PRECONDITION_FAILED, "The branch has moved"));
        }
        let edits =
            edits(repository, head.map(|head| head.tree.clone()).unwrap_or_default(), lines)?;
        let (parent, message) = (head.map(|head| head.id.clone()), description.unwrap_or_default());
        let heading = Heading { parent, title: summary, message, author, date: now() };
        let commit = NewCommit::new(heading, edits);
        made.send(commit.id.clone()).ok();
        Ok(Change::Commit { repository: repository.number, branch, commit })
    })
    .await?;
    let id = id.await.expect("the commit was made");
    json_reply(json!({ "commitOid": id, "commitUrl": format!("{url}/commit/{id}") }))
}

/// Checks each line against the tree as the lines before it left it.
fn edits(
    repository: &Repository,
    mut tree: Tree,
    lines: impl Iterator<Item = Line>,
) -> Result<Vec<Edit>, Refusal> {
    let mut edits = Vec::new();
    for line in lines {
        for (path, file) in line.edits(repository, &tree)? {
            if path.split('/').any(|part| matches!(part, "" | "." | "..")) {
                return Err(Refusal::invalid(format!("Invalid path: {path}")));
            }
            match &file {
                Some(file) => tree.insert_mut(path.clone(), file.clone()),
                None if tree.remove_mut(&path) => {}
                None => return Err(Refusal::no_entry(&path)),
            }
            edits.push((path, file));
        }
    }
    Ok(edits)
}

impl Line {
    fn edits(self, repository: &Repository, tree: &Tree) -> Result<Vec<Edit>, Refusal> {
        match self {
            Self::Header { .. } => Err(Refusal::invalid("A commit has one header")),
            Self::File { path, content } => {
                let bytes = BASE64_STANDARD.decode(content).map_err(Refusal::invalid)?;
                if bytes.len() as u64 > MAX_INLINE_BYTES {
                    return Err(Refusal::invalid(format!("{path} is too large to go inline")));
                }
                Ok(vec![(path, Some(File::inline(&bytes)))])
            }
            Self::LfsFile { path, oid, size } => {
                let held = repository.objects.get(&oid).map(|holding| holding.object.size);
                let size = held.filter(|held| size.is_none_or(|size| size == *held));
                let size =
                    size.ok_or_else(|| Refusal::invalid(format!("{oid} was not uploaded")))?;
                Ok(vec![(path, Some(File::Large { sha256: oid.into(), size }))])
            }
            Self::DeletedFile { path } => Ok(vec![(path, None)]),
            Self::DeletedFolder { path } => {
                let directory = format!("{}/", path.trim_end_matches('/'));
                let edits: Vec<_> =
                    below(tree, &directory).map(|(path, _)| (path.clone(), None)).collect();
                if edits.is_empty() { Err(Refusal::no_entry(&path)) } else { Ok(edits) }
            }
        }
    }
}

/// Changes a repository that the caller may write.
async fn change(
    call: &Call,
    name: Name,
    decide: impl FnOnce(&Repository) -> Result<Change, Refusal> + Send + 'static,
) -> Reply {
    let caller = call.caller.clone();
    call.hub.change(move |estate| decide(caller.writable(estate, &name)?)).await?;
    json_reply(json!({}))
}
