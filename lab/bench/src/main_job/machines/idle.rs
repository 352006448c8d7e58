//! How quick an idle cluster is from cold caches, beside nginx on the same machines.

use anyhow::{Result, ensure};
use lab_data::Checkpoint;
use lab_driver::{Client, Protocol};
use tokio::time::Instant;

use crate::main_job::estate::{Estate, TOKEN, path};
use crate::main_job::load::{pull, pull_reference};
use crate::main_job::record::Outcome;
use crate::quantile;

const PULLS: usize = 30;
const SHORT_BYTES: u64 = 64 << 10;
const LONG_BYTES: u64 = 50_000_000;

/// Pulls from a different repository each time, and returns a report.
pub(super) async fn measure(
    estate: &Estate,
    gateways: &[String],
    (servers, reference): (&[String], &Checkpoint),
) -> Result<String> {
    let (long, short): (Vec<_>, Vec<_>) =
        estate.models.iter().partition(|model| model.versions[0].size() >= LONG_BYTES);
    let mut report = "idle and cold, one pull at a time\n".to_owned();
    for (name, models, most_bytes) in [("64 KiB", short, SHORT_BYTES), ("a file", long, u64::MAX)] {
        let (mut ours, mut resolves, mut theirs) = (Vec::new(), Vec::new(), Vec::new());
        for (turn, model) in models.into_iter().take(PULLS).enumerate() {
            let (version, machine) = (model.versions.len() - 1, turn % gateways.len());
            let file = &model.versions[version];
            let range = 0..file.size().min(most_bytes);
            let [gateway, server] = [gateways, servers]
                .map(|urls| Client::new(&urls[machine]).token(TOKEN).model(&model.id));
            let (began, path) = (Instant::now(), path(version));
            let pulling = pull(&gateway, Protocol::WholeFile, &path, file, range.clone());
            let (outcome, exchanges) = lab_driver::traced(pulling).await;
            let outcome = outcome?;
            resolves
                .extend(exchanges.first().map(|it| (it.answered - it.sent).as_secs_f64() * 1e3));
            ours.push(began.elapsed().as_secs_f64() * 1e3);
            let began = Instant::now();
            let other = pull_reference(&server, reference, range).await?;
            theirs.push(began.elapsed().as_secs_f64() * 1e3);
            ensure!([&outcome, &other] == [&Outcome::Verified; 2], "{outcome:?}, {other:?}");
        }
        let ratio = quantile(ours.iter().zip(&theirs).map(|(ours, theirs)| ours / theirs), 0.5);
        let (count, ours, theirs) = (ours.len(), quantile(ours, 0.5), quantile(theirs, 0.5));
        let resolve = quantile(resolves, 0.5);
        report += &format!(
            "  {name}, {count} times: median {ours:.1} ms, {resolve:.1} of them to resolve, and {theirs:.1} from nginx; {ratio:.2} times as long\n"
        );
    }
    Ok(report)
}
