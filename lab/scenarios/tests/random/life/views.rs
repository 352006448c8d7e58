//! Compares what each kind of client sees with the model.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lab_driver::{Protocol, Repository};
use lab_scenarios::GitClone;

use super::model::{File, Model};

const RULES: &str = ".gitattributes";

pub(super) fn is_denied<T>(outcome: lab_driver::Result<T>) -> bool {
    outcome.is_err_and(|error| matches!(error.status(), Some(401 | 404)))
}

/// The API has the model's refs, with exactly its files.
pub(super) async fn ensure_refs(seen: &Repository, model: &Model) -> Result<()> {
    let listed = seen.refs().await?;
    let refs = ["branches", "tags"].into_iter().filter_map(|kind| listed[kind].as_array());
    let names = BTreeSet::from_iter(refs.flatten().filter_map(|it| it["name"].as_str()));
    ensure!(names.iter().eq(model.refs.keys()), "the refs are {names:?}");
    for (name, id) in &model.refs {
        ensure!(seen.info(name).await?["sha"] == **id, "{name} is not at {id}");
        let entries = seen.tree(name).await?;
        let files = entries.iter().filter(|it| it["type"] == "file" && it["path"] != RULES);
        let paths = BTreeSet::from_iter(files.filter_map(|it| it["path"].as_str()));
        ensure!(paths.iter().eq(model.tree(name).keys()), "{name} lists {paths:?}");
        for (path, file) in model.tree(name) {
            let bytes = seen.pull(Protocol::WholeFile, name, path).await;
            let bytes = bytes.with_context(|| format!("{path} of {name}"))?;
            ensure!(bytes == file.bytes(), "{path} of {name} is wrong");
        }
    }
    Ok(())
}

/// Each commit of `open` has its large files unless they are gone, and no other commit can be read.
pub(super) async fn ensure_history(
    seen: &Repository,
    model: &Model,
    open: &BTreeSet<String>,
) -> Result<()> {
    for (id, commit) in &model.commits {
        if !open.contains(id) {
            ensure!(is_denied(seen.tree(id).await), "{id} is not hidden");
            continue;
        }
        for (path, file) in &commit.tree {
            let Some(weights) = file.weights() else { continue };
            let bytes = seen.pull(Protocol::WholeFile, id, path).await;
            if model.gone.contains(&weights) {
                ensure!(is_denied(bytes), "{path} of {id}, {weights:?}, is not gone");
            } else {
                let bytes = bytes.with_context(|| format!("{path} of {id}, {weights:?}"))?;
                ensure!(bytes == weights.bytes(), "{path} of {id} is wrong");
            }
        }
    }
    for id in &model.withheld {
        ensure!(is_denied(seen.tree(id).await), "{id} is not withheld");
    }
    Ok(())
}

/// Git-lfs offers a reader the files of the `open` commits, and no others.
pub(super) async fn ensure_offers(
    seen: &Repository,
    model: &Model,
    open: &BTreeSet<String>,
) -> Result<()> {
    let offered = &model.weights_of(open) - &model.gone;
    for weights in model.weights_of(model.commits.keys()) {
        let object = serde_json::json!({ "oid": weights.sha256(), "size": weights.bytes().len() });
        let request = serde_json::json!({ "operation": "download", "objects": [object] });
        let route = format!("{}.git/info/lfs/objects/batch", seen.web());
        let answer = seen.client().post(&route, &request).await;
        let is_offered = answer.is_ok_and(|it| it["objects"][0]["actions"].is_object());
        ensure!(is_offered == offered.contains(&weights), "{weights:?} offered: {is_offered}");
    }
    Ok(())
}

/// A clone has exactly the commits that the refs reach, and checks out the model's files.
pub(super) async fn ensure_clone(clone: &GitClone, model: &Model) -> Result<()> {
    let all = clone.run("git fsck --strict >&2; git rev-list --all | xargs").await?;
    let all = BTreeSet::from_iter(all.split(' ').map(String::from));
    ensure!(all == model.reached(), "it has the commits {all:?}");
    for id in BTreeSet::from_iter(model.refs.values()) {
        let changed = clone.run(&format!("git checkout -q {id}; git status --short")).await?;
        ensure!(changed.is_empty(), "git shows a change in {id}: {changed}");
        let mut found = BTreeMap::new();
        walk(&clone.path(""), "", &mut found)?;
        let tree = &model.commits[id].tree;
        ensure!(found.keys().eq(tree.keys()), "{id} has {:?}", found.keys());
        for (path, file) in tree {
            let kind = (matches!(file, File::Link(_)), matches!(file, File::Program(_)));
            let (found_kind, bytes) = &found[path];
            ensure!(*found_kind == kind, "{path} of {id} has the wrong mode");
            ensure!(*bytes == file.bytes(), "{path} of {id} has {} wrong bytes", bytes.len());
        }
    }
    Ok(())
}

/// Whether it is a link, whether it is a program, and its bytes.
type Found = ((bool, bool), Vec<u8>);

fn walk(folder: &Path, prefix: &str, found: &mut BTreeMap<String, Found>) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (path, facts) = (format!("{prefix}{}", entry.file_name().display()), entry.metadata()?);
        if path == ".git" || path == RULES {
            continue;
        } else if facts.is_dir() {
            walk(&entry.path(), &format!("{path}/"), found)?;
        } else if facts.is_symlink() {
            let target = fs::read_link(entry.path())?.into_os_string().into_encoded_bytes();
            found.insert(path, ((true, false), target));
        } else {
            let is_program = facts.permissions().mode() & 0o100 != 0;
            found.insert(path, ((false, is_program), fs::read(entry.path())?));
        }
    }
    Ok(())
}
