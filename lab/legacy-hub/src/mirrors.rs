//! Other hubs that do this one's work on generated files: sending, receiving and hashing them.
//!
//! A signed URL carries the file's recipe, so a mirror holds nothing and any of them will do.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::{join, join_all};
use lab_data::Recipe;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::SeedFile;
use crate::objects::{Object, blocking};
use crate::ticket::{Signer, Ticket};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const HASH_TIMEOUT: Duration = Duration::from_secs(20);
/// For each mirror, so that it has work while an answer is on its way.
const HASHES_IN_FLIGHT: usize = 3;

/// A hub's mirrors.
#[derive(Debug)]
pub struct Mirrors {
    /// Each one's URL, and whether it answered its latest probe.
    all: Vec<(String, AtomicBool)>,
    turn: AtomicUsize,
    http: reqwest::Client,
}

impl Mirrors {
    /// The mirrors at these URLs.
    pub fn new(urls: &[String]) -> Result<Self> {
        Ok(Self {
            all: urls.iter().map(|url| (url.clone(), AtomicBool::new(true))).collect(),
            turn: AtomicUsize::new(0),
            http: reqwest::Client::builder().tls_certs_only([]).no_proxy().build()?,
        })
    }

    /// Hashes files for a [`crate::Seeder`], on the mirrors and on this machine's cores. A mirror
    /// that fails gets no more of them.
    pub async fn hash(&self, operator_token: &str, recipes: &[Recipe]) -> Vec<SeedFile> {
        let signer = Signer::new(operator_token, HASH_TIMEOUT * 60);
        let (next, hashed) = (AtomicUsize::new(0), Mutex::new(vec![None; recipes.len()]));
        let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|it| *it < recipes.len());
        let hash_here = async |index: usize| {
            let recipe = recipes[index];
            blocking(move || Object::generated(recipe)).await
        };
        let work = async |mut mirror: Option<&String>| {
            let is_local = mirror.is_none();
            while let Some(index) = (is_local || mirror.is_some()).then(take).flatten() {
                let url = mirror.map(|it| signer.url(it, &Ticket::Hash(recipes[index])));
                let object = match self.fetch_hash(url).await {
                    Some(object) => object,
                    None => {
                        mirror = None;
                        hash_here(index).await
                    }
                };
                hashed.lock()[index] = Some(SeedFile::of(object));
            }
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let remote = self.all.iter().flat_map(|(url, _)| [Some(url); HASHES_IN_FLIGHT]);
        join(join_all(remote.map(work)), join_all((0..cores).map(|_| work(None)))).await;
        hashed.into_inner().into_iter().map(|file| file.expect("every index was taken")).collect()
    }

    async fn fetch_hash(&self, url: Option<String>) -> Option<Object> {
        self.http.get(url?).timeout(HASH_TIMEOUT).send().await.ok()?.json().await.ok()
    }

    /// The mirror that is to send or receive this object. Those that answer take turns.
    pub(crate) fn choose(&self, object: &Object) -> Option<&str> {
        object.recipe?;
        let turns = (0..self.all.len()).map(|_| self.turn.fetch_add(1, Ordering::Relaxed));
        let mut mirrors = turns.map(|turn| &self.all[turn % self.all.len()]);
        mirrors.find(|(_, is_up)| is_up.load(Ordering::Relaxed)).map(|(url, _)| url.as_str())
    }

    /// Keeps finding out which mirrors answer.
    pub(crate) async fn probe(&self) -> std::convert::Infallible {
        let probes = self.all.iter().map(async |(url, is_up)| {
            loop {
                let probe = self.http.get(format!("{url}/laboratory/sent-bytes"));
                is_up.store(probe.timeout(PROBE_TIMEOUT).send().await.is_ok(), Ordering::Relaxed);
                sleep(PROBE_INTERVAL).await;
            }
        });
        join_all(probes).await;
        std::future::pending().await
    }

    /// On a mirror: tells the hub, at a signed URL, that an upload has arrived whole.
    pub(crate) async fn report(&self, url: &str) -> reqwest::Result<()> {
        self.http.post(url).send().await?.error_for_status().map(drop)
    }
}
