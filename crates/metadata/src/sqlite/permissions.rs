//! Keeps the database from other users of the machine. It holds the secret that signs every URL.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

const OWNER_ONLY: u32 = 0o600;

/// Creates the database if need be, and takes others' rights from it and from the files beside it,
/// which version 0.1 left readable. SQLite gives the files that it makes later the database's mode.
pub(super) fn make_private(database: &Path) -> io::Result<()> {
    // An existing file must not be opened: closing it would drop this process's SQLite locks.
    match File::options().write(true).create_new(true).mode(OWNER_ONLY).open(database) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let beside = ["", "-wal", "-shm", "-journal"].map(|suffix| {
        let mut name = database.as_os_str().to_owned();
        name.push(suffix);
        name.into()
    });
    let ours = ["lock", "sqlite-tally"].map(|extension| database.with_extension(extension));
    for path in beside.iter().chain(&ours) {
        let restricted =
            fs::metadata(path).and_then(|found| match found.permissions().mode() & 0o077 {
                0 => Ok(()),
                _ => fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY)),
            });
        match restricted {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}
