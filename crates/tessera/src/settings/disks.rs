//! The settings of everything that calls the cluster's own disks.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tessera_disk::{ClientSettings, Key, WireConnector};
use tessera_runtime::ErrorKind;

use super::secret;
use crate::drop_privileges::at_named_path;
use crate::exit::failure;

const KEY: &str = "TESSERA_DISK_KEY";
const DELETE_KEY: &str = "TESSERA_DISK_DELETE_KEY";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Own disks")]
pub(crate) struct DiskAccess {
    /// A file with the key that every call to a disk needs. TESSERA_DISK_KEY may hold the key itself
    #[arg(long, env = "TESSERA_DISK_KEY_FILE", value_name = "FILE")]
    disk_key_file: Option<PathBuf>,
    /// A file with the key that deleting needs too. TESSERA_DISK_DELETE_KEY may hold the key itself
    #[arg(long, env = "TESSERA_DISK_DELETE_KEY_FILE", value_name = "FILE")]
    disk_delete_key_file: Option<PathBuf>,
    /// The certificates, in PEM, that vouch for disk servers which use TLS
    #[arg(long, env = "TESSERA_DISK_CA", value_name = "FILE")]
    disk_ca: Option<PathBuf>,
    /// A disk server at which `tessera backup` looks for the others, as tcp://HOST:PORT or tls://HOST:PORT. It may be repeated
    #[arg(long, env = "TESSERA_DISK_SERVER", value_name = "ADDRESS", value_delimiter = ',')]
    pub(crate) disk_server: Vec<String>,
}

fn key(variable: &str, file: Option<&Path>) -> Result<Option<Key>> {
    let key = secret(variable, file)?.map(|secret| Key::new(&secret)).transpose();
    key.map_err(|error| failure(ErrorKind::Invalid, format!("{variable}: {error}")))
}

fn unset(variable: &str) -> anyhow::Error {
    let file = format!("{}_file", variable.trim_start_matches("TESSERA_").to_lowercase());
    failure(ErrorKind::Invalid, format!("own disks need a key; set {variable} or `{file}`"))
}

impl DiskAccess {
    /// The keys and the authority. The first key must be set.
    pub(crate) fn client(&self) -> Result<ClientSettings> {
        let read = |path: &PathBuf| {
            at_named_path(path, || crate::text::read(path)).map_err(|error| {
                failure(ErrorKind::Invalid, format!("{}: {error}", path.display()))
            })
        };
        Ok(ClientSettings {
            key: key(KEY, self.disk_key_file.as_deref())?.ok_or_else(|| unset(KEY))?,
            delete_key: key(DELETE_KEY, self.disk_delete_key_file.as_deref())?,
            authorities: self.disk_ca.as_ref().map(read).transpose()?,
        })
    }

    /// Both keys, which a disk server must have.
    pub(crate) fn both_keys(&self) -> Result<(Key, Key)> {
        let ClientSettings { key, delete_key, .. } = self.client()?;
        Ok((key, delete_key.ok_or_else(|| unset(DELETE_KEY))?))
    }

    /// A new pool of connections to disk servers.
    pub(crate) fn connector(&self) -> Result<WireConnector> {
        WireConnector::new(self.client()?).map_err(|error| failure(error.kind(), error.to_string()))
    }
}
