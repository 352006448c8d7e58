//! What `tessera backup restore` and `tessera backup take-over` share: claim the cells, compare the
//! pack records with them, and open the store unless files would be lost.

use std::path::PathBuf;
use std::sync::Arc;

use serde_json::{Value, json};
use tessera_accounts::Accounts;
use tessera_admin::{BlockLog, Error, Result, RevocationLog};
use tessera_bucket_takeover::mend_after_restore;
use tessera_catalog::Catalog;
use tessera_chunking::Sha256;
use tessera_collector::{Collector, DamagedFile, TakeoverProgress, relink};
use tessera_hub::RevokedRightsLog;
use tessera_hub_takeover::{mend_after_loss, withdraw_release};
use tessera_metadata::Candidate;
use tessera_objects::{Bucket, Cell, DirectoryBucket, Objects, Owner};
use tessera_ownership::Takeover;
use tessera_runtime::ErrorKind;
use tessera_store::Store;

use crate::node::Engines;
use crate::output::Output;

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
    /// Go on from where the last attempt was interrupted, and do not look again at what it found in order
    // With it, a restore that was killed at 80% cost 1.01 to 1.04 runs in all, and not 1.8. It is
    // off because it would not see what the operator has put right since. Give it after an
    // interruption, if nothing was changed (journal/resuming.md).
    #[arg(long)]
    resume: bool,
}

/// Returns what was found, for `--json`.
pub(super) async fn run(
    candidate: Candidate,
    engines: &Engines,
    options: Options,
    output: Output,
) -> Result<Value> {
    let takeover = Takeover {
        buckets: engines.buckets()?,
        location: engines.location()?,
        copy_from: options.copy_objects_from.map(open_source).transpose()?,
        lost_cells: options
            .lost_cell
            .into_iter()
            .map(Cell)
            .chain(engines.retired_cells())
            .collect(),
        retired_cells: engines.retired_cells(),
    };
    // Once the cells are claimed, neither store can start until the log has been read.
    Objects::new(Owner::default(), takeover.buckets.clone()).check_deletion_log().await?;
    let metadata = candidate.metadata.clone();
    let (taking_over, objects) = takeover.run(candidate).await?;
    let epoch = objects.owner().epoch;
    output.note(format!("The cells are claimed at epoch {epoch}. Looking for every pack."));

    let store = Store::new(metadata, objects, Default::default());
    let interrupted_epoch = taking_over.interrupted_epoch.filter(|_| options.resume);
    let progress = TakeoverProgress::begin(&store, interrupted_epoch).await?;
    let found = relink(&store, &progress).await?;
    let catalog = Catalog::new(store.clone());
    let collector = Collector::new(store.clone(), catalog.clone(), Default::default());
    let files = collector.find_unreadable(found.doubtful, &progress).await?;
    progress.discard().await?;
    let (lost, code) = (&files.lost, code_of(&files.lost));
    if !lost.is_empty() && options.give_up.as_ref() != Some(&code) {
        return Err(refusal(lost, &code));
    }
    if !lost.is_empty() && withdraw_release(store.metadata()).await? {
        output.note("The legacy hub may have these files. Keep it until `tessera migrate verify` has passed again, or start the nodes without it if it is gone.");
    }
    // Even under `--quiet`, and before the purge, after which another attempt would not find them.
    for (repository, key) in files.absent_keys.iter().filter(|_| !output.json) {
        eprintln!(
            "Absent, since it was overwritten or deleted and then collected: {repository} {key:?}"
        );
    }
    collector.give_up(&files).await?;
    // A store with one group has gone back as a whole.
    let is_out_of_step =
        store.metadata().groups() > 1 && store.metadata().noted_loss().await?.is_some();
    if is_out_of_step && mend_after_loss(&store, &catalog).await? {
        output
            .note("The legacy hub may be needed again. Run `tessera migrate start` and `verify`, or `detach --unverified` if it is gone.");
    }
    for bucket in mend_after_restore(&store, &catalog, !lost.is_empty()).await? {
        output.note(format!(
            "Keep the legacy bucket {bucket}, and give it to the nodes, until `tessera migrate verify` has passed again."
        ));
    }
    let accounts = Accounts::new(store.metadata().clone(), []);
    let revoked = RevocationLog(store.objects()).replay(&accounts).await?;
    let blocked = BlockLog(&store).replay().await?;
    let narrowed = RevokedRightsLog(&store).replay(&accounts, &catalog).await?;
    taking_over.finish().await?;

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
    if store.objects().cells_ever().len() > 1 {
        let (copies, cells) = (store.objects().layout().copies, store.objects().cells().len());
        output.note(format!(
            "Each pack is kept in {copies} of {cells} cell(s). Apart from retirements, any `tessera cell` \
             order since the backup must be given again."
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
    Ok(json!({
        "epoch": epoch,
        "moved_packs": found.moved,
        "swept_packs": found.swept,
        "recovered_files": files.recovered,
        "purged_files": removed,
        "revoked_tokens": revoked,
        "blocked_files": blocked,
        "narrowings": narrowed,
        "absent_keys": absent_keys,
        "given_up": lost,
    }))
}

fn open_source(directory: PathBuf) -> Result<Arc<dyn Bucket>> {
    if !directory.is_dir() {
        let problem = format!("{} is not a directory", directory.display());
        return Err(Error::new(ErrorKind::NotFound, problem));
    }
    Ok(Arc::new(DirectoryBucket::open(directory)?))
}

/// The code depends on which files are lost, so it cannot give up more than was listed with it.
fn code_of(lost: &[DamagedFile]) -> String {
    let line = |file: &DamagedFile| format!("{} {}\n", file.repository, file.sha256);
    let lines: String = lost.iter().map(line).collect();
    hex::encode(&Sha256::of(lines.as_bytes()).as_bytes()[..6])
}

fn refusal(lost: &[DamagedFile], code: &str) -> Error {
    let line = |file: &DamagedFile| {
        let path = file.path.as_deref().unwrap_or("(not committed)");
        format!("  {} {path} {}: {}\n", file.repository, file.sha256, file.problem)
    };
    let message = format!(
        "{} file(s) need chunks that are in none of the cells:\n{}No node can open the store yet, \
         and no object was deleted. Check that [[cells]] names every bucket, and run this again. \
         If the chunks are gone for good, run it again with --give-up {code}",
        lost.len(),
        lost.iter().map(line).collect::<String>(),
    );
    Error::new(ErrorKind::Corrupt, message)
}
