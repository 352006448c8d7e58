//! Listings. Each page is read from the estate as it stands, so pages are not a snapshot.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::http::header;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::estate::{Commit, File, Name, Repository, Tree, below, blob_id, pointer};
use crate::refusal::{Refusal, Reply, json_reply};
use crate::routes::{Call, parse};

pub(crate) fn whoami(call: &Call) -> Reply {
    let organisations = call.caller.organisations().iter().map(|name| json!({ "name": name }));
    let name = call.caller.name()?;
    let mut answer = json!({ "name": name, "orgs": Vec::from_iter(organisations) });
    if call.hub.options.readers.iter().any(|reader| reader == name) {
        answer["auth"] = json!({ "accessToken": { "role": "read" } });
    }
    json_reply(answer)
}

pub(crate) fn members(call: &Call, organisation: &str) -> Reply {
    let names = call.hub.users.members(organisation);
    let rest = names.range::<str, _>(after_cursor(call));
    page(call, "cursor", rest.map(|name| (name.clone(), json!({ "user": name }))))
}

pub(crate) fn repositories(call: &Call, dataset: bool) -> Reply {
    let estate = call.hub.estate.read();
    let after = number(call, "cursor")?.unwrap_or(0) as u64;
    let listed = estate.repositories.range(after.saturating_add(1)..).filter(|(_, repository)| {
        repository.name.dataset == dataset
            && call.caller.sees(repository)
            && call.parameter("author").is_none_or(|author| author == repository.name.owner())
    });
    let offset = number(call, "offset")?.filter(|_| call.hub.options.offset_pages).unwrap_or(0);
    let wanted = page_size(call)?.saturating_add(offset).saturating_add(1);
    let items = listed.take(wanted).map(|(number, repository)| {
        Ok((number.to_string(), summary(call, repository, repository.history.head()?.as_deref())))
    });
    let items = items.collect::<Result<Vec<_>, Refusal>>()?.into_iter();
    if call.hub.options.offset_pages {
        let items = items.zip(1u64..).map(|((_, item), offset)| (offset.to_string(), item));
        return page(call, "offset", items.skip(offset));
    }
    page(call, "cursor", items)
}

pub(crate) fn repository(call: &Call, name: &Name, revision: Option<&str>) -> Reply {
    let estate = call.hub.estate.read();
    let repository = call.caller.readable(&estate, name)?;
    let commit = match revision {
        Some(revision) => Some(repository.history.revision(revision, call.quirks())?),
        None => repository.history.head()?,
    };
    if call.quirks().expand && !call.expanded.is_empty() {
        let mut answer = summary(call, repository, commit.as_deref());
        let is_wanted =
            |field: &String| ["_id", "id"].contains(&&**field) || call.expanded.contains(field);
        answer.as_object_mut().expect("a summary is an object").retain(|field, _| is_wanted(field));
        if !call.expanded.iter().any(|field| field == "siblings") {
            return json_reply(answer);
        }
    }
    let siblings = commit.iter().flat_map(|commit| &commit.tree).map(|(path, file)| {
        if !call.flag("blobs") {
            return json!({ "rfilename": path });
        }
        let entry = file_entry(path, file);
        let mut sibling =
            json!({ "rfilename": path, "blobId": entry["oid"], "size": entry["size"] });
        if let File::Large { sha256, size, .. } = file {
            let pointer_size = &entry["lfs"]["pointerSize"];
            sibling["lfs"] = json!({ "sha256": sha256, "size": size, "pointerSize": pointer_size });
        }
        sibling
    });
    let mut answer = summary(call, repository, commit.as_deref());
    answer["siblings"] = siblings.take(call.quirks().most_siblings.unwrap_or(usize::MAX)).collect();
    json_reply(answer)
}

pub(crate) fn refs(call: &Call, name: &Name) -> Reply {
    let estate = call.hub.estate.read();
    let repository = call.caller.readable(&estate, name)?;
    let refs = repository.history.refs(call.quirks())?;
    let list = |folder: &str| -> Value {
        let listed = refs.iter().filter_map(|(full_name, target)| {
            let name = full_name.strip_prefix(folder)?;
            Some(json!({ "name": name, "ref": full_name, "targetCommit": target }))
        });
        listed.collect()
    };
    // The real Hub lists pull requests only to those who ask for them.
    let pull_requests = if call.flag("include_prs") { list("refs/pr/") } else { json!([]) };
    json_reply(json!({
        "branches": list("refs/heads/"),
        "tags": list("refs/tags/"),
        "converts": list("refs/convert/"),
        "pullRequests": pull_requests,
    }))
}

/// Paged by offset, so a commit made between two pages repeats an item.
pub(crate) fn commits(call: &Call, name: &Name, revision: &str) -> Reply {
    let estate = call.hub.estate.read();
    let repository = call.caller.readable(&estate, name)?;
    let head = repository.history.revision(revision, call.quirks())?;
    let offset = number(call, "offset")?.unwrap_or(0);
    let log = repository.history.log(head, offset, page_size(call)?.saturating_add(1))?;
    let items = log.zip(offset.saturating_add(1)..).map(|(commit, next_offset)| {
        let Commit { id, heading, .. } = &*commit;
        let item = json!({
            "id": id,
            "title": heading.title,
            "message": heading.message,
            "date": date(heading.date),
            "authors": [{ "user": heading.author }],
        });
        (next_offset.to_string(), item)
    });
    page(call, "offset", items)
}

pub(crate) fn tree(call: &Call, name: &Name, revision: &str, directory: &str) -> Reply {
    let commit = commit_at(call, name, revision)?;
    let tree = &commit.tree;
    let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
    // Directories exist only as the prefixes of files.
    let mut entries = BTreeMap::new();
    for (path, file) in below(tree, &prefix) {
        let slashes = path[prefix.len()..].match_indices('/');
        let parents = slashes.map(|(index, _)| (&path[..prefix.len() + index], None));
        let depth = if call.flag("recursive") { usize::MAX } else { 1 };
        entries.extend(parents.chain([(path.as_str(), Some(file))]).take(depth));
    }
    if entries.is_empty() && !directory.is_empty() {
        return Err(Refusal::no_entry(directory));
    }
    let items = entries.range::<str, _>(after_cursor(call)).map(|(&path, file)| {
        let entry =
            file.map_or_else(|| directory_entry(&commit, path), |file| file_entry(path, file));
        (path.to_owned(), entry)
    });
    page(call, "cursor", items)
}

pub(crate) fn paths(call: &Call, name: &Name, revision: &str, body: &[u8]) -> Reply {
    #[derive(Deserialize)]
    struct Wanted {
        paths: Vec<String>,
    }
    let paths = if body.starts_with(b"{") {
        parse::<Wanted>(body)?.paths
    } else {
        let fields = form_urlencoded::parse(body).into_owned();
        fields.filter_map(|(field, value)| (field == "paths").then_some(value)).collect()
    };
    let commit = commit_at(call, name, revision)?;
    let tree = &commit.tree;
    let entries = paths.iter().filter_map(|path| match tree.get(path) {
        Some(file) => Some(file_entry(path, file)),
        None => below(tree, &format!("{path}/")).next().map(|_| directory_entry(&commit, path)),
    });
    json_reply(entries.collect())
}

pub(crate) fn large_files(call: &Call, name: &Name) -> Reply {
    let estate = call.hub.estate.read();
    let repository = call.caller.readable(&estate, name)?;
    let paths_in_git = first_paths_in_git(repository)?;
    let items = repository.objects.range::<str, _>(after_cursor(call)).map(|(sha256, holding)| {
        let item = json!({
            "fileOid": sha256,
            "oid": blob_id(pointer(sha256, holding.object.size).as_bytes()),
            "size": holding.object.size,
            "filename": paths_in_git.get(sha256).unwrap_or(&holding.filename),
            "pushedAt": date(holding.pushed_at),
        });
        (sha256.clone(), item)
    });
    page(call, "cursor", items)
}

/// The first path that each large file has in a git repository, by its SHA-256.
fn first_paths_in_git(repository: &Repository) -> Result<HashMap<String, String>, Refusal> {
    let mut paths = HashMap::new();
    let Some(bare) = repository.history.git() else { return Ok(paths) };
    for id in bare.log(&["--all", "--topo-order", "--reverse"])? {
        for (path, file) in bare.find(&id)?.iter().flat_map(|commit| &commit.tree) {
            if let File::Large { sha256, .. } = file {
                paths.entry(sha256.to_string()).or_insert_with(|| path.clone());
            }
        }
    }
    Ok(paths)
}

pub(crate) fn tree_at(call: &Call, name: &Name, revision: &str) -> Result<Tree, Refusal> {
    Ok(commit_at(call, name, revision)?.tree.clone())
}

fn commit_at(call: &Call, name: &Name, revision: &str) -> Result<Arc<Commit>, Refusal> {
    let estate = call.hub.estate.read();
    let history = &call.caller.readable(&estate, name)?.history;
    history.revision(revision, call.quirks())
}

fn page_size(call: &Call) -> Result<usize, Refusal> {
    Ok(number(call, "limit")?.unwrap_or(usize::MAX).min(call.hub.options.page_size).max(1))
}

/// Answers with the first items. Each comes with the value of `parameter` that resumes after it.
fn page(call: &Call, parameter: &str, items: impl Iterator<Item = (String, Value)>) -> Reply {
    let limit = page_size(call)?;
    let mut items = items.peekable();
    let (mut positions, values): (Vec<_>, Vec<_>) = items.by_ref().take(limit).unzip();
    let mut response = json_reply(values.into())?;
    if let Some(position) = positions.pop().filter(|_| items.peek().is_some()) {
        let mut query = call.query.clone();
        query.insert(parameter.into(), position);
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
        let link = format!("<{}{}?{query}>; rel=\"next\"", call.origin, call.path);
        response.headers_mut().insert(header::LINK, link.try_into().map_err(Refusal::invalid)?);
    }
    Ok(response)
}

fn after_cursor(call: &Call) -> (Bound<&str>, Bound<&str>) {
    (call.parameter("cursor").map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}

fn number(call: &Call, parameter: &str) -> Result<Option<usize>, Refusal> {
    call.parameter(parameter).map(str::parse).transpose().map_err(Refusal::invalid)
}

fn summary(call: &Call, repository: &Repository, commit: Option<&Commit>) -> Value {
    let is_gated = call.hub.options.gated.contains(&repository.name.id);
    json!({
        "_id": format!("{:08x}{:016x}", repository.created_at, repository.number),
        "id": repository.name.id,
        "author": repository.name.owner(),
        "private": repository.private,
        "gated": if is_gated { json!("manual") } else { json!(false) },
        "sha": commit.map(|commit| &commit.id),
        "createdAt": date(repository.created_at),
        "lastModified": date(commit.map_or(repository.created_at, |commit| commit.heading.date)),
    })
}

fn file_entry(path: &str, file: &File) -> Value {
    match file {
        File::Inline { size, blob_id, .. } => {
            json!({ "type": "file", "path": path, "size": size, "oid": blob_id })
        }
        File::Large { sha256, size, .. } => {
            let pointer = file.git_bytes();
            let lfs = json!({ "oid": sha256, "size": size, "pointerSize": pointer.len() });
            let oid = blob_id(&pointer);
            json!({ "type": "file", "path": path, "size": size, "oid": oid, "lfs": lfs })
        }
    }
}

/// Outside git a folder's id says nothing of what it holds, and a client must not take it to.
fn directory_entry(commit: &Commit, path: &str) -> Value {
    let id = commit.folders.get(path).cloned().unwrap_or_else(|| blob_id(path.as_bytes()));
    json!({ "type": "directory", "path": path, "size": 0, "oid": id })
}

fn date(seconds: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}
