//! What the measurements of the main job under a fault have in common.

use anyhow::{Result, bail};
use tokio::time::Instant;

use super::table::Table;
use crate::main_job::estate::Estate;
use crate::main_job::lateness::spent_ms;
use crate::main_job::load::{Share, play};
use crate::main_job::operate::{operate, watch};
use crate::main_job::record::{Class, Outcome, Record, Sample};
use crate::main_job::workload::{ON_TIME_SHARE, Workload};
use crate::site::Site;

/// So many pulls are described, with those that waited longest first.
const MOST_DESCRIBED: usize = 20;

/// Runs the main job from `start`, beside a `fault`. It fails on a wrong answer, and prints where the
/// notable pulls spent their time.
pub(super) async fn play_beside<T>(
    fault: impl Future<Output = Result<T>>,
    (workload, estate, share): (Workload, &Estate, Share),
    site: &Site,
    start: Instant,
    is_notable: impl Fn(&Sample) -> bool,
) -> Result<(Record, T)> {
    let daemons = site.daemons();
    let (played, operated, watched, outcome) = tokio::try_join!(
        play(workload, estate, &site.gateways, share, start),
        operate(workload, estate, &site.operators, start),
        async { Ok(watch(workload, &daemons, start).await) },
        fault,
    )?;
    let record = played.merge(operated)?.merge(watched)?;
    for sample in &record.samples {
        if let Outcome::Wrong(what) = &sample.outcome {
            bail!("a promise was broken: {what}");
        }
    }
    let pulls = record.samples.iter().filter(|it| it.class != Class::Push);
    let mut notable = Vec::from_iter(pulls.filter(|it| is_notable(it)));
    notable.sort_by(|a, b| b.longest_wait_seconds.total_cmp(&a.longest_wait_seconds));
    for (pull, operations) in
        notable.iter().take(MOST_DESCRIBED).zip(record.operations.iter().cycle())
    {
        let mut spent = spent_ms(pull, &operations.phases);
        spent.retain(|_, ms| *ms > 100.0 * pull.seconds);
        let Sample { bytes, start_seconds, longest_wait_seconds, in_backlog, .. } = pull;
        let kind = if *in_backlog { "migrating" } else { "stored" };
        eprintln!(
            "A pull of {bytes} {kind} bytes at {start_seconds:.1} s waited {longest_wait_seconds:.2} s, and spent, in ms: {spent:.0?}"
        );
    }
    record.notes.iter().for_each(|note| eprintln!("{note}"));
    Ok((record, outcome))
}

/// Adds how many pulls there were, and the share that was on time.
pub(super) fn judge_on_time(table: &mut Table, case: &str, pulls: &[&Sample], has_target: bool) {
    let on_time = pulls.iter().filter(|pull| pull.is_on_time()).count() as f64 / pulls.len() as f64;
    table.add(case, "pulls", pulls.len() as f64);
    let figure = table.add(case, "on time, %", 100.0 * on_time);
    if has_target {
        figure.at_least(100.0 * ON_TIME_SHARE);
    }
}

pub(super) fn longest_wait(pulls: &[&Sample]) -> f64 {
    pulls.iter().map(|pull| pull.longest_wait_seconds).fold(0.0, f64::max)
}
