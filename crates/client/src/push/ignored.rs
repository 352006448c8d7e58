//! Keeps out of a push the files that its user probably did not mean to publish.

use std::collections::{HashMap, HashSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use gix_ignore::glob::Pattern;
use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::wildmatch::Mode;

use super::selection::{LocalFile, Selection, below, is_left_out};
use crate::repository::check_path;
use crate::{Client, Entry, Error, Push, Repository, Result};

/// This holds secrets. A `.gitignore` can bring it back with `!.env`.
const ALWAYS_IGNORED: &str = ".env";

/// Something in the folder that a push leaves out.
#[derive(Clone)]
pub(super) struct Ignored {
    pub(super) source: PathBuf,
    /// The path that it would have had in the repository.
    pub(super) path: String,
}

/// Splits the files of a folder into those to push and those that a `.gitignore` names. As in git,
/// no rule applies to a path that the branch has, which could otherwise never be brought up to date.
pub(super) async fn split(
    client: &Client,
    repository: &Repository,
    push: &Push,
    Selection { files, unfit, dangling }: Selection,
) -> Result<(Vec<LocalFile>, Vec<Ignored>)> {
    let mut passed_over = Vec::new();
    for (link, problem) in dangling {
        // If the branch has a folder there, the link leads to a disk that is away.
        if tracked(client, repository, push, vec![&link.path]).await?.iter().any(|it| !it.is_file())
        {
            return Err(problem);
        }
        passed_over.push(link);
    }
    if push.no_ignore || !push.source.is_dir() {
        return Ok((files, passed_over));
    }
    let top = push.source.canonicalize().map_err(Error::file(&push.source))?;
    let (mut rules, mut named) = (Rules::below(&top), Vec::new());
    for LocalFile { source, path, .. } in &files {
        // A link must not publish an ignored file under another name.
        let real = source.canonicalize().map_err(Error::file(source))?;
        let below = below(push, source);
        if rules.ignore(below)? || rules.ignore(real.strip_prefix(&top).unwrap_or(below))? {
            named.push(path.as_str());
        }
    }
    named.extend(unfit.iter().map(|(it, _)| it.path.as_str()));
    let mut ignored: HashSet<String> = named.iter().map(|&path| path.to_owned()).collect();
    for entry in tracked(client, repository, push, named).await? {
        ignored.remove(&entry.path);
    }
    let (left_out, files): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| ignored.contains(&file.path));
    if files.is_empty() {
        return Err(Error::AllIgnored(push.source.clone()));
    }
    let left_out = left_out.into_iter().map(|it| Ok(Ignored { source: it.source, path: it.path }));
    let unfit = unfit.into_iter().map(|(it, problem)| match ignored.contains(&it.path) {
        true => Ok(it),
        false => Err(problem),
    });
    Ok((
        files,
        left_out.chain(unfit).chain(passed_over.into_iter().map(Ok)).collect::<Result<_>>()?,
    ))
}

/// What the branch has at these paths.
async fn tracked(
    client: &Client,
    repository: &Repository,
    push: &Push,
    mut paths: Vec<&str>,
) -> Result<Vec<Entry>> {
    paths.retain(|path| check_path(path).is_ok());
    if paths.is_empty() {
        return Ok(Vec::new());
    }
    let paths = &paths;
    let look_up = |head: String| async move { client.entries(repository, &head, paths).await };
    client.at_newest(|| client.head(repository, &push.branch), look_up).await
}

/// The `.gitignore` files in and below a folder, each read when it is first needed.
pub(super) struct Rules<'a> {
    top: &'a Path,
    by_folder: HashMap<PathBuf, Vec<Pattern>>,
}

impl<'a> Rules<'a> {
    pub(super) fn below(top: &'a Path) -> Self {
        Self { top, by_folder: HashMap::new() }
    }

    /// As in git, the nearest rule decides, but none brings back what is in an ignored folder.
    pub(super) fn ignore(&mut self, file: &Path) -> Result<bool> {
        let mut path = PathBuf::new();
        for name in file {
            if !self.by_folder.contains_key(&path) {
                let source = self.top.join(&path).join(".gitignore");
                let rules = read_rules(&source).map_err(Error::file(&source))?;
                self.by_folder.insert(path.clone(), rules);
            }
            path.push(name);
            let is_folder = path != file || self.top.join(file).is_dir();
            let nearest = path.ancestors().skip(1).find_map(|folder| {
                let below = path.strip_prefix(folder).expect("it is below").as_os_str().as_bytes();
                let (name_at, mode) =
                    (below.len().checked_sub(name.len()), Mode::NO_MATCH_SLASH_LITERAL);
                let matches = |rule: &&Pattern| {
                    rule.matches_repo_relative_path(
                        below.into(),
                        name_at.filter(|at| *at > 0),
                        Some(is_folder),
                        Case::Sensitive,
                        mode,
                    )
                };
                self.by_folder[folder].iter().rev().find(matches).map(|rule| !rule.is_negative())
            });
            if is_left_out(name) || nearest.unwrap_or(name == ALWAYS_IGNORED) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn read_rules(file: &Path) -> io::Result<Vec<Pattern>> {
    let bytes = if file.is_file() { fs::read(file)? } else { Vec::new() };
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    // PowerShell's `>>` appends UTF-16 to any file, and such a rule would match nothing.
    if is_malformed || text.contains('\0') {
        return Err(io::Error::other("it is not UTF-8; save it as that, or pass --no-ignore"));
    }
    Ok(gix_ignore::parse(text.as_bytes(), false).map(|(pattern, ..)| pattern).collect())
}

/// Fails if a link has led the push to a file outside its folder.
pub(super) fn check_links(push: &Push, files: &[LocalFile]) -> Result<()> {
    if push.follow_links {
        return Ok(());
    }
    let top = push.source.canonicalize().map_err(Error::file(&push.source))?;
    for LocalFile { source, .. } in files {
        if !source.canonicalize().map_err(Error::file(source))?.starts_with(&top) {
            return Err(Error::OutsideFolder(source.clone()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const NAMES: [&str; 6] = ["a", "b", "{a,b}", "{{c}}", "a b", "[a]"];
    const PIECES: [&str; 14] =
        ["a", "b", "{a,b}", "{{c}}", "*", "**/", "?", "/", "/", "[ab]", "\\[a]", " ", "!", "a b"];

    #[test]
    fn random_rules_ignore_what_git_ignores() {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let git = |words: &[&str]| {
            let mut git = Command::new("git");
            git.args(["-c", "core.excludesFile=/dev/null"]).args(words).current_dir(&folder);
            String::from_utf8(git.output().unwrap().stdout).unwrap()
        };
        git(&["init", "--quiet"]);
        let mut files = Vec::new();
        for (top, name) in NAMES.iter().flat_map(|top| NAMES.map(|name| (top, name))) {
            fs::create_dir_all(folder.path().join(top)).unwrap();
            files.push(format!("{top}/{name}"));
            fs::write(folder.path().join(top).join(name), "").unwrap();
        }
        for _ in 0..300 {
            let mut text = || {
                let mut rule = |_| {
                    let count = random.random_range(1..4);
                    String::from_iter((0..count).map(|_| *PIECES.choose(&mut random).unwrap()))
                        + "\n"
                };
                String::from_iter((0..3).map(&mut rule))
            };
            let texts = [(".gitignore", text()), ("a/.gitignore", text())];
            texts
                .iter()
                .for_each(|(path, text)| fs::write(folder.path().join(path), text).unwrap());
            let kept = git(&["ls-files", "--others", "--exclude-standard", "-z"]);
            let mut rules = Rules::below(folder.path());
            for file in &files {
                let is_kept = kept.split('\0').any(|it| it == file);
                assert_eq!(rules.ignore(file.as_ref()).unwrap(), !is_kept, "{file} by {texts:?}");
            }
        }
    }
}
