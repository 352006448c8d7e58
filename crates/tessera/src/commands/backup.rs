//! `tessera backup`. It reaches the engines itself, so it works while no node does.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use tessera_admin::Error as AdminError;
use tessera_metadata::backup::{self, Contents};
use tessera_runtime::ErrorKind;
use tessera_store::PackRecord;
use tokio::fs::File;

use crate::exit::failure;
use crate::node::Engines;
use crate::output::Output;
use crate::settings::Settings;
use crate::units;

const EXAMPLES: &str = "\
Examples:
  tessera backup create monday.backup --config /etc/tessera.toml
  tessera backup verify monday.backup
  tessera backup restore monday.backup --config /etc/tessera.toml
  tessera backup release --config /etc/tessera.toml";

/// Back up the metadata while the store runs, and restore it
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Copy the metadata to a file. The file holds secrets, and none of the stored bytes
    #[command(after_help = EXAMPLES)]
    Create {
        /// The file to write. It appears whole or not at all
        file: PathBuf,
        #[command(flatten)]
        store: StoreSettings,
    },
    /// Check that a backup is whole, and say what it is of
    #[command(after_help = EXAMPLES)]
    Verify {
        /// The backup
        file: PathBuf,
    },
    /// Load a backup into an empty metadata store, and hand the objects over to that store
    ///
    /// Stop every node first: the old metadata store loses the use of the objects. Whatever was
    /// written after the backup is forgotten, but its objects are kept until `release`.
    #[command(after_help = EXAMPLES)]
    Restore {
        /// The backup
        file: PathBuf,
        #[command(flatten)]
        store: StoreSettings,
    },
    /// Let collection run again after a restore, and so destroy what the backup did not know of
    #[command(after_help = EXAMPLES)]
    Release {
        #[command(flatten)]
        store: StoreSettings,
    },
}

/// A node's settings, so that its file can be used as it is. Only those that say where the store
/// is are shown.
#[derive(clap::Args)]
#[command(mut_args = |argument: clap::Arg| {
    let shown = ["file", "config", "data", "partitions"].contains(&argument.get_id().as_str());
    argument.hide(!shown)
})]
struct StoreSettings {
    #[command(flatten)]
    settings: Box<Settings>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let (done, Contents { label, records }) = match args.verb {
        Verb::Create { file, store } => {
            ("Saved", create(&file, &Engines::configured(&store.settings)?).await?)
        }
        Verb::Verify { file } => ("It holds", verify(&file).await?),
        Verb::Restore { file, store } => {
            ("Restored", restore(&file, &Engines::configured(&store.settings)?, output).await?)
        }
        Verb::Release { store } => {
            let (metadata, _) = Engines::configured(&store.settings)?.open().await?;
            let was_held = metadata.hold().await.map_err(AdminError::from)?.is_some();
            metadata.release_hold().await.map_err(AdminError::from)?;
            let text = if was_held { "Collection may run again." } else { "There was no hold." };
            output.result(&json!({ "released": was_held }), text);
            return Ok(());
        }
    };
    let (store, partitions) = (format!("{:032x}", label.identity.store), label.identity.partitions);
    let value =
        json!({ "store": store, "partitions": partitions, "date": label.date, "records": records });
    output.result(
        &value,
        format!("{done} {records} records of store {store}, as of {}.", units::date(label.date)),
    );
    Ok(())
}

async fn create(path: &Path, engines: &Engines) -> Result<Contents> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().context("name a file")?;
    let cannot_write = || format!("cannot write to {}", folder.display());
    // The temporary file is private to this user, as the backup must be.
    let draft = tempfile::NamedTempFile::new_in(folder).with_context(cannot_write)?;
    let (engine, mut file) = (engines.metadata_engine().await?, File::from_std(draft.reopen()?));
    let contents =
        backup::create::<PackRecord>(engine, &mut file).await.map_err(AdminError::from)?;
    file.sync_all().await.with_context(cannot_write)?;
    draft.persist(&path).with_context(cannot_write)?;
    File::open(folder).await?.sync_all().await?;
    Ok(contents)
}

async fn verify(path: &Path) -> Result<Contents> {
    Ok(backup::verify(open(path).await?).await.map_err(AdminError::from)?)
}

async fn restore(path: &Path, engines: &Engines, output: Output) -> Result<Contents> {
    let contents = verify(path).await?;
    let partitions = contents.label.identity.partitions;
    if partitions != engines.partitions {
        let fix =
            format!("the backup has {partitions} partitions; set `partitions = {partitions}`");
        return Err(failure(ErrorKind::Invalid, fix));
    }
    let file = open(path).await?;
    let restore = async {
        let restoring = backup::restore(engines.metadata_engine().await?, file).await?;
        output.note("The records are back. Looking for packs that have moved since.");
        let moved =
            tessera_collector::relink(&restoring.metadata, &engines.objects(restoring.identity)?)
                .await;
        let moved = moved.map_err(|error| AdminError::new(error.kind(), error))?;
        restoring.finish().await?;
        Ok::<_, AdminError>(moved)
    };
    let moved = restore.await?;
    output.note(format!("{moved} had moved. Start the nodes and run `tessera check`."));
    output.note("Collection is on hold until `tessera backup release`.");
    Ok(contents)
}

async fn open(path: &Path) -> Result<File> {
    let missing = |error| failure(ErrorKind::NotFound, format!("{}: {error}", path.display()));
    File::open(path).await.map_err(missing)
}
