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
use crate::git::{Bare, Blob, Draft};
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
    let by_default = call.hub.options.private_by_default.iter().any(|it| it == name.owner());
    let (url, private) = (name.url(&call.origin), target.private.unwrap_or(by_default));
    let exists = Refusal::new(StatusCode::CONFLICT, "The repository exists").detail("url", &url);
    let initial = Some(NewCommit::initial(call.caller.name()?));
    let initial = initial.filter(|_| !call.hub.options.born_empty);
    let in_git = call.hub.options.git;
    call.hub
        .change(move |estate| match estate.find(&name) {
            Some(_) => Err(exists),
            None if in_git => {
                let bare = estate.next_git_repository();
                bare.initialise()?;
                initial.map(|initial| commit_in_git(&bare, MAIN, initial)).transpose()?;
                Ok(Change::CreateInGit { name, private, date: now() })
            }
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
pub(crate) struct Move {
    from_repo: String,
    to_repo: String,
    r#type: Option<String>,
}

pub(crate) async fn rename(call: Call, request: Move) -> Reply {
    let dataset = request.r#type.as_deref() == Some("dataset");
    let [from, to] = [request.from_repo, request.to_repo].map(|id| Name { dataset, id });
    call.caller.require_acting_for(to.owner())?;
    let caller = call.caller.clone();
    call.hub
        .change(move |estate| match estate.find(&to) {
            Some(_) => Err(Refusal::new(StatusCode::CONFLICT, "The repository exists")),
            None => Ok(Change::Rename { repository: caller.writable(estate, &from)?.number, to }),
        })
        .await?;
    json_reply(json!({}))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct NewBranch {
    starting_point: Option<String>,
}

pub(crate) async fn branch(call: Call, name: Name, branch: &str, request: NewBranch) -> Reply {
    point(call, name, RefKind::Branch, branch.into(), request.starting_point).await
}

#[derive(Deserialize)]
pub(crate) struct NewTag {
    tag: String,
}

pub(crate) async fn tag(call: Call, name: Name, revision: &str, request: NewTag) -> Reply {
    point(call, name, RefKind::Tag, request.tag, Some(revision.into())).await
}

/// Makes a branch or a tag at a revision, which is the default branch if none is given.
async fn point(
    call: Call,
    within: Name,
    kind: RefKind,
    name: String,
    revision: Option<String>,
) -> Reply {
    let quirks = *call.quirks();
    change(&call, within, move |Repository { history, number, .. }| {
        let revision = revision.map_or_else(|| history.default_branch(), Ok)?;
        let target = history.revision(&revision, &quirks)?.id.clone();
        if history.target(kind, &name)?.is_some() {
            return Err(Refusal::new(StatusCode::CONFLICT, format!("{name} already exists")));
        }
        let Some(bare) = history.git() else {
            return Ok(Change::Point { repository: *number, kind, name, target: Some(target) });
        };
        bare.advance(&kind.full_name(&name), None, &target).map_err(Refusal::invalid)?;
        Ok(Change::MadeInGit)
    })
    .await
}

/// Deletes a branch or a tag. Its commits stay readable by id.
pub(crate) async fn unname(call: Call, within: Name, kind: RefKind, name: &str) -> Reply {
    let name = name.to_owned();
    change(&call, within, move |Repository { history, number, .. }| {
        history.target(kind, &name)?.ok_or_else(|| Refusal::no_revision(&name))?;
        if kind == RefKind::Branch && name == history.default_branch()? {
            return Err(Refusal::new(StatusCode::FORBIDDEN, "The main branch cannot be deleted"));
        }
        let Some(bare) = history.git() else {
            return Ok(Change::Point { repository: *number, kind, name, target: None });
        };
        bare.delete_ref(&kind.full_name(&name))?;
        Ok(Change::MadeInGit)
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
        let head = repository.history.target(RefKind::Branch, &branch)?;
        let head = head.as_deref();
        if head.is_none() && branch != repository.history.default_branch()? {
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
        if let Some(bare) = repository.history.git() {
            made.send(commit_in_git(bare, &branch, commit)?).ok();
            return Ok(Change::MadeInGit);
        }
        made.send(commit.id.clone()).ok();
        Ok(Change::Commit { repository: repository.number, branch, commit })
    })
    .await?;
    let id = id.await.expect("the commit was made");
    json_reply(json!({ "commitOid": id, "commitUrl": format!("{url}/commit/{id}") }))
}

/// Has git make the commit, and returns the id that git gave it.
fn commit_in_git(bare: &Bare, branch: &str, commit: NewCommit) -> Result<String, Refusal> {
    let NewCommit { heading: Heading { parent, title, message, author, date }, edits, .. } = commit;
    let edits = edits.into_iter();
    let edits = edits.map(|(path, file)| (path, file.map(|file| Blob::File(file.git_bytes()))));
    let id = bare.commit(&Draft {
        parents: parent.iter().cloned().collect(),
        author,
        date,
        message: format!("{title}\n\n{message}"),
        edits: edits.collect(),
    })?;
    // A push does not wait for the hub's other writers, so it may have moved the branch.
    bare.advance(&RefKind::Branch.full_name(branch), parent.as_deref(), &id)
        .map_err(|error| Refusal::new(StatusCode::CONFLICT, error))?;
    Ok(id)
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
    for (path, _) in edits.iter().filter(|(path, _)| tree.contains_key(path)) {
        let mut folders = path.match_indices('/').map(|(end, _)| &path[..end]);
        let is_folder = below(&tree, &format!("{path}/")).next().is_some();
        // Git would put the one in the other's place, and so does a hub that is real git.
        if repository.history.git().is_none()
            && (is_folder || folders.any(|folder| tree.contains_key(folder)))
        {
            return Err(Refusal::invalid(format!("{path} clashes with a file or a folder")));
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
                Ok(vec![(path, Some(File::Large { sha256: oid.into(), size, pointer: None }))])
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
