//! The operator retires etcd groups and adds them again, beside all other faults. It excuses no failure.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::Cluster;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep_until};

use super::orders::until;
use super::{Kind, Nemesis};
use crate::history::Fault;

impl Nemesis<'_> {
    /// Returns after `end`, once no partition is left to move.
    pub(super) async fn keep_regrouping(&self, mut random: StdRng, end: Instant) -> Result<()> {
        let Some(cluster) = self.stage.cluster().filter(|_| self.kinds.contains(&Kind::Regroup))
        else {
            return Ok(());
        };
        loop {
            // Faults of a group that is out of use test nothing, so it comes back at once.
            let is_whole = self.groups_in_use(cluster).await?.len() == self.group_turns.len();
            let rest = if is_whole { random.random_range(0.0..4.0) } else { 0.0 };
            let rested = Instant::now() + Duration::from_secs_f64(rest);
            if rested >= end {
                return Ok(());
            }
            sleep_until(rested).await;
            let start_us = self.recorder.now_us();
            let target = self.add_or_retire(cluster, &mut random).await?;
            eprintln!("  regroup: {target}");
            until(self.stage, &["etcd", "groups"], |it| it["done"] == true).await?;
            self.recorder.fault(Fault {
                kind: Kind::Regroup.name(),
                role: "operator".into(),
                target,
                servers: Vec::new(),
                start_us,
                end_us: self.recorder.now_us(),
                damaged_us: None,
            });
        }
    }

    /// Gives one order, and says which. Any fault may strike while it is carried out.
    async fn add_or_retire(&self, cluster: &Cluster, random: &mut StdRng) -> Result<String> {
        let _no_restore = self.turn.read().await;
        let in_use = self.groups_in_use(cluster).await?;
        let order = match (0..self.group_turns.len()).find(|it| !in_use.contains_key(it)) {
            Some(unused) => {
                let _turn = self.group_turns[unused].lock().await;
                cluster.found_etcd_group_again(unused).await?;
                format!("add-group {}", cluster.etcd_urls(unused).join(" "))
            }
            None => {
                let number = in_use.values().filter(|number| **number != 1).choose(random);
                format!("retire-group {}", number.context("the store has only its first group")?)
            }
        };
        let command = format!("etcd {order} --no-wait");
        until(self.stage, &Vec::from_iter(command.split(' ')), |_| true).await.map(|_| order)
    }

    /// The store's number for each of the cluster's groups that it has not retired.
    async fn groups_in_use(&self, cluster: &Cluster) -> Result<BTreeMap<usize, u64>> {
        let answer = until(self.stage, &["etcd", "groups"], |_| true).await?;
        let groups = answer["groups"].as_array().into_iter().flatten();
        let in_use = groups.filter(|it| it["state"] != "retired").map(|group| {
            Some((cluster.etcd_group_at(group["urls"][0].as_str()?)?, group["number"].as_u64()?))
        });
        in_use.collect::<Option<_>>().with_context(|| format!("a group is unknown: {answer}"))
    }
}
