//! Repeats the purges and deletions that a restore or a takeover has forgotten, and reports them.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tessera_accounts::{AuditEntry, AuditLog};
use tessera_admin::{Error, Result};
use tessera_catalog::{Catalog, RepositoryName};
use tessera_collector::{Forgotten, Unreadable};
use tessera_hub_takeover::RestoredCopies;
use tessera_runtime::{ErrorKind, Timestamp};
use tessera_store::{FileId, PurgeKind, Removal, Removed, RepositoryId, Store};

const FILES_PER_AUDIT_ENTRY: usize = 1000;

/// The repositories whose removals the operator does not want repeated. `None` stands for all.
pub(super) type BringBack = Option<RepositoryName>;

pub(super) fn parse_bring_back(text: &str) -> Result<BringBack, tessera_catalog::Error> {
    (text != "*").then(|| text.parse()).transpose()
}

/// Leaves out the removals from these repositories, under their names in the backup or in the log. It
/// refuses a name that has none, and says that the store is left in this `state`. Returns their ids.
pub(super) fn bring_back(
    all: &mut [Forgotten],
    wanted: &[BringBack],
    state: &str,
) -> Result<BTreeSet<RepositoryId>> {
    let is_meant = |one: &Forgotten, name: &RepositoryName| {
        let name = name.to_string();
        one.name == name || one.requests.iter().any(|(_, it)| it.name == name)
    };
    let is_unused = |name: &&RepositoryName| !all.iter().any(|one| is_meant(one, name));
    if let Some(unused) = wanted.iter().flatten().find(is_unused) {
        let lines = String::from_iter(describe(all).0.iter().map(|it| format!("\n  {it}")));
        let rest = if lines.is_empty() { "" } else { " Without the option, this would be done:" };
        let problem = format!(
            "--bring-back {unused} names nothing that was purged, squashed or deleted since. A dataset is \
             named datasets/OWNER/NAME. {state}.{rest}{lines}"
        );
        return Err(Error::new(ErrorKind::NotFound, problem));
    }
    let mut brought_back = BTreeSet::new();
    for one in all {
        if wanted.iter().any(|it| it.as_ref().is_none_or(|name| is_meant(one, name))) {
            brought_back.extend(one.ours.as_ref().map(|it| it.id));
            one.bring_back();
        }
    }
    Ok(brought_back)
}

/// A line for each thing that only the operator can decide.
pub(super) fn doubts(found: &Unreadable) -> String {
    let mut lines = String::new();
    for one @ Forgotten { name, doubtful_files, is_deletion_doubtful, .. } in &found.forgotten {
        lines.extend(one.current_and_unasked.iter().map(|it| {
            format!("  {name} {it} is a current file again, and was either purged or only pruned\n")
        }));
        lines.extend(
            doubtful_files
                .iter()
                .map(|it| format!("  {name} {it} was purged, and may have been brought back\n")),
        );
        lines.extend(
            is_deletion_doubtful
                .then(|| format!("  {name} was deleted, and may have been undeleted\n")),
        );
    }
    let damaged = |it| format!("  {it} is damaged, and may be of a removal, or of its undoing\n");
    lines + &String::from_iter(found.damaged_entries.iter().map(damaged))
}

/// Returns the names of the repositories in which that cannot be undone.
pub(super) async fn repeat(
    store: &Store,
    catalog: &Catalog,
    found: &Unreadable,
) -> Result<Vec<String>> {
    let mut beyond_recall = Vec::new();
    for one in &found.forgotten {
        // Once the removal is repeated, another attempt would not find these.
        for entry in one.requests.iter().flat_map(|(at, removal)| audit_entries(*at, removal)) {
            AuditLog::put_back(store.metadata(), &entry).await?;
        }
        let theirs = one.on_the_hub.as_ref();
        let copies =
            theirs.map(|(name, legacy_id)| RestoredCopies { store, catalog, name, legacy_id });
        let ours = match (&one.ours, &copies) {
            (None, Some(copies)) => copies.named().await?,
            (ours, _) => ours.clone(),
        };
        let ours = ours.filter(|it| it.authority.is_switched());
        let files = [&one.purged[..], &one.pruned].concat();
        let swept = ours.as_ref().and_then(|it| found.removed.get(&it.id)).into_iter().flatten();
        let swept = BTreeSet::from_iter(swept.copied());
        if let Some(ours) = &ours {
            let whole = files.iter().copied().filter(|it| !swept.contains(it));
            store.keep_remains(ours.id, &Vec::from_iter(whole)).await?;
            store.purge_as(ours.id, &one.pruned, PurgeKind::Prune).await?;
            store.purge_unless_stored(ours.id, &one.unrecorded).await?;
        }
        if let Some(deleted) = &one.undeletable {
            store.purge_from_deleted(deleted.id, &one.purged).await?;
        }
        match (&copies, &ours) {
            _ if one.purged.is_empty() => {}
            (Some(copies), _) => copies.purge(ours.as_ref(), &one.purged).await?,
            (None, Some(ours)) => store.purge(ours.id, &one.purged).await?,
            (None, None) => {}
        }
        if one.is_deleted {
            if let Some(copies) = &copies {
                copies.delete(one.outlives_on_the_hub).await?;
            }
            if let Some(ours) = &ours {
                // Without tombstones, these would keep it from being undeleted.
                let is_pruned =
                    |&sha256: &_| found.pruned.contains(&FileId { repository: ours.id, sha256 });
                let pruned = Vec::from_iter(swept.iter().copied().filter(is_pruned));
                store.purge_as(ours.id, &pruned, PurgeKind::Prune).await?;
                catalog.reuse_old_name(&ours.name).await?;
                catalog.delete(ours).await?;
            }
        }
        let can_be_undone = match &ours {
            Some(ours) if one.is_deleted => {
                let roots = store.roots(ours.id, &Vec::from_iter(swept)).await?;
                roots.iter().all(Option::is_none) && catalog.may_come_back(ours.id).await?
            }
            Some(_) if files.iter().all(|it| swept.contains(it)) => false,
            ours => ours.is_some() || one.undeletable.is_some(),
        };
        beyond_recall.extend((one.removes_anything() && !can_be_undone).then(|| one.name.clone()));
    }
    Ok(beyond_recall)
}

/// What the operator can do about the `repeated` removals, if there are any.
pub(super) fn way_back(repeated: usize, beyond_recall: &[String]) -> Option<String> {
    let offer = "`tessera undelete` can bring back what was deleted or purged again";
    let names = beyond_recall.join(", ");
    let rest = if repeated > beyond_recall.len() {
        format!(" For the others, {offer}.")
    } else {
        String::new()
    };
    match beyond_recall {
        [] => (repeated > 0).then(|| format!("{offer}.")),
        _ => Some(format!(
            "What was removed again from these cannot be undeleted, since it has been collected, or they \
             are buckets or had not switched in the backup: {names}. To keep what is left of it, restore \
             again with --bring-back.{rest}"
        )),
    }
}

fn audit_entries(at: Timestamp, Removal { name, by, what, .. }: &Removal) -> Vec<AuditEntry> {
    let entry = |action: &str, detail: Value| AuditEntry {
        at,
        actor: by.0.clone(),
        token: by.1.clone(),
        node: "restore".to_owned(),
        action: action.to_owned(),
        detail: detail.to_string(),
        status: Some(200),
    };
    let (action, files) = match what {
        Removed::Purged(files) => ("purge", files),
        Removed::Pruned(files) => ("prune", files),
        Removed::History(squash) => {
            return vec![entry("squash", json!({ "repository": name, "branch": squash.branch }))];
        }
        Removed::Repository | Removed::LegacyRepository => {
            return vec![entry("delete", json!({ "repository": name }))];
        }
    };
    let files = Vec::from_iter(files.iter().map(|it| it.0));
    let of_some = |files| entry(action, json!({ "repository": name, "files": files }));
    files.chunks(FILES_PER_AUDIT_ENTRY).map(of_some).collect()
}

/// A line for each repository, and the same for `--json`.
pub(super) fn describe(all: &[Forgotten]) -> (Vec<String>, Vec<Value>) {
    let describe = |one: &Forgotten| {
        let (name, files) = (&one.name, [&one.purged[..], &one.pruned].concat());
        let line = match one.is_deleted {
            true => format!("Deleted again: {name}"),
            false => format!("Purged again: {} file(s) of {name}", files.len()),
        };
        (line, json!({ "repository": name, "deleted": one.is_deleted, "files": files }))
    };
    all.iter().filter(|it| it.removes_anything()).map(describe).unzip()
}
