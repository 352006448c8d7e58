//! Which local files a push covers, and which of them go inline.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use serde_json::json;
use tessera_runtime::compute;
use walkdir::WalkDir;

use super::ignored::{Ignored, Rules};
use crate::hub::PATHS_PER_REQUEST;
use crate::pull::PARTIAL_SUFFIX;
use crate::repository::check_path;
use crate::stamp::Stamp;
use crate::{Client, Error, Push, Repository, Result};

/// The hub tells text from binary by this much of a file.
const SAMPLE_BYTES: u64 = 512;

#[derive(Clone, Debug)]
pub(super) struct LocalFile {
    pub(super) source: PathBuf,
    /// Its path in the repository.
    pub(super) path: String,
    pub(super) size: u64,
    /// The id of what the hub said it holds, undamaged, at this path.
    pub(super) held: Option<String>,
    /// Whether the hub can tell what the branch has only on the word of a replica, which may lag.
    pub(super) may_be_stale: bool,
    stamp: Stamp,
    sample: Vec<u8>,
}

impl LocalFile {
    fn open(source: &Path, path: String) -> std::io::Result<Self> {
        let (file, mut sample) = (File::open(source)?, Vec::new());
        let metadata = file.metadata()?;
        file.take(SAMPLE_BYTES).read_to_end(&mut sample)?;
        let (size, stamp) = (metadata.len(), Stamp::of(&metadata));
        Ok(Self {
            source: source.to_owned(),
            path,
            size,
            held: None,
            may_be_stale: false,
            stamp,
            sample,
        })
    }

    /// Call this after reading the file: a trainer may still have been writing it.
    pub(super) fn check_unchanged(&self) -> Result<()> {
        let is_same = Stamp::at(&self.source) == Some(self.stamp);
        is_same.then_some(()).ok_or_else(|| Error::Changed(self.source.clone()))
    }
}

/// What a push has found.
pub(super) struct Selection {
    pub(super) files: Vec<LocalFile>,
    /// What a rule ignores and could not be pushed anyway, such as a dangling link, and why not.
    pub(super) unfit: Vec<(Ignored, Error)>,
    /// Links that lead nowhere, and that the patterns would cover only as folders.
    pub(super) dangling: Vec<(Ignored, Error)>,
}

pub(super) async fn select(push: &Push) -> Result<Selection> {
    let push = push.clone();
    compute(move || walk(&push)).await
}

/// Whether a push passes over files and folders of this name.
pub(super) fn is_left_out(name: &OsStr) -> bool {
    name == ".git" || name.as_encoded_bytes().ends_with(PARTIAL_SUFFIX.as_bytes())
}

fn walk(push: &Push) -> Result<Selection> {
    let has_patterns = !push.filter.is_empty() || !push.delete.is_empty();
    if has_patterns && !push.source.metadata().map_err(Error::file(&push.source))?.is_dir() {
        return Err(Error::NotAFolder(push.source.clone()));
    }
    let (mut files, mut unfit, mut rules) = (Vec::new(), Vec::new(), Rules::below(&push.source));
    let mut dangling = Vec::new();
    for (source, problem) in sources(push) {
        let path = path_of(push, &source).to_string_lossy().into_owned();
        let opened = problem.map_or_else(|| open(push, &source), Err);
        match opened {
            Ok(file) => files.push(file),
            Err(problem) if !push.no_ignore && rules.ignore(below(push, &source))? => {
                unfit.push((Ignored { source, path }, problem));
            }
            Err(problem) if !source.exists() && !push.filter.covers(below(push, &source)) => {
                dangling.push((Ignored { source, path }, problem));
            }
            Err(problem) => return Err(problem),
        }
    }
    if files.is_empty() {
        let error = if push.filter.is_empty() { Error::NoFiles } else { Error::NoMatch };
        return Err(error(push.source.display().to_string()));
    }
    Ok(Selection { files, unfit, dangling })
}

/// The files that the patterns cover, and whatever cannot be read and may be or hold one, with its problem.
pub(super) fn sources(push: &Push) -> impl Iterator<Item = (PathBuf, Option<Error>)> {
    let is_wanted =
        |found: &walkdir::DirEntry| found.depth() == 0 || !is_left_out(found.file_name());
    let walk = WalkDir::new(&push.source).follow_links(true).sort_by_file_name();
    walk.into_iter().filter_entry(is_wanted).filter_map(|found| match found {
        Ok(found) => (found.file_type().is_file() && push.filter.covers(below(push, found.path())))
            .then(|| (found.into_path(), None)),
        Err(error) if error.path().is_some_and(|path| is_beside_the_point(push, path)) => None,
        Err(error) => {
            let source = error.path().unwrap_or(&push.source).to_owned();
            let cause = error.into_io_error();
            let cause = cause.unwrap_or_else(|| std::io::Error::other("it is a loop of links"));
            let problem = Error::file(&source)(cause);
            Some((source, Some(problem)))
        }
    })
}

/// Whether the patterns leave out something that cannot be read. A link that leads nowhere may be to a
/// folder on a disk that is away, so it is judged as a folder too, unless it is excluded by name.
fn is_beside_the_point(push: &Push, source: &Path) -> bool {
    let (path, is_a_folder) = (below(push, source), source.is_dir());
    let is_excluded = !is_a_folder && push.filter.excludes(path);
    is_excluded || !push.filter.may_cover_below(path) && (is_a_folder || !push.filter.covers(path))
}

fn open(push: &Push, source: &Path) -> Result<LocalFile> {
    let path = path_of(push, source);
    let path = path.to_str().ok_or_else(|| Error::Path(path.display().to_string()))?;
    check_path(path)?;
    LocalFile::open(source, path.to_owned()).map_err(Error::file(source))
}

/// The way from the push's folder to something in it.
pub(super) fn below<'a>(push: &Push, source: &'a Path) -> &'a Path {
    source.strip_prefix(&push.source).expect("it is below")
}

/// Where in the repository a file goes.
fn path_of(push: &Push, source: &Path) -> PathBuf {
    let prefix = Path::new(push.path.as_deref().unwrap_or(""));
    match push.path.as_deref() {
        _ if source != push.source => prefix.join(below(push, source)),
        Some(path) if !path.ends_with('/') => path.into(),
        _ => prefix.join(source.file_name().unwrap_or(source.as_os_str())),
    }
}

/// Splits files into large and inline, as the hub decides. Asking also tells the hub which earlier
/// versions to offer chunks from.
pub(super) async fn sort(
    client: &Client,
    repository: &Repository,
    branch: &str,
    mut files: Vec<LocalFile>,
) -> Result<(Vec<LocalFile>, Vec<LocalFile>)> {
    let mut advice = announce(client, repository, branch, &Vec::from_iter(&files)).await?;
    for file in &mut files {
        file.held = advice.get_mut(&file.path).and_then(|advice| advice.oid.take());
        file.may_be_stale = advice.get(&file.path).is_some_and(|advice| advice.may_be_stale);
    }
    let is_inline =
        |file: &LocalFile| advice.get(&file.path).is_some_and(|it| it.upload_mode == "regular");
    Ok(files.into_iter().partition(|file| file.size > 0 && !is_inline(file)))
}

/// What the hub says of a file that is about to be sent.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Advice {
    path: String,
    upload_mode: String,
    /// The id of what is at its path. The hub gives none if it has lost that, or found it damaged.
    pub(super) oid: Option<String>,
    #[serde(default)]
    may_be_stale: bool,
}

/// The hub's advice for each of these files, by path.
pub(super) async fn announce(
    client: &Client,
    repository: &Repository,
    branch: &str,
    files: &[&LocalFile],
) -> Result<HashMap<String, Advice>> {
    #[derive(Deserialize)]
    struct Answer {
        files: Vec<Advice>,
    }

    let url = client.api_url(repository, &["preupload", branch]);
    let mut advice = HashMap::new();
    for batch in files.chunks(PATHS_PER_REQUEST) {
        let describe = |file: &&LocalFile| json!({ "path": file.path, "size": file.size, "sample": BASE64_STANDARD.encode(&file.sample) });
        // The user has chosen these files, so each needs advice whatever the repository ignores.
        let body =
            json!({ "files": batch.iter().map(describe).collect::<Vec<_>>(), "gitIgnore": "" });
        let answer: Answer = client.post("announcing files", &url, &body).await?;
        advice.extend(answer.files.into_iter().map(|it| (it.path.clone(), it)));
    }
    Ok(advice)
}
