//! The migration's reports, in words.

use std::time::Duration;

use tessera_hub_takeover::{
    AccountStatus, Blocked, Cause, CompletenessEvidence, LegacyOnlyUsage, MigrationPhase, Plan,
    RepositoryStatus, SetAside, Status, Use, Verification,
};

use crate::output::table;
use crate::units::{self, bytes};

const LISTED_ACCOUNTS: usize = 10;
const LISTED_OWNERS: usize = 20;
const LISTED_LOSSES: usize = 3;
const LISTED_USES: usize = 20;

pub(super) fn limit(bytes_per_second: Option<u64>) -> String {
    bytes_per_second.map_or("none".to_owned(), |rate| format!("{}/s", bytes(rate)))
}

pub(super) fn plan(plan: &Plan) -> String {
    let about = if plan.sampled_repositories < plan.repositories { "about " } else { "" };
    let saved = plan.bytes.saturating_sub(plan.stored_bytes);
    let percent = 100.0 * saved as f64 / plan.bytes.max(1) as f64;
    [
        format!("Repositories  {}", plan.repositories),
        format!("Large files   {about}{}, holding {}", plan.files, bytes(plan.bytes)),
        format!(
            "Stored here   about {}, saving {} ({percent:.0}%)",
            bytes(plan.stored_bytes),
            bytes(saved)
        ),
        format!(
            "Duration      about {} at {}/s",
            seconds(plan.seconds),
            bytes(plan.bytes_per_second)
        ),
        format!(
            "Sample        {} from {} repositories",
            bytes(plan.sampled_bytes),
            plan.sampled_repositories
        ),
    ]
    .into_iter()
    .chain(only_there(&plan.only_there))
    .chain(plan.losses.iter().map(|it| {
        let (kind, names) =
            (&it.kind, some_of(&it.examples, LISTED_LOSSES, it.repositories as usize));
        format!("WILL BE LOST  {kind}, in {names}: {}", it.consequence)
    }))
    .chain(plan.obstacles.iter().map(|it| format!("BLOCKS        {it}")))
    .chain(plan.unseen.iter().map(|it| format!("NOT CHECKED   {it}")))
    .collect::<Vec<_>>()
    .join("\n")
}

/// The first of some names, of which there are `all`.
fn some_of(names: &[String], most: usize, all: usize) -> String {
    let shown = &names[..names.len().min(most)];
    match all - shown.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

/// What people reach only through the legacy hub.
fn only_there(found: &LegacyOnlyUsage) -> Vec<String> {
    let names = |uses: &[Use], has_more: bool| {
        let names = Vec::from_iter(uses.iter().take(LISTED_USES).map(|it| &*it.what)).join(", ");
        let has_more = has_more || uses.len() > LISTED_USES;
        names + if has_more { " and more, which --json lists" } else { "" }
    };
    let git = format!(
        "Used by git   {}. Git goes on working after the switch, with a token as its password",
        names(&found.by_git, found.more_by_git)
    );
    let routes = format!(
        "Passed on     {}. These end with the legacy hub, and for a repository at its switch",
        names(&found.routes, false)
    );
    let lines = [(git, &found.by_git), (routes, &found.routes)];
    lines.into_iter().filter(|(_, uses)| !uses.is_empty()).map(|(line, _)| line).collect()
}

pub(super) fn progress(status: &Status) -> String {
    let tally = &status.repositories;
    let (all, copied) = (tally.switched + tally.unswitched(), bytes(tally.copied_bytes()));
    let pace = match (status.phase, status.seconds_left) {
        (MigrationPhase::Paused, _) => ", paused".to_owned(),
        (_, Some(left)) => {
            format!(" at {}/s, about {} left", bytes(status.bytes_per_second), seconds(left))
        }
        (_, None) => String::new(),
    };
    format!("{} of {all} repositories switched, {copied} copied{pace}", tally.switched)
}

pub(super) fn set_aside(all: &[SetAside]) -> String {
    if all.is_empty() {
        return "No repository is set aside.".to_owned();
    }
    let rows = all.iter().map(|SetAside { repository, legacy_id, since, cause }| {
        let cause = match cause {
            Cause::Renamed => "it was renamed, and is migrated under its new name",
            Cause::UnconfirmedDeletion => "a gateway forwarded its deletion, and got no answer",
            Cause::BeforeTheStart => "it may have been deleted directly, before the start",
            Cause::Unexplained => "none is known",
        };
        [repository.to_string(), legacy_id.clone(), units::date(*since), cause.to_owned()]
    });
    table(["REPOSITORY", "LEGACY ID", "DENIED SINCE", "CAUSE"], rows)
}

pub(super) fn blocked(blocked: &[Blocked]) -> impl Iterator<Item = String> {
    blocked.iter().flat_map(|Blocked { repository, problems }| {
        problems.iter().map(move |problem| format!("BLOCKED       {repository}: {problem}"))
    })
}

pub(super) fn status(status: &Status) -> String {
    let tally = &status.repositories;
    let phase = match status.phase {
        MigrationPhase::NotStarted if status.is_of_buckets => {
            "not started: the legacy buckets have authority over everything"
        }
        MigrationPhase::Verified if status.is_of_buckets => {
            "verified: the legacy buckets can be turned off"
        }
        MigrationPhase::NotStarted => "not started: the legacy hub has authority over everything",
        MigrationPhase::Running => "running",
        MigrationPhase::Paused => "paused; go on with `tessera migrate resume`",
        MigrationPhase::Idle => {
            "all that was asked for is done; take the rest with `tessera migrate start`"
        }
        MigrationPhase::Switched => "every repository is switched; run `tessera migrate verify`",
        MigrationPhase::Verified => "verified: the legacy hub can be turned off",
    };
    let mut lines = vec![
        format!("Migration     {phase}"),
        format!(
            "Repositories  {} switched, {} converting ({} copied and waiting, {} blocked), {} legacy{}",
            tally.switched,
            tally.converting,
            tally.converted,
            tally.blocked,
            tally.legacy,
            if status.complete { "" } else { " so far" }
        ),
        format!(
            "Copied        {} of {} found",
            bytes(tally.copied_bytes()),
            bytes(tally.found_bytes)
        ),
        format!(
            "Rate          {}/s, limit {}",
            bytes(status.bytes_per_second),
            limit(status.limit_bytes_per_second)
        ),
    ];
    if !status.frozen_buckets.is_empty() {
        let names = status.frozen_buckets.join(", ");
        lines.push(format!("Way back      ended for {names}: from its freeze on, a repository's writes go to Tessera alone"));
    }
    let requests = status.limit_requests_per_second;
    lines.extend(requests.map(|limit| format!("Requests      at most {limit} a second")));
    lines.extend(status.seconds_left.map(|left| format!("Time left     about {}", seconds(left))));
    lines.extend(blocked(&status.blocked));
    lines.extend(only_there(&status.only_there));
    let row = |AccountStatus { account, tally }: &AccountStatus| {
        let [switched, converting, legacy, blocked] =
            [tally.switched, tally.converting, tally.legacy, tally.blocked]
                .map(|count| count.to_string());
        [
            account.clone(),
            switched,
            converting,
            legacy,
            blocked,
            bytes(tally.copied_bytes()),
            bytes(tally.left_bytes),
        ]
    };
    if !status.accounts.is_empty() {
        let headings = ["ACCOUNT", "SWITCHED", "CONVERTING", "LEGACY", "BLOCKED", "COPIED", "LEFT"];
        lines.extend([
            String::new(),
            table(headings, status.accounts.iter().take(LISTED_ACCOUNTS).map(row)),
        ]);
    }
    lines.join("\n")
}

pub(super) fn repository(status: &RepositoryStatus) -> String {
    let authority = match &*status.authority {
        "tessera" => "Tessera",
        _ if status.repository.ends_with(".s3") => "the legacy bucket",
        _ => "the legacy hub",
    };
    let mut lines = vec![
        format!("Repository    {}", status.repository),
        format!("Authority     {authority}"),
        format!("Stage         {}", format!("{:?}", status.stage).to_lowercase()),
    ];
    lines.extend(status.found_bytes.map(|found| {
        format!(
            "Copied        {} of {}",
            bytes(found.saturating_sub(status.left_bytes)),
            bytes(found)
        )
    }));
    lines.extend(status.waiting_for.iter().map(|what| format!("Waiting for   {what}")));
    lines.join("\n")
}

pub(super) fn verification(report: &Verification) -> String {
    let compared = match report.keys {
        Some(keys) => format!("{keys} keys"),
        None => format!("{} commits", report.commits),
    };
    let is_of_hub = report.keys.is_none();
    let mut lines = vec![
        format!("Compared      {} repositories, {compared}", report.repositories),
        format!("Read back     {} files, {}", report.files, bytes(report.bytes)),
    ];
    let grounds = basis(&report.basis).filter(|_| is_of_hub);
    lines.extend(grounds.map(|ground| format!("Rests on      {ground}")));
    let earlier = &report.read_earlier;
    lines.extend(earlier.oldest.map(|oldest| {
        format!(
            "Rests on      earlier runs' reads of {} of these files ({}), begun up to {} ago. Their \
             objects have not changed since; --reread-all reads them again",
            earlier.files,
            bytes(earlier.bytes),
            seconds(oldest.age().as_secs())
        )
    }));
    for (label, findings) in
        [("NOTE", &report.notes), ("WAIVED", &report.waived), ("PROBLEM", &report.problems)]
    {
        lines.extend(
            findings.iter().map(|it| format!("{label:14}{}: {}", it.repository, it.message)),
        );
    }
    lines.extend(report.unseen.iter().map(|it| format!("NOT CHECKED   {it}")));
    let import = "; see `tessera migrate import-tokens --help`";
    for (start, names, end) in [
        ("No token yet  ", &report.owners_without_tokens, import),
        ("No token yet  the members ", &report.members_without_tokens, import),
        (
            "NOT CHECKED   who lacks a token in ",
            &report.members_unknown,
            ": the legacy hub lists no members",
        ),
    ] {
        let line = format!("{start}{}{end}", some_of(names, LISTED_OWNERS, names.len()));
        lines.extend((!names.is_empty()).then_some(line));
    }
    lines.extend(only_there(&report.only_there));
    lines.extend(report.passed.then(|| conclusion(report)));
    lines.join("\n")
}

/// What the legacy store is called.
pub(super) fn legacy(report: &Verification) -> &'static str {
    if report.keys.is_some() { "legacy bucket" } else { "legacy hub" }
}

fn conclusion(report: &Verification) -> String {
    let legacy = legacy(report);
    if report.legacy_can_be_turned_off {
        format!("The {legacy} can be turned off.")
    } else if report.unswitched > 0 {
        format!(
            "All that was copied reads back. The {legacy} must stay on, because {} of these \
             repositories have not switched: `tessera migrate start` switches them.",
            report.unswitched
        )
    } else if report.keys.is_some() && !report.unseen.is_empty() {
        "The legacy bucket must stay on until you have dealt with all that is NOT CHECKED."
            .to_owned()
    } else if report.whole && report.keys.is_some() {
        "New prefixes still go to the legacy bucket: run `tessera migrate start` for all."
            .to_owned()
    } else if report.whole {
        format!(
            "The {} repositories that this token sees have been moved, but nothing shows that it \
             sees everything: an ordinary user's token, or a hub without its disk, would look the \
             same. If you know that it does, run `tessera migrate waive operator-token unproved`, \
             and verify again.",
            report.basis.listed
        )
    } else {
        format!("These repositories no longer need the {legacy}.")
    }
}

fn basis(basis: &CompletenessEvidence) -> impl Iterator<Item = String> {
    let steady = match basis.listing_was_steady {
        true => "was the same twice in a row",
        false => "kept changing",
    };
    let spaces = if basis.spaces_were_listed { "" } else { "; it has no list of spaces" };
    let listing =
        format!("the hub's listing of {} repositories, which {steady}{spaces}", basis.listed);
    let holder = basis.token_holder.as_deref().unwrap_or("no user");
    let token = match &basis.token_proved_on {
        Some(name) => {
            format!("the token of {holder}, which was allowed to write to another owner's {name}")
        }
        None => format!("the token of {holder}, which nothing shows to be an operator's"),
    };
    let inventory = match basis.inventory {
        None => {
            "no inventory, so it knows only the repositories that the hub has shown, and the old \
                 names and tokens that gateways have seen"
                .to_owned()
        }
        Some(entries) => format!("your inventory of {entries} names and tokens"),
    };
    [listing, token, inventory].into_iter()
}

fn seconds(count: u64) -> String {
    units::duration(Duration::from_secs(count))
}
