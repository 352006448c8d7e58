//! Makes sure that the files of a push are not still being written.
//!
//! Invariant: a commit is sent only if, after all its files were read, each is as it was before any
//! was read. So the commit holds them as they all stood at one moment. A writer may also have
//! paused, so a file must not be open for writing, and no file may have appeared beside it.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tessera_runtime::compute;

use super::selection::{LocalFile, is_left_out};
use crate::{Error, Push, Result};

pub(super) async fn check(push: &Push, large: &[LocalFile], inline: &[LocalFile]) -> Result<()> {
    let (push, files, large_count) = (push.clone(), [large, inline].concat(), large.len());
    compute(move || {
        // A log is small and stays open for days, so only large files are held to this. It comes
        // first, because a writer that has just closed its file has also changed it.
        if !push.allow_open {
            check_closed(&files[..large_count])?;
        }
        if push.source.is_dir() {
            check_no_new_neighbours(&files)?;
        }
        files.iter().try_for_each(LocalFile::check_unchanged)
    })
    .await
}

/// A new file beside the others may be the next shard of their checkpoint. A new folder is taken
/// for the next checkpoint, and is left for the next push.
fn check_no_new_neighbours(files: &[LocalFile]) -> Result<()> {
    let known: HashSet<&Path> = files.iter().map(|file| file.source.as_path()).collect();
    for folder in known.iter().filter_map(|source| source.parent()).collect::<HashSet<_>>() {
        for found in fs::read_dir(folder).map_err(Error::file(folder))? {
            let found = found.map_err(Error::file(folder))?;
            let path = found.path();
            if !known.contains(&*path) && !is_left_out(&found.file_name()) && path.is_file() {
                return Err(Error::Changed(path));
            }
        }
    }
    Ok(())
}

/// This sees only what `/proc` shows: on Linux, the processes of this user on this machine.
fn check_closed(files: &[LocalFile]) -> Result<()> {
    let sources: HashSet<PathBuf> =
        files.iter().filter_map(|file| file.source.canonicalize().ok()).collect();
    let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    for process in entries("/proc".into()).take_while(|_| !sources.is_empty()) {
        let Ok(id) = process.file_name().to_string_lossy().parse() else { continue };
        for descriptor in entries(process.path().join("fd")) {
            // The permissions of a descriptor's link say how the file was opened.
            if let Ok(path) = fs::read_link(descriptor.path())
                && sources.contains(&path)
                && descriptor.metadata().is_ok_and(|link| link.permissions().mode() & 0o200 != 0)
            {
                return Err(Error::StillOpen { path, process: id });
            }
        }
    }
    Ok(())
}
