//! What `tessera backup restore` and `tessera backup take-over` share: claim the cells, compare the
//! pack records with them, and open the store unless something would be lost. All of it is rehearsed first.

use std::path::PathBuf;
use std::sync::Arc;

use serde_json::{Value, json};
use tessera_accounts::Accounts;
use tessera_admin::{BlockLog, Error, Result, RevocationLog};
use tessera_bucket_takeover::mend_after_restore;
use tessera_catalog::{Catalog, RepositoryName};
use tessera_chunking::Sha256;
use tessera_collector::{Collector, DamagedFile, Relinked, TakeoverProgress, Unreadable, relink};
use tessera_hub::RevokedRightsLog;
use tessera_hub_takeover::{mend_after_loss, withdraw_release};
use tessera_metadata::{Candidate, FormatLevel, Identity};
use tessera_migration::Orders;
use tessera_objects::{Bucket, Cell, DirectoryBucket};
use tessera_ownership::{Rehearsal, Takeover};
use tessera_runtime::{ErrorKind, fault};
use tessera_store::{RepositoryId, Store};

use super::found_disks;
use super::repeated_removals::{self, BringBack, parse_bring_back};
use super::repeated_squashes::{self, Squashed};
use crate::node::Engines;
use crate::output::Output;

/// What a refusal says of the store, before the cells are claimed and afterwards.
const UNCLAIMED: &str = "The cells were not taken over, and no object was deleted";
const CLAIMED: &str = "No node can open the store yet, and no object was deleted";

#[derive(clap::Args)]
pub(super) struct Options {
    /// Copy the objects of an embedded store, which are in DATA/objects, into the first cell
    #[arg(long, value_name = "DIR")]
    copy_objects_from: Option<PathBuf>,
    /// Accept a bucket without claims for this cell: an empty one, or one that has lost only those. It may be repeated
    // It lets a restore go on without a cell; there is no gain to measure. It is off because a
    // mistyped bucket looks the same as a lost one. Give it only for a cell that you know to be
    // lost (journal/bugs/lost_claims_cannot_be_taken_over.md).
    #[arg(long, value_name = "NUMBER")]
    lost_cell: Vec<u16>,
    /// Go on without the files that an earlier attempt listed. That attempt printed the code
    // It lets a restore finish although files cannot be read; there is no gain to measure. It is
    // off because those files are then lost for good. Give it once you have read the list, and
    // cannot bring their objects back (journal/restored-files.md).
    #[arg(long, value_name = "CODE")]
    give_up: Option<String>,
    /// Do not repeat the purges, the squashes and the deletion of this repository, or with `*` of any. It may be repeated
    // It lets a restore undo deletions; there is no gain to measure. It is off because what was
    // removed may be a leaked secret. Give it to undo a mistake (journal/removal-log.md).
    #[arg(long, value_name = "REPOSITORY", value_parser = parse_bring_back)]
    bring_back: Vec<BringBack>,
    /// Go on from where the last attempt was interrupted, and do not look again at what it found in order
    // With it, a restore that was killed at 80% cost 1.01 to 1.04 runs in all, and not 1.8. It is
    // off because it would not see what the operator has put right since. Give it after an
    // interruption, if nothing was changed (journal/resuming.md).
    #[arg(long)]
    resume: bool,
}

#[tessera_runtime::boxed]
impl Options {
    /// Fails if objects are to be copied that cannot be.
    pub(super) fn check_source(&self, engines: &Engines) -> Result<()> {
        if self.copy_objects_from.is_some() && engines.disks_cell() == Some(Cell(0)) {
            let problem = "objects cannot be copied onto own disks in this way; add the disks to \
                           the running store with `tessera cell add`, and retire its first cell";
            return Err(Error::new(ErrorKind::Invalid, problem));
        }
        if self.copy_objects_from.as_ref().is_some_and(|it| engines.is_first_cell(it)) {
            let problem = "that directory is this store's first cell, so nothing would be copied; \
                           put the section of the bucket that is to replace it first in [[cells]]";
            return Err(Error::new(ErrorKind::Invalid, problem));
        }
        Ok(())
    }

    /// Like [`Self::checked`], for a store whose records can say where its own disks were.
    pub(super) async fn checked_for(
        &self,
        engines: &Engines,
        store: &Candidate,
    ) -> Result<Takeover> {
        found_disks::survey(engines, &store.metadata, &self.lost_cell).await?;
        self.checked(engines, store.identity()).await
    }

    /// The takeover that is asked for, unless the buckets alone show that `store` cannot make it.
    pub(super) async fn checked(&self, engines: &Engines, store: Identity) -> Result<Takeover> {
        let retired_cells = engines.retired_cells();
        let takeover = Takeover {
            buckets: engines.buckets()?,
            location: None,
            copy_from: self.copy_objects_from.clone().map(open_source).transpose()?,
            lost_cells: self
                .lost_cell
                .iter()
                .copied()
                .map(Cell)
                .chain(retired_cells.clone())
                .collect(),
            retired_cells,
        };
        takeover.check_buckets(store.store).await?;
        Ok(takeover)
    }
}

/// What a store has made of the cells' packs and logs.
struct Settled {
    packs: Relinked,
    files: Unreadable,
    /// The repositories in which a repeated removal cannot be undone.
    beyond_recall: Vec<String>,
    squashed: Vec<Squashed>,
    revoked: u64,
    blocked: usize,
    narrowed: usize,
    /// Private repositories that are the legacy hub's again, and may be public there.
    public_on_the_hub: Vec<RepositoryName>,
}

/// What is known of the records that are to own the cells.
#[derive(Clone, Copy)]
pub(super) struct Records {
    /// Their format level, before the takeover raises it.
    pub(super) level: FormatLevel,
    /// Whether they are from an old disk.
    pub(super) has_lost_writes: bool,
}

/// Returns what was found, for `--json`.
pub(super) async fn run(
    candidate: Candidate,
    (engines, takeover): (&Engines, Takeover),
    Records { level, has_lost_writes }: Records,
    options: Options,
    output: Output,
) -> Result<Value> {
    let mut takeover = Takeover { location: engines.location()?, ..takeover };
    let (lines, missing_disks) = found_disks::missing(engines);
    let away = match missing_disks.len() {
        0 => String::new(),
        count => format!("{count} disk(s) do not answer:\n{lines}"),
    };
    // Even under `--quiet`.
    if !output.json {
        eprint!("{away}");
    }
    output.note("Looking for every pack, before anything is changed.");
    let in_silence = async |metadata, objects| {
        let store = Store::new(metadata, objects, Default::default());
        let silent = Output { json: true, quiet: true };
        settle(&store, TakeoverProgress::unsaved(), (&options, level), (&away, UNCLAIMED), silent)
            .await
            .map(drop)
    };
    if takeover.rehearse(&candidate, in_silence).await? == Rehearsal::TooLarge {
        output.note("Too much must be mended to try it all beforehand.");
    }

    if let Some(found) = engines.disks.found() {
        found.replace_lost_places().await?;
        takeover.buckets = engines.buckets()?;
    }

    let metadata = candidate.metadata.clone();
    if has_lost_writes {
        metadata.note_loss().await?;
    }
    let (claimed, objects) = takeover.run(candidate).await?;
    let epoch = objects.owner().epoch;
    output.note(format!("The cells are claimed at epoch {epoch}. Looking for every pack."));
    fault::gate("takeover-after-claims").await;
    engines.disks.attach(&metadata, epoch);
    if let Some((found, cell)) = engines.disks.found().zip(engines.disks.cell()) {
        found.enter(&metadata, epoch, Arc::new(cell.volumes)).await?;
    }
    let store = Store::new(metadata, objects, Default::default());
    let interrupted_epoch = claimed.interrupted_epoch.filter(|_| options.resume);
    let progress = TakeoverProgress::begin(&store, interrupted_epoch).await?;
    let settled = settle(&store, progress, (&options, level), (&away, CLAIMED), output).await?;
    claimed.finish().await?;
    if !options.lost_cell.is_empty() {
        output.note("A revocation, a block or a removal that only a lost cell had logged cannot be repeated.");
    }
    let mut value = report(&store, settled, output);
    if let Some(found) = engines.disks.found() {
        value["missing_disks"] = missing_disks.into();
        for address in found.servers_left_behind(epoch).await {
            eprintln!(
                "WARNING: the disk server {address} has not joined this store, so it takes no \
                 packs; give it these settings, and restart it"
            );
        }
    }
    Ok(value)
}

/// Mends the records and repeats the logs. A refusal names the disks that are `away`, and says that the
/// store is left in this `state`.
async fn settle(
    store: &Store,
    progress: TakeoverProgress,
    (options, level): (&Options, FormatLevel),
    (away, state): (&str, &str),
    output: Output,
) -> Result<Settled> {
    let mut packs = relink(store, &progress).await?;
    let catalog = Catalog::new(store.clone());
    let collector = Collector::new(store.clone(), catalog.clone(), Default::default());
    let mut files =
        collector.find_unreadable(std::mem::take(&mut packs.doubtful), &progress).await?;
    let brought_back =
        repeated_removals::bring_back(&mut files.forgotten, &options.bring_back, state)?;
    collector.lose_unrepeated(&mut files, &brought_back).await?;
    if level >= FormatLevel::FIVE {
        files.forgotten.iter_mut().for_each(|it| it.current_and_unasked.clear());
    }
    progress.discard().await?;
    let accounts = Accounts::new(store.metadata().clone(), []);
    let revoked = RevocationLog(store.objects()).replay(&accounts).await?;
    let blocked = BlockLog(store).replay().await?;
    let narrowed = RevokedRightsLog(store).replay(&accounts, &catalog).await?;
    let lost = &files.lost;
    require_consent(&files, &narrowed.unknown, options.give_up.as_deref(), (away, state))?;

    RevokedRightsLog(store).give_up(&narrowed).await?;
    if !lost.is_empty() && withdraw_release(store.metadata()).await? {
        output.note("The legacy hub may have these files. Keep it until `tessera migrate verify` has passed again, or start the nodes without it if it is gone.");
    }
    // Even under `--quiet`, and before the purge, after which another attempt would not find them.
    for (repository, key) in files.absent_keys.iter().filter(|_| !output.json) {
        eprintln!(
            "Absent, since it was overwritten or deleted and then collected: {repository} {key:?}"
        );
    }
    for line in repeated_removals::describe(&files.forgotten).0.iter().filter(|_| !output.json) {
        eprintln!("{line}");
    }
    let beyond_recall = repeated_removals::repeat(store, &catalog, &files).await?;
    let squashed = repeated_squashes::repeat(store, &catalog, &files.forgotten).await?;
    for one in squashed.iter().filter(|_| !output.json) {
        eprintln!("{}", one.describe());
    }
    collector.give_up(&files).await?;
    // A store with one group has gone back as a whole.
    let is_out_of_step =
        store.metadata().groups() > 1 && store.metadata().noted_loss().await?.is_some();
    if is_out_of_step && mend_after_loss(store, &catalog).await? {
        output
            .note("The legacy hub may be needed again. Run `tessera migrate start` and `verify`, or `detach --unverified` if it is gone.");
    }
    let have_absent_keys = files.absent_keys.iter().filter_map(|(name, _)| name.parse().ok());
    let have_absent_keys = Vec::from_iter(have_absent_keys);
    for bucket in mend_after_restore(store, &catalog, !lost.is_empty(), &have_absent_keys).await? {
        output.note(format!(
            "Keep the legacy bucket {bucket}, and give it to the nodes, until `tessera migrate verify` has passed again."
        ));
    }
    for name in ["", tessera_bucket_takeover::ORDERS] {
        let orders = Orders::named(name, store.metadata().clone(), Default::default());
        let repeated = orders.repeat_no_switch(store.objects()).await;
        if repeated.map_err(|error| Error::new(ErrorKind::Retry, error))? {
            output.note("A `tessera migrate start --no-switch` that was given since the backup has been repeated.");
        }
        if orders.pause_after_restore().await.map_err(tessera_hub_takeover::Error::from)? {
            output.note("The migration is paused. Repeat any `tessera migrate start --no-switch` that release 0.4 or an earlier one was given since the backup, and then run `tessera migrate resume`.");
        }
    }
    tessera_keyspace::skip_forgotten_epochs(store).await?;
    let public_on_the_hub = catalog.unswitched_kept_private().await?;
    Ok(Settled {
        packs,
        files,
        beyond_recall,
        squashed,
        revoked,
        blocked,
        narrowed: narrowed.repeated,
        public_on_the_hub,
    })
}

fn report(store: &Store, settled: Settled, output: Output) -> Value {
    let Settled {
        packs: found,
        files,
        beyond_recall,
        squashed,
        revoked,
        blocked,
        narrowed,
        public_on_the_hub,
    } = settled;
    let (lost, epoch) = (&files.lost, store.objects().owner().epoch);
    output.note(format!(
        "{} pack(s) had moved, {} file(s) were recovered, and {} were given up.",
        found.moved,
        files.recovered,
        lost.len()
    ));
    let removed: usize = files.removed.values().map(Vec::len).sum();
    if removed > 0 {
        output.note(format!(
            "{removed} file(s) had been purged or deleted since, and swept. They are purged here too."
        ));
    }
    let (_, repeated) = repeated_removals::describe(&files.forgotten);
    if let Some(way_back) = repeated_removals::way_back(repeated.len(), &beyond_recall) {
        output.note(way_back);
    }
    if revoked > 0 {
        output
            .note(format!("{revoked} token(s) had been revoked since. They are revoked here too."));
    }
    if blocked > 0 {
        output
            .note(format!("{blocked} file(s) had been blocked since. They are blocked here too."));
    }
    if narrowed > 0 {
        output.note(format!(
            "Rights had been narrowed {narrowed} time(s) since. They are narrowed here too."
        ));
    }
    // Even under `--quiet`.
    for name in public_on_the_hub.iter().filter(|_| !output.json) {
        eprintln!(
            "Private here, but the legacy hub's again, and perhaps public there. Make it private on \
             that hub too, or switch it before anybody pushes to it: {name}"
        );
    }
    if store.objects().cells_ever().len() > 1 {
        let (copies, cells) = (store.objects().layout().copies, store.objects().cells().len());
        let kept = match copies > cells {
            true => format!(
                "The backup asks for {copies} copies of each pack, but only one cell is left. Add another, \
                 or run `tessera cell copies 1`."
            ),
            false => format!("Each pack is kept in {copies} of {cells} cell(s)."),
        };
        output.note(format!(
            "{kept} Apart from retirements, any `tessera cell` order since the backup must be given again."
        ));
    }
    output.note("Start the nodes, and run `tessera check`.");
    output.note("Collection is on hold until `tessera backup release`.");
    let absent_keys = Vec::from_iter(
        files
            .absent_keys
            .iter()
            .map(|(repository, key)| json!({ "repository": repository, "key": key })),
    );
    json!({
        "epoch": epoch,
        "moved_packs": found.moved,
        "swept_packs": found.swept,
        "recovered_files": files.recovered,
        "purged_files": removed,
        "repeated_removals": repeated,
        "repeated_squashes": squashed,
        "revoked_tokens": revoked,
        "blocked_files": blocked,
        "narrowings": narrowed,
        "absent_keys": absent_keys,
        "given_up": lost,
        "public_on_the_legacy_hub": Vec::from_iter(public_on_the_hub.iter().map(ToString::to_string)),
    })
}

fn open_source(directory: PathBuf) -> Result<Arc<dyn Bucket>> {
    if !directory.is_dir() {
        let problem = format!("{} is not a directory", directory.display());
        return Err(Error::new(ErrorKind::NotFound, problem));
    }
    Ok(Arc::new(DirectoryBucket::open(directory)?))
}

/// Refuses to lose anything, unless `give_up` is the code of exactly these losses.
fn require_consent(
    found: &Unreadable,
    unknown: &[RepositoryId],
    give_up: Option<&str>,
    (away, state): (&str, &str),
) -> Result<()> {
    let (lost, doubts) = (&found.lost, repeated_removals::doubts(found));
    let files = lost.iter().map(|file| format!("{} {}\n", file.repository, file.sha256));
    let repositories: String = unknown.iter().map(|id| format!("  {id}\n")).collect();
    let lines = files.collect::<String>() + &repositories + &doubts;
    let code = hex::encode(&Sha256::of(lines.as_bytes()).as_bytes()[..6]);
    if lines.is_empty() || give_up == Some(&code) {
        return Ok(());
    }
    let mut message = String::new();
    if !doubts.is_empty() {
        message += &format!(
            "The log does not say what became of these:\n{doubts}If you go on, the named files and \
             repositories are removed. They can be undeleted, except in a bucket or a repository that \
             had not switched in the backup. To keep a repository as the backup has it, give --bring-back and its name.\n"
        );
    }
    if !unknown.is_empty() {
        message += &format!(
            "{} repositories that this store lacks were made private, and the log does not say which \
             they are:\n{repositories}Any that came from a legacy hub will come back as it is there, \
             so have their owners make them private on that hub first. If the store never had a \
             legacy hub, nothing is lost by going on.\n",
            unknown.len()
        );
    }
    let line = |file: &DamagedFile| {
        let path = file.path.as_deref().unwrap_or("(not committed)");
        format!("  {} {path} {}: {}\n", file.repository, file.sha256, file.problem)
    };
    message += &match lost.len() {
        0 => format!("{state}. To go on, run this again with --give-up {code}"),
        count if !away.is_empty() => format!(
            "{count} file(s) need chunks that are on no disk that answers:\n{}{away}{state}. Start \
             those disks' servers, name any that has moved with --disk-server, and run this again. \
             If the disks are gone for good, run it again with --give-up {code}",
            lost.iter().map(line).collect::<String>(),
        ),
        count => format!(
            "{count} file(s) need chunks that are in none of the cells:\n{}{state}. Check that \
             [[cells]] names every bucket, and run this again. If the chunks are gone for good, run \
             it again with --give-up {code}",
            lost.iter().map(line).collect::<String>(),
        ),
    };
    Err(Error::new(ErrorKind::Corrupt, message))
}
