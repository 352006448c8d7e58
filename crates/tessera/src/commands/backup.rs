//! `tessera backup`. It reaches the engines itself, so it works while no node does.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use serde_json::json;
use tessera_admin::Error as AdminError;
use tessera_collector::BackupId;
use tessera_metadata::backup::{self, Contents};
use tessera_metadata::{Candidate, Identity, Key, Metadata};
use tessera_runtime::ErrorKind;
use tessera_store::PackRecord;
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::time::timeout;

use super::scheduled_backups;
use super::take_over::{self, Records};
use crate::drop_privileges::at_named_path;
use crate::exit::failure;
use crate::node::Engines;
use crate::output::Output;
use crate::settings::{Settings, show_only};
use crate::units;

/// A node waits for ever for its cells, but a backup that hung would hold up the next one.
const PROOF_PATIENCE: Duration = Duration::from_secs(60);
const DAMAGE_PATIENCE: Duration = Duration::from_secs(2);

const EXAMPLES: &str = "\
Examples:
  tessera backup create monday.backup --config /etc/tessera.toml
  tessera backup verify monday.backup
  tessera backup list --config /etc/tessera.toml
  tessera backup fetch newest.backup --config /etc/tessera.toml
  tessera backup restore monday.backup --config /etc/tessera.toml
  tessera backup restore monday.backup --config /etc/tessera.toml --split
  tessera backup take-over --config /etc/tessera.toml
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
    ///
    /// It refuses a store that a node would refuse, and moves a backup of another store aside.
    #[command(after_help = EXAMPLES)]
    Create {
        /// The file to write. It appears whole or not at all
        file: PathBuf,
        #[command(flatten)]
        store: StoreSettings,
    },
    /// List the backups that the nodes have made in the cells
    #[command(after_help = EXAMPLES)]
    List {
        #[command(flatten)]
        store: StoreSettings,
    },
    /// Copy one of those to a file, for `restore`. It needs only the cells
    ///
    /// It lacks the signing secret, so its restore ends the URLs and keys that were issued before.
    #[command(after_help = EXAMPLES)]
    Fetch {
        /// The file to write. It must not exist
        file: PathBuf,
        /// Which backup [default: the newest]
        #[arg(long)]
        id: Option<BackupId>,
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
    /// written after the backup is forgotten, but its objects are kept until `release`. It fails if
    /// it cannot make a file whole, unless that file has since been purged or deleted.
    #[command(after_help = EXAMPLES)]
    Restore {
        /// The backup
        file: PathBuf,
        /// Give the store as many partitions as the settings say, although the backup has fewer
        // It lets a store that began with 16 partitions use more than 16 etcd groups. It is off
        // because a forgotten `partitions` setting would otherwise change the store for good. Give
        // it when you move an embedded store to etcd (journal/splitting.md).
        #[arg(long)]
        split: bool,
        #[command(flatten)]
        options: take_over::Options,
        #[command(flatten)]
        store: StoreSettings,
    },
    /// Hand the objects to the metadata store that is already there, as a restore would
    ///
    /// Use it to go back to the old store after a restore, or after moving an embedded store's
    /// metadata to another disk. Stop every node first. Whatever another store has written
    /// meanwhile is forgotten, but its objects are kept until `release`.
    #[command(after_help = EXAMPLES)]
    TakeOver {
        #[command(flatten)]
        options: take_over::Options,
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
#[command(mut_args = show_only(&["config", "data", "partitions", "objects", "disk_server"]))]
pub(super) struct StoreSettings {
    #[command(flatten)]
    pub(super) settings: Box<Settings>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let mut value = json!({});
    let (done, Contents { label, records, .. }) = match args.verb {
        Verb::Create { file, store } => {
            ("Saved", create(&file, Engines::locate(&store.settings).await?, output).await?)
        }
        Verb::List { store } => {
            return scheduled_backups::list(&Engines::locate(&store.settings).await?, output).await;
        }
        Verb::Fetch { file, id, store } => {
            let engines = Engines::locate(&store.settings).await?;
            ("Fetched", scheduled_backups::fetch(&engines, id, &file).await?)
        }
        Verb::Verify { file } => ("It holds", verify(&file).await?),
        Verb::Restore { file, split, options, store } => {
            let engines = Engines::locate(&store.settings).await?;
            let contents = check_partitions(&file, &engines, split).await?;
            options.check_source(&engines)?;
            // Own disks are found through the records. Other cells may refuse before those are loaded.
            let (takeover, candidate) = if engines.has_disks() {
                let candidate = load(&file, &contents, &engines).await?;
                (options.checked_for(&engines, &candidate).await?, candidate)
            } else {
                let takeover = options.checked(&engines, contents.label.identity).await?;
                (takeover, load(&file, &contents, &engines).await?)
            };
            output.note("The records are back.");
            let records = Records { level: contents.level, has_lost_writes: false };
            value =
                take_over::run(candidate, (&engines, takeover), records, options, output).await?;
            ("Restored", contents)
        }
        Verb::TakeOver { options, store } => {
            let engines = Engines::locate(&store.settings).await?;
            let candidate = Candidate::existing(engines.metadata_engine().await?).await;
            let candidate = candidate.map_err(AdminError::from)?;
            options.check_source(&engines)?;
            let takeover = options.checked_for(&engines, &candidate).await?;
            let records = Records {
                level: candidate.metadata.format_level().await.map_err(AdminError::from)?,
                has_lost_writes: engines.is_from_an_old_disk(candidate.identity()).await?,
            };
            let value =
                take_over::run(candidate, (&engines, takeover), records, options, output).await?;
            output.result(&value, "This store now owns the cells.");
            return Ok(());
        }
        Verb::Release { store } => {
            let (metadata, _) = Engines::locate(&store.settings).await?.open().await?;
            let was_held = metadata.hold().await.map_err(AdminError::from)?.is_some();
            metadata.release_hold().await.map_err(AdminError::from)?;
            let text = if was_held { "Collection may run again." } else { "There was no hold." };
            output.result(&json!({ "released": was_held }), text);
            return Ok(());
        }
    };
    let (store, partitions) = (format!("{:032x}", label.identity.store), label.identity.partitions);
    (value["store"], value["partitions"]) = (json!(store), json!(partitions));
    (value["date"], value["records"]) = (json!(label.date), json!(records));
    output.result(
        &value,
        format!("{done} {records} records of store {store}, as of {}.", units::date(label.date)),
    );
    Ok(())
}

async fn create(path: &Path, engines: Engines, output: Output) -> Result<Contents> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().context("name a file")?;
    let cannot_write = || format!("cannot write to {}", folder.display());
    // The temporary file is private to the operator, as the backup must be.
    let draft = at_named_path(folder, || tempfile::NamedTempFile::new_in(folder))
        .with_context(cannot_write)?;
    let written = write(File::from_std(draft.as_file().try_clone()?), &path, engines).await;
    // The draft is moved in here, so that it can be deleted after a failure.
    at_named_path(folder, || {
        let (contents, aside) = written?;
        draft.as_file().sync_all().with_context(cannot_write)?;
        if let Some(kept) = aside {
            fs::rename(&path, &kept).with_context(cannot_write)?;
            let kept = kept.display();
            output.note(format!("The earlier backup is of another store. It is now {kept}."));
        }
        draft.persist(&path).with_context(cannot_write)?;
        fs::File::open(folder)?.sync_all()?;
        Ok(contents)
    })
}

/// Fills the draft of a backup for `path`. It also returns where to move the file that is there.
async fn write(
    mut draft: File,
    path: &Path,
    mut engines: Engines,
) -> Result<(Contents, Option<PathBuf>)> {
    let (metadata, store) = prove(&mut engines).await?;
    let aside = place_aside(path, store).await?;
    if aside.is_some() && !holds_a_pack(&metadata).await.map_err(AdminError::from)? {
        let fix = "this store holds no large file, and the earlier backup is of another store; check \
                   that its disk is mounted, or move that backup away";
        return Err(failure(ErrorKind::Invalid, fix));
    }
    let contents = backup::create(metadata.into_engine(), &mut draft).await;
    let contents = contents.map_err(AdminError::from)?;
    draft.flush().await.with_context(|| format!("cannot write {}", path.display()))?;
    Ok((contents, aside))
}

/// Opens the store as a node does. One that no node would serve from must not be given today's date.
async fn prove(engines: &mut Engines) -> Result<(Metadata, Identity)> {
    // Opening would make a new store in an empty engine, so that is refused first.
    let found = Candidate::existing(engines.metadata_engine().await?).await;
    let identity = found.map_err(AdminError::from)?.identity();
    engines.partitions = identity.partitions;
    let (tell, cause) = watch::channel("no answer came; try again".to_owned());
    let opening = engines.open_telling(|cause| drop(tell.send_replace(cause)), DAMAGE_PATIENCE);
    let opened = timeout(PROOF_PATIENCE, opening).await.map_err(|_| {
        let unproved = "the cells did not confirm in time that this store is current";
        failure(ErrorKind::Retry, format!("{unproved}: {}", *cause.borrow()))
    });
    let (metadata, _) = opened??;
    Ok((metadata, identity))
}

/// A node whose disk was not mounted makes a new store, which passes every proof. So a backup of
/// another store is never replaced. Returns where to move the file at `path`, if it is one.
async fn place_aside(path: &Path, ours: Identity) -> Result<Option<PathBuf>> {
    let cannot_read = || format!("cannot read the earlier {}", path.display());
    let earlier = match open_named(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => backup::label(file.with_context(cannot_read)?).await.ok(),
    };
    let other = earlier.map(|label| label.identity.store).filter(|store| *store != ours.store);
    Ok(other.map(|store| path.with_added_extension(format!("{store:032x}"))))
}

async fn holds_a_pack(metadata: &Metadata) -> tessera_metadata::Result<bool> {
    for partition in metadata.partitions() {
        if !metadata.scan(&Key::<PackRecord>::new(partition), None, 1).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn verify(path: &Path) -> Result<Contents> {
    Ok(backup::verify(open(path)?).await.map_err(AdminError::from)?)
}

async fn check_partitions(path: &Path, engines: &Engines, split: bool) -> Result<Contents> {
    let contents = backup::contents(open(path)?).await.map_err(AdminError::from)?;
    let partitions = contents.label.identity.partitions;
    let can_split = partitions < engines.partitions;
    if partitions != engines.partitions && !(split && can_split) {
        let or_split = if can_split { ", or give --split" } else { "" };
        let fix = format!(
            "the backup has {partitions} partitions; set `partitions = {partitions}`{or_split}"
        );
        return Err(failure(ErrorKind::Invalid, fix));
    }
    Ok(contents)
}

async fn load(path: &Path, contents: &Contents, engines: &Engines) -> Result<Candidate> {
    let (engine, superseded) = (engines.metadata_engine().await?, contents.superseded.clone());
    let candidate = match contents.label.identity.partitions < engines.partitions {
        true => backup::split(engine, open(path)?, contents, engines.partitions).await,
        false => backup::restore(engine, open(path)?, superseded).await,
    };
    Ok(candidate.map_err(AdminError::from)?)
}

fn open(path: &Path) -> Result<File> {
    let missing = |error| failure(ErrorKind::NotFound, format!("{}: {error}", path.display()));
    open_named(path).map_err(missing)
}

fn open_named(path: &Path) -> io::Result<File> {
    at_named_path(path, || fs::File::open(path)).map(File::from_std)
}
