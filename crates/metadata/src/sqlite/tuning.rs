//! Two options that SQLite usually gets when it is compiled. They are set here, since flags in
//! `.cargo/config.toml` would not reach `cargo install` (`journal/packaging.md`).
//!
//! - It does not count its memory, for which every connection would allocate under one lock.
//! - It syncs its log with `fdatasync`, so that a commit does not wait for the modification time too.
//!
//! Invariant (saved): a sync of the log succeeds only once the log's bytes, length and name are on the disk.

#![allow(unsafe_code, reason = "rusqlite offers neither option")]

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::sync::Once;

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

/// The name of SQLite's usual layer over the file system.
pub(super) const USUAL_FILES: &CStr = c"unix";
/// The same, but for the sync of the log. It takes one more descriptor, so only the writer uses it.
pub(super) const WRITERS_FILES: &CStr = c"unix-fdatasync";

/// Call it before any connection is opened.
pub(super) fn apply() {
    static ONCE: Once = Once::new();
    // SAFETY: no other thread uses SQLite before this has ended. The new layer is never freed.
    ONCE.call_once(|| unsafe {
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0);
        let usual = *ffi::sqlite3_vfs_find(USUAL_FILES.as_ptr());
        let layer = sqlite3_vfs { zName: WRITERS_FILES.as_ptr(), xOpen: Some(open), ..usual };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(layer)), 0);
    });
}

/// What an open log has in place of its methods, with which it begins.
#[repr(C)]
struct Log {
    methods: sqlite3_io_methods,
    usual: *const sqlite3_io_methods,
    /// SQLite keeps its own descriptor to itself. It takes no lock on the log, so closing this drops none.
    file: File,
    /// SQLite's first sync also syncs the folder.
    is_name_synced: bool,
}

unsafe extern "C" fn open(
    layer: *mut sqlite3_vfs,
    name: *const c_char,
    opened: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes valid pointers, a log has a name, and a file that has opened has methods.
    unsafe {
        let usual = (*ffi::sqlite3_vfs_find(USUAL_FILES.as_ptr())).xOpen.expect("it opens files");
        let outcome = usual(layer, name, opened, flags, granted);
        if outcome == ffi::SQLITE_OK
            && flags & ffi::SQLITE_OPEN_WAL != 0
            && let Ok(file) = File::open(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()))
        {
            let usual = (*opened).pMethods;
            let methods = sqlite3_io_methods { xSync: Some(sync), xClose: Some(close), ..*usual };
            let log = Log { methods, usual, file, is_name_synced: false };
            (*opened).pMethods = Box::into_raw(Box::new(log)).cast();
        }
        outcome
    }
}

unsafe extern "C" fn sync(opened: *mut sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: `open` gave this file a `Log`, and one thread uses a connection at a time.
    unsafe {
        let log = (*opened).pMethods.cast::<Log>().cast_mut();
        if (*log).is_name_synced {
            return (*log).file.sync_data().map_or(ffi::SQLITE_IOERR_FSYNC, |()| ffi::SQLITE_OK);
        }
        let outcome = (*(*log).usual).xSync.expect("it syncs files")(opened, flags);
        (*log).is_name_synced = outcome == ffi::SQLITE_OK;
        outcome
    }
}

unsafe extern "C" fn close(opened: *mut sqlite3_file) -> c_int {
    // SAFETY: `open` gave this file a `Log`, and SQLite closes a file once.
    unsafe {
        let log = Box::from_raw((*opened).pMethods.cast::<Log>().cast_mut());
        (*opened).pMethods = log.usual;
        (*log.usual).xClose.expect("it closes files")(opened)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;
    use std::ptr;

    use super::*;
    use crate::sqlite::{SCHEMA, connect_through};

    #[test]
    fn memory_is_not_counted_and_a_commit_stands_or_falls_with_fdatasync() {
        let folder = tempfile::tempdir().unwrap();
        let writer = connect_through(WRITERS_FILES, &folder.path().join("metadata")).unwrap();
        writer.execute_batch(SCHEMA).unwrap();
        let commit = || writer.execute("UPDATE commits SET count = count + 1", []);
        commit().unwrap();

        // A pipe cannot be synced.
        let pipe = File::from(OwnedFd::from(std::io::pipe().unwrap().0));
        // SAFETY: the connection is open and idle, and its log is checked to be a `Log`.
        unsafe {
            assert_eq!(ffi::sqlite3_memory_used(), 0);
            let mut opened = ptr::null_mut::<sqlite3_file>();
            let (which, into) = (ffi::SQLITE_FCNTL_JOURNAL_POINTER, (&raw mut opened).cast());
            ffi::sqlite3_file_control(writer.handle(), c"main".as_ptr(), which, into);
            let methods = (*opened).pMethods;
            assert_eq!((*methods).xSync.unwrap() as usize, sync as *const () as usize);
            (*methods.cast::<Log>().cast_mut()).file = pipe;
        }
        let failure = commit().unwrap_err();
        assert_eq!(failure.sqlite_error().unwrap().extended_code.get(), ffi::SQLITE_IOERR_FSYNC);
    }
}
