//! Makes commits and refs, by the API and by git.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use anyhow::{Context, Result};
use lab_driver::{Content, Edit, Protocol, Repository};
use lab_scenarios::GitClone;

use super::model::{Commit, File, Tree, is_tag};

pub(super) async fn commit(
    repository: &Repository,
    branch: &str,
    (before, after): (&Tree, &Tree),
    protocol: Protocol,
) -> Result<String> {
    let mut written = Vec::new();
    for (path, file) in after.iter().filter(|(path, file)| before.get(*path) != Some(file)) {
        let (bytes, mut pointer) = (file.bytes(), None);
        if file.weights().is_some() {
            let content = Content::from(&bytes[..]);
            let pointer = pointer.insert(content.pointer().await);
            repository.upload(protocol, branch, pointer, &content).await?;
        }
        written.push((path, bytes, pointer));
    }
    let deleted = before.keys().filter(|path| !after.contains_key(*path));
    let mut edits = Vec::from_iter(deleted.map(|path| Edit::Delete(path)));
    edits.extend(written.iter().map(|(path, bytes, pointer)| match pointer {
        Some(pointer) => Edit::Large(path, pointer),
        None => Edit::Inline(path, bytes),
    }));
    Ok(repository.commit(branch, &edits).await?)
}

/// `before` is the tree of the commit's first parent.
pub(super) async fn push(
    clone: &GitClone,
    branch: &str,
    (before, commit): (&Tree, &Commit),
    date: u64,
) -> Result<String> {
    let mut script = format!("git lfs install; git checkout -q {}\n", commit.parents[0]);
    for (path, _) in before.iter().filter(|(path, file)| commit.tree.get(*path) != Some(file)) {
        script += &format!("git rm -q '{path}'\n");
    }
    clone.run(&script).await?;
    script.clear();
    for (path, file) in commit.tree.iter().filter(|(path, file)| before.get(*path) != Some(file)) {
        let place = clone.path(path);
        fs::create_dir_all(place.parent().context("no folder")?)?;
        match file {
            File::Link(target) => symlink(target, &place)?,
            _ => fs::write(&place, file.bytes())?,
        }
        match file {
            File::Program(_) => fs::set_permissions(&place, PermissionsExt::from_mode(0o755))?,
            File::Large(_) => script += &format!("git lfs track --filename '{path}'\n"),
            _ => {}
        }
    }
    let parents = commit.parents.join(" -p ");
    script += &format!(
        "git add -A; export GIT_COMMITTER_DATE='@{date} +0000' GIT_AUTHOR_DATE='@{date} +0000'
        id=$(git commit-tree -p {parents} -m {branch} $(git write-tree))
        git push -qf origin $id:refs/heads/{branch}; echo $id"
    );
    clone.run(&script).await
}

/// Makes a branch or an annotated tag, or without a commit deletes it.
pub(super) async fn push_ref(clone: &GitClone, name: &str, commit: Option<&str>) -> Result<()> {
    let script = match commit {
        Some(id) if is_tag(name) => {
            format!("git tag -am Tag {name} {id}; git push -q origin {name}")
        }
        Some(id) => format!("git push -q origin {id}:refs/heads/{name}"),
        None => format!("git push -q origin :{name}"),
    };
    clone.run(&script).await.map(drop)
}

/// The same by the API.
pub(super) async fn set_ref(
    repository: &Repository,
    name: &str,
    commit: Option<&str>,
) -> Result<()> {
    match (commit, is_tag(name)) {
        (Some(id), true) => repository.create_tag(name, id).await?,
        (Some(id), false) => repository.create_branch(name, id).await?,
        (None, true) => repository.delete_tag(name).await?,
        (None, false) => repository.delete_branch(name).await?,
    }
    Ok(())
}
