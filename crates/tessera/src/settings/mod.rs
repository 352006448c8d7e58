//! A node's settings. Each is declared once, and is at once a flag, a variable and a key of the
//! configuration file, in that order of precedence.

mod backups;
pub(crate) mod collection;
mod disk_server;
mod disks;
pub(crate) mod file;
mod limits;
mod logging;
mod memory;
mod migration;
mod network;
mod plain_text;
mod repair;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tessera_admin::Role;
use tessera_runtime::ErrorKind;

pub(crate) use self::disk_server::DiskServer;
pub(crate) use self::disks::DiskAccess;
pub(crate) use self::limits::Limits;
pub(crate) use self::logging::{LogFormat, Logging};
pub(crate) use self::migration::Migration;
pub(crate) use self::network::{Network, parse_url};
pub(crate) use self::plain_text::PlainText;
use crate::drop_privileges::at_named_path;
use crate::exit::failure;

pub(crate) const DEFAULT_DATA: &str = "tessera-data";

/// Where, in its data directory, a node keeps the operator's token if it had to make one.
pub(crate) const ADMIN_TOKEN_FILE: &str = "admin-token";

/// The image asks for other defaults. If it set the settings' own variables, those would override
/// a configuration file.
fn default_of(usual: &'static str, in_container: &'static str) -> &'static str {
    if is_in_container() { in_container } else { usual }
}

pub(crate) fn is_in_container() -> bool {
    std::env::var_os("TESSERA_IN_CONTAINER").is_some()
}

/// Everything about a node that can be set.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Settings {
    /// A TOML file whose keys are these flags, with `_` for `-`
    #[arg(long, env = "TESSERA_CONFIG", value_name = "FILE")]
    pub(crate) config: Option<PathBuf>,
    /// The node's directory. With the embedded engines it holds the whole store
    #[arg(long, env = "TESSERA_DATA", value_name = "DIR")]
    #[arg(default_value = default_of(DEFAULT_DATA, "/var/lib/tessera"))]
    pub(crate) data: PathBuf,
    /// Stop if there is no store, whatever else is set [default: only with --data, --config or a legacy store]
    #[arg(long, env = "TESSERA_EXPECT_STORE", value_name = "BOOL")]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    pub(crate) expect_store: Option<bool>,
    /// Make a store if there is none, as `tessera init` does. It is meant for scripts and tests
    // It saves a script one command; there is no gain to measure. It is off because a node whose disk
    // is not mounted would make a store too (journal/bugs/unmounted_disk_serves_old_files.md).
    #[arg(long, env = "TESSERA_CREATE_STORE", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    pub(crate) create_store: bool,
    /// What the node does: serve clients, or migrate and collect, or both
    #[arg(long, env = "TESSERA_ROLES", value_delimiter = ',', default_value = "gateway,worker")]
    #[arg(value_parser = PossibleValuesParser::new(["gateway", "worker"]).map(role))]
    pub(crate) roles: Vec<Role>,
    /// The node's name in `tessera status` [default: HOST:ADMIN-PORT]
    #[arg(long, env = "TESSERA_NAME")]
    pub(crate) name: Option<String>,
    /// How many partitions the metadata has. Only `backup restore --split` changes it [default: 16, or 4096 on etcd]
    #[arg(long, env = "TESSERA_PARTITIONS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) partitions: Option<u16>,
    /// With `disks`, cell 0 is on the store's own disks, and any `[[cells]]` follow it
    #[arg(long, env = "TESSERA_OBJECTS", value_name = "KIND", value_parser = ["disks"])]
    pub(crate) objects: Option<String>,
    /// The node reads from the disks of this machine where it can [default: the host's name]
    #[arg(long, env = "TESSERA_MACHINE", value_name = "NAME")]
    pub(crate) machine: Option<String>,
    /// The cells that take new objects, numbered from 0 as the file lists them [default: all]
    #[arg(long, env = "TESSERA_WRITE_CELLS", value_name = "NUMBERS", value_delimiter = ',')]
    pub(crate) write_cells: Vec<u16>,
    #[command(flatten)]
    pub(crate) exposure: PlainText,
    #[command(flatten)]
    pub(crate) network: Network,
    #[command(flatten)]
    pub(crate) limits: Limits,
    #[command(flatten)]
    pub(crate) collection: collection::Collection,
    #[command(flatten)]
    pub(crate) backups: backups::Backups,
    #[command(flatten)]
    pub(crate) disks: DiskAccess,
    #[command(flatten)]
    pub(crate) repair: repair::Repair,
    #[command(flatten)]
    pub(crate) migration: Migration,
    #[command(flatten)]
    pub(crate) logging: Logging,
}

impl Settings {
    /// Whether `data` is other than the default, and so may lie on a disk of its own.
    pub(crate) fn has_chosen_data(&self) -> bool {
        self.data != Path::new(default_of(DEFAULT_DATA, "/var/lib/tessera"))
    }
}

/// Hides every other setting from a command's help. They still work, and its own arguments stay.
pub(crate) fn show_only(shown: &'static [&str]) -> impl Fn(clap::Arg) -> clap::Arg {
    let settings = <Settings as clap::Args>::augment_args(clap::Command::new("settings"));
    move |argument| {
        let id = argument.get_id();
        let is_setting = settings.get_arguments().any(|it| it.get_id() == id);
        let is_hidden = is_setting && !shown.contains(&id.as_str());
        argument.hide(is_hidden)
    }
}

fn role(name: String) -> Role {
    if name == "gateway" { Role::Gateway } else { Role::Worker }
}

/// A secret from a variable or else from a file. None is ever a flag, which any user could see.
pub(crate) fn secret(variable: &str, file: Option<&Path>) -> Result<Option<String>> {
    if let Some(secret) = std::env::var(variable).ok().filter(|secret| !secret.is_empty()) {
        return Ok(Some(secret));
    }
    let Some(file) = file else { return Ok(None) };
    let wrong =
        |problem: String| failure(ErrorKind::Invalid, format!("{}: {problem}", file.display()));
    let text = at_named_path(file, || crate::text::read(file));
    let text = text.map_err(|error| wrong(error.to_string()))?;
    if at_named_path(file, || std::fs::metadata(file))?.permissions().mode() & 0o007 != 0 {
        return Err(wrong("every user can read this secret; run `chmod o= FILE`".to_owned()));
    }
    match text.trim() {
        "" => Err(wrong("the file is empty; put the secret in it".to_owned())),
        secret => Ok(Some(secret.to_owned())),
    }
}
