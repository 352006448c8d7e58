//! What each legacy token may do, before and after a switch, and when that ends (`docs/migrate/tokens.md`).
//!
//! To *examine* a token is to ask the legacy hub whose it is, and what it may do under each owner.
//! To *try* it is to probe its access to one repository. This folder learns rights in those ways;
//! the `accounts` crate stores them, and `hub/src/access.rs` enforces them.
//!
//! | Question | Files |
//! |---|---|
//! | Whose is a token? | `tokens`, `new_tokens`, `read_budget`, `stored_tokens`, `name_conflicts`, `landmarks`, `earlier_tokens` |
//! | May this request go on now? | `permission_checks`, `first_uses`, `confirmations`, `rechecks`, `appeals`, `own_lists` |
//! | What may it do after the switch? | `trials`, `sweep`, `late_trials`, `due_trials`, `long_rounds`, `swept_lists`, `stand_ins`, `unsupported_scopes` |
//! | Has it ended? | `revocations`, `revalidation`, `single_losses`, `suspect_refusals`, `outage`, `hidden_there` |
//! | May the operator lower its user's role? | `roles` |

mod appeals;
pub(crate) mod confirmations;
mod due_trials;
mod earlier_tokens;
pub(crate) mod first_uses;
mod hidden_there;
mod landmarks;
mod late_trials;
mod long_rounds;
pub(crate) mod name_conflicts;
pub(crate) mod new_tokens;
mod outage;
mod own_lists;
pub(crate) mod permission_checks;
pub(crate) mod read_budget;
mod rechecks;
mod revalidation;
pub(crate) mod revocations;
pub(crate) mod roles;
mod single_losses;
mod stand_ins;
pub(crate) mod stored_tokens;
pub(crate) mod suspect_refusals;
mod sweep;
mod swept_lists;
pub(crate) mod tokens;
mod trials;
pub(crate) mod unsupported_scopes;

use std::sync::Arc;

use quick_cache::sync::Cache;
use tessera_accounts::{Accounts, TokenId};
use tessera_catalog::Catalog;
use tessera_chunking::Sha256;
use tessera_legacy::{LegacyHub, Probe, Window};
use tessera_metadata::Metadata;
use tessera_migration::{Orders, Waivers};
use tokio::time::Instant;

use crate::Settings;
use crate::attachment::fitness::Fitness;
use crate::attachment::turned_off::Availability;
use crate::authority::forwarding_rule::ForwardingRule;
use crate::names::NameRecords;
use crate::names::lookups::Lookups;
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::rights::confirmations::Confirmations;
use crate::rights::first_uses::FirstUses;
use crate::rights::late_trials::Rounds;
use crate::rights::new_tokens::NewTokens;
use crate::rights::outage::Answers;
use crate::rights::own_lists::Bookmarks;
use crate::rights::permission_checks::PermissionChecks;
use crate::rights::read_budget::ReadBudget;
use crate::rights::rechecks::Rechecks;
use crate::rights::revocations::Questions;
use crate::rights::stand_ins::StandIns;
use crate::rights::stored_tokens::StoredTokens;
use crate::rights::suspect_refusals::Refusals;
use crate::rights::unsupported_scopes::Exceptions;
use crate::verify::operator_token::OperatorToken;
use crate::work::pace::Pacer;
use crate::work::queue::Queue;

/// Finds out, remembers and rechecks what legacy tokens may do.
#[derive(Clone)]
pub(crate) struct TokenRights {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) accounts: Accounts,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) refusals: Arc<Refusals>,
    pub(crate) fitness: Fitness,
    pub(crate) settings: Settings,
    pub(crate) orders: Arc<Orders>,
    pub(crate) waivers: Arc<Waivers>,
    pub(crate) questions: Arc<Questions>,
    /// What this node found when it tried a token on an owner's repositories, and when that was.
    pub(crate) tokens_probed: Arc<Cache<(TokenId, String), (Probe, Instant)>>,
    /// When this node's sweeps first saw each token's record, by its digest.
    pub(crate) records_seen: Arc<Cache<Sha256, Instant>>,
    pub(crate) new_tokens: Arc<NewTokens>,
    pub(crate) read_budget: Arc<ReadBudget>,
    pub(crate) confirmations: Arc<Confirmations>,
    pub(crate) rechecks: Arc<Rechecks>,
    pub(crate) answers: Arc<Answers>,
    pub(crate) bookmarks: Arc<Bookmarks>,
    pub(crate) first_uses: Arc<FirstUses>,
    pub(crate) permits: Arc<PermissionChecks>,
    /// The hub's answers to appeals. No other yes will do for one, since it may have been for less.
    pub(crate) appealed: Arc<PermissionChecks>,
    pub(crate) stand_ins: Arc<StandIns>,
    pub(crate) exceptions: Arc<Exceptions>,
    pub(crate) kept_tokens: Arc<StoredTokens>,
    pub(crate) rounds: Arc<Rounds>,
    /// For requests to the legacy hub that no user is waiting for.
    pub(crate) window: Arc<Window>,
    pub(crate) queue: Arc<Queue>,
    pub(crate) pacer: Arc<Pacer>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
    pub(crate) availability: Arc<Availability>,
    pub(crate) operator_token: Arc<OperatorToken>,
    pub(crate) names: Arc<NameRecords>,
    pub(crate) rule: Arc<ForwardingRule>,
}
