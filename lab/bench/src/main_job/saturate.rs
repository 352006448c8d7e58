//! The main job's pulls in a closed loop, with nothing else going on. It finds what a cluster can
//! deliver at most, which is the figure to compare between clusters of different sizes.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use lab_driver::Client;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::estate::{Estate, TOKEN, path};
use super::load::{Share, pull};
use super::record::Outcome;
use super::schedule::{Kind, schedule};
use super::workload::{Workload, gigabits};

/// Enough for any cluster that one load machine could saturate.
const GBPS_PER_MACHINE: f64 = 20.0;

#[derive(Debug, Default, Serialize)]
pub(crate) struct Delivered {
    gbps: f64,
    pulls: u64,
    errors: u64,
}

/// Keeps `streams` pulls of switched repositories running, and counts those that end in time.
pub(crate) async fn saturate(
    workload: Workload,
    gateways: &[String],
    share: Share,
    streams: usize,
    start: Instant,
) -> Result<Delivered> {
    let (estate, client) =
        (Arc::new(Estate::of(&workload)), Client::new(&gateways[0]).token(TOKEN));
    let endless =
        Workload { seed: workload.seed + share.index as u64, gbps: GBPS_PER_MACHINE, ..workload };
    let transfers = schedule(&endless, &estate).into_iter();
    let pulls =
        transfers.zip(gateways.iter().cycle().skip(share.index)).filter_map(|(transfer, url)| {
            let (Kind::Pull(range), model) = (transfer.kind, &estate.models[transfer.model]) else {
                return None;
            };
            let (repository, file) =
                (client.at(url).model(&model.id), model.versions[transfer.version].clone());
            (!model.in_backlog).then(|| {
                tokio::spawn(async move {
                    let path = path(transfer.version);
                    let outcome =
                        pull(&repository, transfer.program.protocol(), &path, &file, range.clone())
                            .await;
                    (outcome, range.end - range.start)
                })
            })
        });

    sleep_until(start).await;
    let ended = stream::iter(pulls).buffer_unordered(streams);
    let ended: Vec<_> = ended.take_until(sleep_until(start + workload.duration())).collect().await;
    let mut delivered = Delivered::default();
    for pull in ended {
        let (outcome, bytes) = pull?;
        ensure!(!matches!(outcome, Ok(Outcome::Wrong(_))), "a promise was broken: {outcome:?}");
        if outcome == Ok(Outcome::Verified) {
            delivered.pulls += 1;
            delivered.gbps += gigabits(bytes as f64) / workload.duration().as_secs_f64();
        } else {
            delivered.errors += 1;
        }
    }
    Ok(delivered)
}
