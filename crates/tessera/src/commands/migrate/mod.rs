//! `tessera migrate`.

mod describe;
mod follow;
mod grants;
mod tokens;

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::{Method, Url};
use serde_json::json;
use tessera_admin::routes::migration::{
    Attach, Detach, Dropped, PlanRequest, Rate, Recover, RequestRate, Salvage, Selected, Start,
    StatusQuery, VerifyRequest, Waiver,
};
use tessera_bucket_takeover::Waivable;
use tessera_hub_takeover::{Goal, Plan, Reason, RepositoryStatus, Salvaged, SetAside, Status};
use tessera_runtime::ErrorKind;

use self::grants::Granted;
use crate::confirm::{Confirmation, ask};
use crate::exit::failure;
use crate::operator::Operator;
use crate::output::Output;
use crate::text;
use crate::units::{parse_duration, parse_rate};

const EXAMPLES: &str = "\
Examples:
  tessera migrate plan --rate 7GB/s
  tessera migrate start --rate 7GB/s
  tessera migrate wait && tessera migrate verify";

const START_EXAMPLES: &str = "\
Examples:
  tessera migrate start --rate 50MB/s
  tessera migrate start --account lab --no-switch
  tessera migrate start --repository models/lab/llama";

const STATUS_EXAMPLES: &str = "\
Examples:
  tessera migrate status
  tessera migrate status models/lab/llama
  tessera migrate status --json | jq .blocked";

const VERIFY_EXAMPLES: &str = "\
Examples:
  tessera migrate verify
  tessera migrate verify --account lab
  tessera migrate verify --reread-all
  tessera migrate verify --inventory repositories.txt";

const WAIVE_EXAMPLES: &str = "\
Examples:
  tessera migrate waive models/lab/llama gated
  tessera migrate waive spaces/lab/demo space
  tessera migrate waive '*' convert-refs";

/// Take repositories over from the legacy hub or buckets, while everyone keeps working
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Estimate the size, the saving and the duration from a sample. It changes nothing
    #[command(after_help = "Examples:\n  tessera migrate plan --account lab --rate 1GB/s")]
    Plan {
        #[command(flatten)]
        which: Which,
        /// The limit to assume [default: the one in force]
        #[arg(long, value_parser = parse_rate)]
        rate: Option<u64>,
    },
    /// Begin, or add to what has been begun, or retry what is blocked
    ///
    /// The first start is your word that all writes now pass through gateways. From then on, new
    /// repositories are made here and not on the legacy hub. It cannot be undone, so it first
    /// checks the hub's routes and TESSERA_LEGACY_TOKEN.
    ///
    /// For legacy buckets, it is your word that nobody uses them directly any more, and that URLs
    /// presigned for the old address have expired.
    #[command(after_help = START_EXAMPLES)]
    Start {
        #[command(flatten)]
        which: Which,
        /// A limit for all workers together, or `unlimited` [default: as it is]
        #[arg(long, value_parser = parse_limit)]
        rate: Option<Limit>,
        /// Their requests a second to the legacy hub's API, or `unlimited` [default: as it is]
        #[arg(long, value_name = "N", value_parser = parse_request_limit)]
        request_rate: Option<RequestLimit>,
        /// Copy, but leave authority with the legacy hub until started again without this
        // It keeps the way back open, since a switch cannot be undone; there is no gain to measure.
        // It is off because the migration cannot finish with it. Give it for as long as you may
        // want to back out (journal/migration.md).
        #[arg(long)]
        no_switch: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Stop copying and switching. Clients are served as before
    #[command(after_help = "Examples:\n  tessera migrate pause")]
    Pause,
    /// Go on after a pause
    #[command(after_help = "Examples:\n  tessera migrate resume")]
    Resume,
    /// Change the limit, for copies in progress too
    #[command(
        after_help = "Examples:\n  tessera migrate rate 2GB/s\n  tessera migrate rate unlimited"
    )]
    Rate {
        /// A limit for all workers together, or `unlimited`
        #[arg(value_parser = parse_limit)]
        rate: Limit,
    },
    /// Change the limit on requests. With none, workers still back off when the legacy hub slows
    #[command(after_help = "Examples:\n  tessera migrate request-rate 200")]
    RequestRate {
        /// Requests a second to its API, for all workers together, or `unlimited`
        #[arg(value_name = "N", value_parser = parse_request_limit)]
        rate: RequestLimit,
    },
    /// Show progress, or who has authority over one repository and what blocks its switch
    #[command(after_help = STATUS_EXAMPLES)]
    Status {
        /// models/OWNER/NAME or datasets/OWNER/NAME
        repository: Option<String>,
        /// Show this account's share
        #[arg(long, conflicts_with = "repository")]
        account: Option<String>,
    },
    /// Wait until every repository that was started is switched, or with --no-switch copied
    #[command(after_help = "Examples:\n  tessera migrate wait --account lab --timeout 2h")]
    Wait {
        #[command(flatten)]
        which: Which,
        /// Give up after this long [default: never]
        #[arg(long, value_name = "TIME", value_parser = parse_duration)]
        timeout: Option<Duration>,
    },
    /// Read everything back, compare it with the legacy hub, and say if that can be turned off
    ///
    /// Whatever reached the legacy hub late is imported and reported. All workers share the work.
    /// After `start --no-switch`, it says whether the copies are whole and ready to switch.
    ///
    /// A file that an earlier run read back is not read again, unless its objects have changed or
    /// were found damaged. But disks decay, so a run reads those files too before it says that the
    /// hub can be turned off. To go on where an interrupted run stopped, give --trust-earlier-reads.
    #[command(after_help = VERIFY_EXAMPLES)]
    Verify {
        #[command(flatten)]
        which: Which,
        /// Your own list of the hub's repositories and their old names, one KIND/OWNER/NAME to a line, and
        /// of its tokens, as `token TEXT` or `sha256:HASH`. For a bucket, its keys as BUCKET/KEY. Each must be accounted for
        // It catches a repository that the hub never lists; there is no gain to measure. It is off
        // because only the operator can make the list. Give it before the hub is turned off, if its
        // database can give one (journal/verifying.md).
        #[arg(long, value_name = "FILE")]
        inventory: Option<PathBuf>,
        /// Read every file, even in a run that cannot say that the hub can be turned off
        // It finds decay that left an object's length and time as they were. It is off because it
        // reads the whole store, where a second run otherwise read 0.000 of it, and the run that
        // releases the hub does so anyway. Give it if you doubt the disks (journal/rereading.md).
        #[arg(long)]
        reread_all: bool,
        /// Give your word that no disk has decayed since earlier runs, so that their reads are enough
        // With it, a run that was killed at 80% and the next together read the store 1.02 times. It
        // is off because a file that has decayed since its read would pass. Give it to go on with a
        // run that has just been interrupted (journal/rereading.md).
        #[arg(long, conflicts_with = "reread_all")]
        trust_earlier_reads: bool,
    },
    /// Give your word that the store's legacy hub is at another address
    ///
    /// A node that is restarted with a new address needs no such word, if the hub there holds a
    /// repository that the store already has. Otherwise it does not serve until this is run. Nodes
    /// that still have another address then stop serving, unless their hub passes the same test.
    #[command(after_help = "Examples:\n  tessera migrate attach http://old-hub.internal")]
    Attach {
        /// The address, as nodes are given it with --legacy
        #[arg(value_parser = crate::settings::parse_url)]
        address: Url,
    },
    /// Let nodes serve without --legacy
    ///
    /// This is not needed once `verify` has passed. Use it to give up a hub before the first
    /// `start`, after restarting every node without --legacy, or when the hub has gone for good.
    #[command(after_help = "Examples:\n  tessera migrate detach")]
    Detach {
        /// Although `verify` has not passed. Every repository must have switched
        // It frees the nodes from a hub that can no longer be compared with; there is no gain to
        // measure. It is off because whatever only the hub had is then lost unnoticed. Give it only
        // if the hub has gone for good (journal/attachment.md).
        #[arg(long)]
        unverified: bool,
    },
    /// Let a repository switch, and pass `verify`, in spite of a reason that blocks it
    ///
    /// `status` and `verify` name each reason, and say what waiving it gives up.
    #[command(after_help = WAIVE_EXAMPLES)]
    Waive {
        /// The repository, as `status` or `verify` names it. Some reasons allow '*' for all
        repository: String,
        /// The word before the colon, such as `gated`
        #[arg(value_parser = parse_reason)]
        reason: (&'static str, &'static str),
        /// Take an earlier waiver back. For `missing-file`, copy the files that the hub serves again
        #[arg(long)]
        withdraw: bool,
    },
    /// List the repositories that the legacy hub had and now denies
    ///
    /// Our copy of each is kept whole, and returns by itself if the legacy hub shows it again.
    #[command(after_help = "Examples:\n  tessera migrate set-aside")]
    SetAside,
    /// Give up our copy of a repository that is set aside. This cannot be undone
    #[command(
        after_help = "Examples:\n  tessera migrate drop models/lab/llama 65f1c2a4b7e09d3a5c8e1f20"
    )]
    Drop {
        /// models/OWNER/NAME or datasets/OWNER/NAME
        repository: String,
        /// Its id on the legacy hub, as `set-aside` shows it
        legacy_id: String,
        /// The legacy hub has gone for good: take its silence for a denial, even of a copy that is not set aside
        // It frees the store from a hub that will never answer; there is no gain to measure. It is off
        // because a hub that is only down may have later writes (journal/bugs/empty_stand_in_ends_tokens.md).
        #[arg(long)]
        hub_is_gone: bool,
    },
    /// Serve our copy of a repository that the legacy hub has lost. This cannot be undone
    ///
    /// The copy gets its name back, as it was last imported, and the legacy hub has no more say over it.
    /// Legacy tokens get no rights in it unless --grant names them. Those of its owner are listed afterwards.
    #[command(
        after_help = "Examples:\n  tessera migrate salvage models/lab/llama 65f1c2a4b7e09d3a5c8e1f20 --grant 3f2a9c0b7d1e4a58"
    )]
    Salvage {
        /// models/OWNER/NAME or datasets/OWNER/NAME
        repository: String,
        /// Its id on the legacy hub, as `set-aside` shows it
        legacy_id: String,
        #[command(flatten)]
        granted: Granted,
        /// Go on although some commits or files were never copied
        // It saves the part of a lost repository that was copied; there is no gain to measure. It
        // is off because acknowledged writes are then given up. Give it once the hub cannot bring
        // the repository back (journal/bugs/salvage_drops_acknowledged_tag.md).
        #[arg(long)]
        accept_loss: bool,
        /// The legacy hub has gone for good: take its silence for a denial, even of a copy that is not set aside
        // It frees the store from a hub that will never answer; there is no gain to measure. It is off
        // because a hub that is only down may have later writes (journal/bugs/empty_stand_in_ends_tokens.md).
        #[arg(long)]
        hub_is_gone: bool,
    },
    /// Copy a legacy repository that `verify` calls shadowed, under another name
    ///
    /// The repository that was made here keeps its name. This makes a new one, and then runs `verify`
    /// on the shadowed name, which copies it. If that is interrupted, any later `verify` goes on with it.
    /// Legacy tokens get no rights in it unless --grant names them. Those of its owner are listed afterwards.
    #[command(
        after_help = "Examples:\n  tessera migrate recover models/lab/llama models/lab/llama-old"
    )]
    Recover {
        /// models/OWNER/NAME or datasets/OWNER/NAME, as on the legacy hub
        repository: String,
        /// A name that is not in use
        new_name: String,
        #[command(flatten)]
        granted: Granted,
    },
    /// List or change the legacy tokens that may use a salvaged or recovered repository
    ///
    /// A grant gives no more than the token's scope and its user's roles. Tessera's own tokens need none.
    #[command(
        after_help = "Examples:\n  tessera migrate grant models/lab/llama\n  tessera migrate grant models/lab/llama 3f2a9c0b7d1e4a58:read"
    )]
    Grant {
        /// models/OWNER/NAME or datasets/OWNER/NAME
        repository: String,
        /// A token's id. Add `:read` to let it only read, or `:none` to take its grant back
        #[arg(value_name = "ID", value_delimiter = ',')]
        grants: Vec<String>,
    },
    /// Keep old tokens working that no gateway has seen yet
    ///
    /// Each line is `TOKEN USER [ORG,ORG:read]`. In place of a token it may have `sha256:` and the
    /// token's hash. A token itself is kept encrypted, so that it ends if the legacy hub revokes it.
    #[command(after_help = "Examples:\n  tessera migrate import-tokens tokens.txt")]
    ImportTokens {
        #[command(flatten)]
        terms: tokens::Terms,
        /// The file, or `-` for standard input
        file: PathBuf,
    },
}

#[derive(clap::Args)]
struct Which {
    /// Only this user's or organisation's repositories. May be repeated, or list several with commas
    #[arg(long, value_name = "OWNER", value_delimiter = ',')]
    account: Vec<String>,
    /// Only this repository: models/OWNER/NAME or datasets/OWNER/NAME. May be repeated, or list several with commas
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    repository: Vec<String>,
}

impl From<Which> for Selected {
    fn from(which: Which) -> Self {
        let trimmed = |names: Vec<String>| names.iter().map(|it| it.trim().to_owned()).collect();
        Self { accounts: trimmed(which.account), repositories: trimmed(which.repository) }
    }
}

#[derive(Clone, Copy)]
struct Limit(Option<u64>);

fn parse_limit(text: &str) -> Result<Limit, String> {
    Ok(Limit(if text == "unlimited" { None } else { Some(parse_rate(text)?) }))
}

#[derive(Clone, Copy)]
struct RequestLimit(Option<NonZeroU64>);

fn parse_request_limit(text: &str) -> Result<RequestLimit, String> {
    let number = (text != "unlimited").then(|| text.trim_end_matches("/s").parse()).transpose();
    number.map(RequestLimit).map_err(|_| "give a whole number above 0, or `unlimited`".to_owned())
}

/// The name of a hub's or a bucket's reason, and what waiving it gives up.
fn parse_reason(text: &str) -> Result<(&'static str, &'static str), tessera_hub_takeover::Error> {
    match text.parse::<tessera_bucket_takeover::Reason>() {
        Ok(reason) => Ok((reason.name(), reason.consequence())),
        Err(_) => text.parse().map(|reason: Reason| (reason.name(), reason.consequence())),
    }
}

/// The names in a file, without its blank lines and those that start with `#`.
fn read_inventory(file: &Path) -> Result<Vec<String>> {
    let text = text::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let names = Vec::from_iter(text::entries(&text).map(|(_, line)| tokens::hide_token(line)));
    // A failed export leaves such a file, and it would check nothing.
    if names.is_empty() {
        return Err(failure(ErrorKind::Invalid, format!("{} names no repository", file.display())));
    }
    Ok(names)
}

async fn plan(operator: &Operator, request: &PlanRequest, output: Output) -> Result<Plan> {
    output.note("Listing every repository's files, and sampling their bytes...");
    operator.post("/api/migration/plan", request).await
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    match verb {
        Verb::Plan { which, rate } => {
            let request = PlanRequest { selected: which.into(), bytes_per_second: rate };
            let plan = plan(&operator, &request, output).await?;
            output.result(&plan, describe::plan(&plan));
        }
        Verb::Start { which, rate, request_rate, no_switch, confirmation } => {
            let is_everything = which.account.is_empty() && which.repository.is_empty();
            if is_everything && !no_switch && confirmation.is_needed(output) {
                let bytes_per_second = rate.and_then(|Limit(rate)| rate);
                let request = PlanRequest { selected: Selected::default(), bytes_per_second };
                output.note(describe::plan(&plan(&operator, &request, output).await?));
                ask("Switch every repository to Tessera? This cannot be undone.")?;
            }
            // The limit goes first, so that not one byte is copied without it.
            if let Some(Limit(bytes_per_second)) = rate {
                operator.post::<()>("/api/migration/rate", &Rate { bytes_per_second }).await?;
            }
            if let Some(RequestLimit(requests_per_second)) = request_rate {
                let rate = RequestRate { requests_per_second };
                operator.post::<()>("/api/migration/request-rate", &rate).await?;
            }
            let start = Start {
                selected: which.into(),
                goal: if no_switch { Goal::Convert } else { Goal::Switch },
            };
            operator.post::<()>("/api/migration/start", &start).await?;
            output.result(&start, "Started.");
            output.note("Follow it with `tessera migrate status` or `tessera migrate wait`.");
        }
        Verb::Pause => {
            operator.post::<()>("/api/migration/pause", &()).await?;
            output.result(&json!({ "paused": true }), "Paused.");
        }
        Verb::Resume => {
            operator.post::<()>("/api/migration/resume", &()).await?;
            output.result(&json!({ "paused": false }), "Resumed.");
        }
        Verb::Rate { rate: Limit(bytes_per_second) } => {
            let rate = Rate { bytes_per_second };
            operator.post::<()>("/api/migration/rate", &rate).await?;
            output
                .result(&rate, format!("The limit is now: {}.", describe::limit(bytes_per_second)));
        }
        Verb::RequestRate { rate: RequestLimit(requests_per_second) } => {
            let rate = RequestRate { requests_per_second };
            operator.post::<()>("/api/migration/request-rate", &rate).await?;
            let limit =
                requests_per_second.map_or("none".to_owned(), |it| format!("{it} a second"));
            output.result(&rate, format!("The limit on requests is now: {limit}."));
        }
        Verb::Status { repository: Some(name), .. } => {
            let status: RepositoryStatus =
                operator.get(&format!("/api/migration/repositories/{name}")).await?;
            output.result(&status, describe::repository(&status));
        }
        Verb::Status { repository: None, account } => {
            let request =
                operator.request(Method::GET, "/api/migration")?.query(&StatusQuery { account });
            let status: Status = operator.json(request).await?;
            output.result(&status, describe::status(&status));
        }
        Verb::Wait { which, timeout } => {
            follow::wait(&operator, which.into(), timeout, output).await?
        }
        Verb::Verify { which, inventory, reread_all, trust_earlier_reads } => {
            let inventory = inventory.as_deref().map(read_inventory).transpose()?;
            let request = VerifyRequest {
                selected: which.into(),
                inventory,
                reread_all,
                trust_earlier_reads,
            };
            follow::verify(&operator, &request, output).await?
        }
        Verb::Attach { address } => {
            let attach = Attach { address: address.into() };
            operator.post::<()>("/api/migration/attach", &attach).await?;
            output.result(&attach, "Attached. Nodes with this address serve within a second.");
        }
        Verb::Detach { unverified } => {
            operator.post::<()>("/api/migration/detach", &Detach { unverified }).await?;
            let text = "Detached. Nodes may now run without --legacy.";
            output.result(&json!({ "detached": true }), text);
        }
        Verb::Waive { repository, reason: (reason, consequence), withdraw } => {
            let waiver = Waiver { repository, reason: reason.to_owned(), withdraw };
            operator.post::<()>("/api/migration/waivers", &waiver).await?;
            match withdraw {
                true => output.result(&waiver, "Withdrawn."),
                false => output.result(&waiver, format!("Waived: {consequence}.")),
            }
            if waiver.repository == "*" && !withdraw {
                output.note("Workers notice within ten minutes, or at the next `start`.");
            }
        }
        Verb::SetAside => {
            let all: Vec<SetAside> = operator.get("/api/migration/set-aside").await?;
            output.result(&all, describe::set_aside(&all));
        }
        Verb::Drop { repository, legacy_id, hub_is_gone } => {
            let dropped = Dropped { repository, legacy_id, hub_is_gone };
            operator.post::<()>("/api/migration/drop", &dropped).await?;
            output.result(&dropped, "Dropped. The next collections will free its space.");
        }
        Verb::Salvage {
            repository,
            legacy_id,
            granted: Granted { grants },
            accept_loss,
            hub_is_gone,
        } => {
            let request = Salvage { repository, legacy_id, grants, accept_loss, hub_is_gone };
            let salvaged: Salvaged = operator.post("/api/migration/salvage", &request).await?;
            output.result(&salvaged, format!("Salvaged. It is known to lack {salvaged}."));
            grants::note_candidates(&operator, &request.repository, output).await;
        }
        Verb::Grant { repository, grants } => {
            grants::change(&operator, &repository, grants, output).await?
        }
        Verb::Recover { repository, new_name, granted: Granted { grants } } => {
            let selected =
                Selected { accounts: Vec::new(), repositories: vec![repository.clone()] };
            let request = Recover { repository, new_name, grants };
            operator.post::<()>("/api/migration/recover", &request).await?;
            grants::note_candidates(&operator, &request.new_name, output).await;
            let request = VerifyRequest { selected, ..VerifyRequest::default() };
            follow::verify(&operator, &request, output).await?
        }
        Verb::ImportTokens { file, terms } => {
            tokens::import(&operator, &file, &terms, output).await?
        }
    }
    Ok(())
}
