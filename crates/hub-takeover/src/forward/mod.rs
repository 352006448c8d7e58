//! The same operations, for a repository that the legacy hub has authority over.
//!
//! `authority/forwarding_rule.rs` decides when the legacy hub's answer counts. This module only translates:
//! it sends the request, hides what was purged, and gives the answer the shape of a local one, so that no
//! client can tell which side answered.
//!
//! A read goes out with the caller's own legacy token. One of our own tokens is replaced by the
//! operator's if it may read the repository even when that is private, and otherwise by none. So the
//! legacy hub checks rights in the same step as it answers, and a repository that was made again
//! behind our back, now private, stays hidden.

mod announced_files;
mod batch_download;
mod bytes;
mod conditional_commit;
mod copy_budget;
mod deadline;
mod default_branch;
mod detached_copy;
mod drip;
mod early_copy;
mod find_reading;
mod folders;
mod inline_purges;
mod last_part;
mod list_cursor;
mod listing;
mod mend;
mod objects;
mod part_copies;
mod preupload_check;
mod pulls;
mod purge_race;
mod qualified_refs;
pub(crate) mod queue;
mod reads;
mod rebase;
mod receipts;
mod relay;
mod relayed_parts;
mod repository_pages;
mod sent_early;
mod shard;
mod traits;
mod trees;
mod uploads;
mod writes;

use std::sync::Arc;

use crate::Migration;
use crate::authority::sealed_reads::Shown;
use futures::FutureExt;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_accounts::{Access, Caller, Origin, Signer};
use tessera_catalog::{
    BlobId, Catalog, CommitId, Error as CatalogError, Repository, RepositoryName,
};
use tessera_chunking::Sha256;
use tessera_legacy::{Absent, Credential, Error as LegacyError, LegacyHub, heeding_limits};
use tessera_metadata::Version;
use tessera_migration::needs_quiet;
use tessera_runtime::{Budget, ErrorKind, Loader};
use tessera_store::{FileId, RepositoryId, Store};
use tokio::time::Instant;

pub use find_reading::answer_call;
pub(super) use writes::credential_of;

use tessera_hub::upstream::{Request, hidden};
use tessera_hub::{Error, Hub, Result, Settings, hold};

const CACHED_FILES: usize = 100_000;
/// One account gets half of them.
const COPIES_TO_LEGACY: u64 = 64;

/// What a hub needs in order to forward.
#[derive(Clone)]
pub(crate) struct Forwarding {
    pub(crate) migration: Migration,
    store: Store,
    catalog: Catalog,
    signer: Signer,
    settings: Settings,
    /// The sizes of large files that had no root, since a Xet client comes back with only a hash.
    sizes: Arc<Cache<FileId, u64>>,
    last_parts: Arc<last_part::LastParts>,
    /// The bytes of inline files that this node has read from the legacy hub, by the repository that had them.
    inline_files: bytes::InlineFiles,
    arriving_inline: Arc<bytes::Arriving>,
    mendings: Arc<mend::Mendings>,
    receipts: Arc<receipts::Receipts>,
    full_names: Arc<qualified_refs::FullNames>,
    trees: Arc<trees::Trees>,
    /// The queues of commits that race for a branch.
    queues: queue::Queues,
    busy_heads: Arc<preupload_check::BusyHeads>,
    /// The SHA-256 of inline files that this node has read.
    inline_hashes: Loader<BlobId, Sha256>,
    /// When this node first saw each root that has taken a tombstone's place.
    returns_seen: Arc<Cache<(RepositoryId, Version), Instant>>,
    /// Files that are being sent from the store to the legacy hub.
    copies: Budget,
    fetches: Arc<announced_files::Fetches>,
    detached_copies: Arc<detached_copy::DetachedCopies>,
    part_copies: Arc<part_copies::PartCopies>,
    allowances: Arc<copy_budget::CopyBudgets>,
}

/// One caller's view of one repository on the legacy hub.
#[derive(Clone)]
pub(crate) struct There<'a> {
    hub: &'a Hub,
    forwarding: &'a Forwarding,
    repository: Repository,
    credential: Credential,
    /// A moment before any question was put.
    asked_at: Instant,
    /// All that the hub's answers have told of the repository. Every question must add to it.
    shown: Arc<Mutex<Vec<Shown>>>,
}

impl There<'_> {
    fn legacy(&self) -> &dyn LegacyHub {
        &**self.forwarding.migration.legacy()
    }

    fn saw(&self, shown: Shown) {
        self.shown.lock().push(shown);
    }

    /// Notes the commit that the hub's `answer` gives for a revision, or that it gives none.
    fn saw_revision(&self, revision: &str, answer: Result<Option<CommitId>, &LegacyError>) {
        match answer {
            Err(error) if error.absent() != Some(Absent::Revision) => self.saw(Shown::Unknown),
            _ => self.saw(Shown::Revision(revision.to_owned(), answer.ok().flatten())),
        }
    }
}

impl Forwarding {
    pub(crate) fn new(hub: &Hub, migration: Migration) -> Self {
        Self {
            store: hub.store().clone(),
            catalog: hub.catalog().clone(),
            signer: hub.signer().clone(),
            settings: hub.settings().clone(),
            copies: Budget::new(COPIES_TO_LEGACY),
            fetches: announced_files::Fetches::new().into(),
            detached_copies: detached_copy::DetachedCopies::new(),
            part_copies: Arc::default(),
            allowances: copy_budget::CopyBudgets::new(hub.settings().daily_copy_bytes),
            inline_hashes: Cache::new(CACHED_FILES).into(),
            returns_seen: Cache::new(CACHED_FILES).into(),
            migration,
            sizes: Cache::new(CACHED_FILES).into(),
            last_parts: last_part::LastParts::new().into(),
            inline_files: bytes::inline_files(),
            mendings: Arc::default(),
            arriving_inline: bytes::Arriving::new().into(),
            receipts: receipts::receipts().into(),
            full_names: Arc::default(),
            trees: trees::Trees::new().into(),
            busy_heads: preupload_check::BusyHeads::new().into(),
            queues: queue::Queues::new(hub.store().metadata().clone()),
        }
    }

    /// See `NameRecords::confirm_if_purged`.
    async fn confirm_if_purged(&self, seen: &Repository, files: &[Sha256]) -> Result<()> {
        Ok(self.migration.names.confirm_if_purged(seen, files).await?)
    }

    /// Puts a question to the legacy hub. `None` means that the catalog has the answer after all.
    pub(crate) async fn ask<'a, A, T, F: Future<Output = A>, G: Future<Output = Result<T>>>(
        &'a self,
        request: Request<'a>,
        steps: (impl Fn(There<'a>) -> F, impl Fn(A) -> G),
    ) -> Result<Option<T>> {
        self.ask_about_settings(request, steps, |_, _| true).await
    }

    /// The same, for an answer that shows the repository's settings.
    async fn ask_about_settings<'a, A, T, F: Future<Output = A>, G: Future<Output = Result<T>>>(
        &'a self,
        Request { hub, caller, name, mut seen, access }: Request<'a>,
        (question, complete): (impl Fn(There<'a>) -> F, impl Fn(A) -> G),
        has_settings_of: impl Fn(&T, &Repository) -> bool,
    ) -> Result<Option<T>> {
        let caller = &hub.as_of_now_for(caller, Some((name, access))).await?;
        if access == Access::Write {
            let recheck = || self.migration.names.recheck_after_restore(seen.clone());
            seen = hub.conceal_lack_of_room(caller, name, hold(recheck).await).await?;
        }
        // The question changes nothing, and the hub checks the right to read as it answers. So only
        // a refusal needs a record that has been confirmed.
        if access == Access::Write && hub.admit(caller, name, seen.clone(), access).await.is_err() {
            hub.open(caller, name, access).await?;
        }
        // A local account has rights only in an incarnation that was made for it.
        let own = match caller.acts_for_local(name.owner()) {
            true => hold(|| self.catalog.lookup(name)).await?.filter(|it| it.made_for_local),
            false => None,
        };
        let origin = if own.is_some() { Origin::Both } else { Origin::Legacy };
        let is_insider = caller.may(Access::Read, &name.to_string(), origin);
        let mut credential =
            match caller.relies_on_legacy_hub(Access::Read, &name.to_string(), origin) {
                true => {
                    caller.secret().map_or(Credential::Anonymous, |it| Credential::User(it.into()))
                }
                false if is_insider => Credential::Operator,
                false => Credential::Anonymous,
            };
        let ask = |repository: Repository, credential: &Credential| {
            let private = repository.private.then(|| repository.clone());
            let is_another = own.as_ref().is_some_and(|own| own.id != repository.id);
            let credential = if is_another { Credential::Anonymous } else { credential.clone() };
            let shown = Arc::<Mutex<_>>::default();
            question(There {
                hub,
                forwarding: self,
                repository,
                credential,
                asked_at: Instant::now(),
                shown: shown.clone(),
            })
            .map(|answer| ((private, shown), answer))
        };
        let has_token = matches!(credential, Credential::User(_));
        let complete = |(asked, answer)| complete(answer).map(|answer| (asked, answer));
        let shown = |((_, shown), answer): &((_, Arc<Mutex<Vec<_>>>), Result<T>),
                     ours: &Repository| {
            // The hub may have let an outsider in only by a setting that the switch drops. But it lets
            // guests into a private repository, and strangers into a gated one, whatever it is sent.
            let is_guest = || !ours.private || has_token;
            let is_shut = !is_insider && (ours.private || ours.gated);
            match answer {
                Err(refusal) if is_shut && is_shut_out(refusal) => vec![Shown::Nothing],
                _ if is_shut && !(needs_quiet(ours) && is_guest()) => Vec::new(),
                Ok(answer) if has_settings_of(answer, ours) => shown.lock().clone(),
                Err(error) if error.kind() == ErrorKind::NotFound => shown.lock().clone(),
                Ok(_) | Err(_) => Vec::new(),
            }
        };
        let (rights, asked_at) = (&self.migration.rights, Instant::now());
        let answer = loop {
            // If the hub limits these credentials, a token that has yet to be looked at, or the operator's, may do.
            let may_borrow = matches!(credential, Credential::User(_))
                && is_insider
                && seen
                    .as_ref()
                    .is_some_and(|it| rights.was_let_in_lately(caller, it, Access::Read));
            let may_wait = !(may_borrow || caller.is_anonymous() && caller.spare_token().is_some());
            let ask = |repository| ask(repository, &credential);
            let read = hold(|| self.migration.rule.read(name, seen.clone(), ask, complete, shown));
            match heeding_limits(!may_wait, read).await {
                Ok(Some((_, Err(Error::Legacy(error))))) if may_borrow && error.is_rate_limit() => {
                }
                answer => break answer,
            }
            credential = Credential::Operator;
        };
        let answer = hub.conceal_lack_of_room(caller, name, answer).await?;
        let Some(((private, _), answer)) = answer else { return Ok(None) };
        if let (Some(private), Ok(_), Credential::User(_)) = (&private, &answer, &credential) {
            rights.note_let_in((caller.token_id(), private.id, Access::Read), asked_at);
        }
        // Some errors arise before the hub has checked anybody's rights, such as that for a revision
        // which no URL can hold. They would show that the name exists. And a guest must be noted.
        let must_check = match (&answer, &credential) {
            (_, Credential::Operator) => false,
            (Ok(_), Credential::Anonymous) => {
                private.as_ref().is_some_and(|it| self.catalog.keeps_private(it))
            }
            (Ok(_), Credential::User(_)) => !is_insider,
            (Err(error), _) if is_insider => error.kind() != ErrorKind::Retry,
            (Err(_), _) => true,
        };
        if let Some(private) = private.filter(|_| must_check)
            && let is_recorded = private.is_recorded()
            && let Err(refusal) = hub.admit(caller, name, Some(private), Access::Read).await
        {
            // A stand-in is fresh, and a 507 for its record would show that the name exists.
            if !is_recorded {
                return Err(refusal);
            }
            // The record may have been out of date.
            hub.open(caller, name, Access::Read).await?;
        }
        answer.map(Some).map_err(|error| conceal(caller, name, error))
    }
}

/// Whether the legacy hub has kept its caller out of the whole repository.
fn is_shut_out(error: &Error) -> bool {
    matches!(error, Error::Legacy(refusal)
        if refusal.absent() == Some(Absent::Repository) || matches!(refusal.status(), Some(401 | 403)))
}

/// To someone who may not read it, a repository looks exactly as if it did not exist.
fn conceal(caller: &Caller, name: &RepositoryName, error: Error) -> Error {
    match &error {
        Error::Legacy(refusal) if refusal.absent() == Some(Absent::Repository) => {
            hidden(caller, name)
        }
        _ => error,
    }
}

/// A request in the operator's name was made for a user whom we had admitted. If the legacy hub
/// forbids it, the operator's token is at fault, and the user should try again later.
fn not_the_users_fault(error: Error) -> Error {
    match error {
        Error::Legacy(refusal) if refusal.kind() == ErrorKind::Denied => {
            tessera_legacy::Error::OperatorRejected.into()
        }
        error => error,
    }
}

fn not_uploaded(path: &str) -> Error {
    CatalogError::NotUploaded(path.to_owned()).into()
}
