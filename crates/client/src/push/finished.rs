//! Makes sure that the files of a push are not still being written.
//!
//! Invariant: a commit is sent only if, after all its files were read, each is as it was before any
//! was read. So the commit holds them as they all stood at one moment. A writer may also have
//! paused, so a file must not be open or mapped for writing, nor end before its format says,
//! and no file may have appeared in the folder.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, DirEntry, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tessera_chunking::Sha256;
use tessera_runtime::compute;

use super::cut_short::is_cut_short;
use super::ignored::{Ignored, Rules};
use super::selection::{LocalFile, below, sources};
use crate::{Error, Push, Result};

/// The endings of checkpoints, and of the shards of data sets.
const LARGE_ENDINGS: &str = "arrow bin ckpt distcp gguf h5 joblib keras model msgpack npy npz onnx \
    parquet pb pickle pkl pt pth safetensors tar tflite zip";

/// Call it before the files are read. Neither a write through a mapping nor the rest of one that has
/// begun need change a file's stamp, so a writer that is gone by the commit would leave no trace.
pub(super) async fn check_closed(push: &Push, large: &[LocalFile]) -> Result<()> {
    if push.allow_open {
        return Ok(());
    }
    let large = large.to_vec();
    compute(move || check_no_writer(&large).and_then(|()| large.iter().try_for_each(check_whole)))
        .await
}

fn check_whole(file: &LocalFile) -> Result<()> {
    let ending = file.path.rsplit_once('.').unwrap_or_default().1;
    let is_short = File::open(&file.source).and_then(|it| is_cut_short(&it, file.size, ending));
    file.check_unchanged()?;
    match is_short.map_err(Error::file(&file.source))? {
        true => Err(Error::CutShort(file.source.clone())),
        false => Ok(()),
    }
}

pub(super) async fn check(
    push: &Push,
    large: &[LocalFile],
    inline: &[LocalFile],
    ignored: &[Ignored],
) -> Result<()> {
    let ignored = ignored.to_vec();
    let (push, files) = (push.clone(), [large, inline].concat());
    let begun = inline.iter().filter(|file| is_a_large_file_yet_to_be_written(file));
    let large = Vec::from_iter(large.iter().chain(begun).cloned());
    compute(move || {
        // A log is small and stays open for days, so only large files are held to this. It comes
        // first, because a writer that has just closed its file has also changed it.
        if !push.allow_open {
            check_no_writer(&large)?;
        }
        if push.source.is_dir() {
            check_nothing_is_new(&push, &files, &ignored)?;
        }
        files.iter().try_for_each(LocalFile::check_unchanged)
    })
    .await
}

/// An empty file always goes inline, but a checkpoint is empty too when its writer has just opened it.
fn is_a_large_file_yet_to_be_written(file: &LocalFile) -> bool {
    let ending = file.path.rsplit_once('.').map(|(_, ending)| ending);
    let replaces_a_large_one = file.held.as_ref().is_some_and(|id| id.parse::<Sha256>().is_ok());
    file.size == 0
        && (replaces_a_large_one || LARGE_ENDINGS.split(' ').any(|it| ending == Some(it)))
}

/// A new file may belong to the checkpoint wherever it lies, since some have a folder for each part.
fn check_nothing_is_new(push: &Push, files: &[LocalFile], ignored: &[Ignored]) -> Result<()> {
    let pushed = files.iter().map(|file| &*file.source);
    let known: HashSet<&Path> = pushed.chain(ignored.iter().map(|it| &*it.source)).collect();
    let mut rules = Rules::below(&push.source);
    for (source, _) in sources(push).filter(|(source, _)| !known.contains(&**source)) {
        if push.no_ignore || !rules.ignore(below(push, &source))? {
            return Err(Error::Changed(source));
        }
    }
    Ok(())
}

/// This sees only what `/proc` shows: on Linux, the processes of this user on this machine.
fn check_no_writer(files: &[LocalFile]) -> Result<()> {
    // A writer may know a file by another hard link, or by its path in a container.
    let sources: HashMap<_, _> =
        files.iter().filter_map(|file| Some((id_of(&file.source)?, &file.source))).collect();
    for process in entries(Path::new("/proc")).take_while(|_| !sources.is_empty()) {
        let Ok(id) = process.file_name().to_string_lossy().parse() else { continue };
        // In this order, a writer that maps its file and then closes it is seen either way.
        for held_by in [opened, mapped] {
            let held = held_by(&process.path());
            if let Some(&path) = held.iter().find_map(|path| sources.get(&id_of(path)?)) {
                return Err(Error::StillOpen { path: path.clone(), process: id });
            }
        }
    }
    Ok(())
}

/// The device and the number of a file.
fn id_of(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|file| (file.dev(), file.ino()))
}

/// Links to the files that a process has opened for writing, which a link's own permissions show.
fn opened(process: &Path) -> Vec<PathBuf> {
    let is_for_writing =
        |it: &DirEntry| it.metadata().is_ok_and(|link| link.permissions().mode() & 0o200 != 0);
    entries(&process.join("fd")).filter(is_for_writing).map(|link| link.path()).collect()
}

/// The files that a process can write through its memory, for which it needs no descriptor.
fn mapped(process: &Path) -> Vec<PathBuf> {
    let maps = fs::read(process.join("maps")).unwrap_or_default();
    let shared_file = |line: &[u8]| {
        let fields: Vec<_> = line.splitn(6, |&byte| byte == b' ').collect();
        let [_, [_, b'w', _, b's'], _, _, _, path] = fields[..] else { return None };
        let path = Path::new(OsStr::from_bytes(path.trim_ascii_start()));
        // It is a path among the process's own mounts, or among ours if it has only changed its root.
        Some([process.join("root").join(path.strip_prefix("/").ok()?), path.to_owned()])
    };
    maps.split(|&byte| byte == b'\n').filter_map(shared_file).flatten().collect()
}

fn entries(folder: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}
