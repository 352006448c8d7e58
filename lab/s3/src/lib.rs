//! An S3 bucket in memory, served on loopback, that misbehaves when a test tells it to.
//!
//! It starts in a millisecond, where Ceph takes many seconds. Like the plainest real servers, it
//! verifies `Content-MD5` and no other checksum. It does not check signatures.
//!
//! ```ignore
//! let cell = S3::start().await?;
//! let config = Config::new("", &[&cell])?;
//! let node = Node::options().args(&config.arguments()).start().await?;
//! cell.misbehave(|request| (request.verb == Verb::Get).then_some(Fault::NotFound));
//! ```

mod fault;
mod serve;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub use fault::{Fault, Request, Verb};

/// The name of the one bucket that each server has.
pub const BUCKET: &str = "cell";

type Rule = Box<dyn FnMut(&Request) -> Option<Fault> + Send>;

/// A running server. It stops when it is dropped.
pub struct S3 {
    /// Its URL.
    pub endpoint: String,
    state: Arc<State>,
    server: JoinHandle<()>,
}

struct State {
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// The keys that are listed, and have no object.
    ghosts: Mutex<BTreeSet<String>>,
    rule: Mutex<Option<Rule>>,
    /// Changes with the rule, which wakes the requests that are held.
    rule_changed: watch::Sender<()>,
    requests: Mutex<Vec<(Request, Option<Fault>)>>,
}

impl S3 {
    /// Starts an empty bucket that answers honestly.
    pub async fn start() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let endpoint = format!("http://{}", listener.local_addr()?);
        let (objects, ghosts, rule, requests) = Default::default();
        let rule_changed = watch::channel(()).0;
        let state = Arc::new(State { objects, ghosts, rule, requests, rule_changed });
        let server = tokio::spawn(serve::serve(listener, state.clone()));
        Ok(Self { endpoint, state, server })
    }

    /// From now on, `rule` is shown each request, and may choose a fault for it.
    pub fn misbehave(&self, rule: impl FnMut(&Request) -> Option<Fault> + Send + 'static) {
        *self.state.rule.lock() = Some(Box::new(rule));
        self.state.rule_changed.send_replace(());
    }

    /// Answers honestly again, also to the requests that are held.
    pub fn behave(&self) {
        self.misbehave(|_| None);
    }

    /// Every request so far, and the fault that it met.
    pub fn requests(&self) -> Vec<(Request, Option<Fault>)> {
        self.state.requests.lock().clone()
    }

    /// How many requests have met a fault.
    pub fn faults(&self) -> usize {
        self.state.requests.lock().iter().filter(|(_, fault)| fault.is_some()).count()
    }

    /// The objects of packs, by key. Their folders are named for two digits of their hashes.
    pub fn packs(&self) -> BTreeMap<String, Bytes> {
        let mut objects = self.edit(|objects| objects.clone());
        objects.retain(|key, _| is_pack(key));
        objects
    }

    /// Removes all [packs](Self::packs), and returns them.
    pub fn lose_packs(&self) -> BTreeMap<String, Bytes> {
        self.edit(|objects| objects.extract_if(.., |key, _| is_pack(key)).collect())
    }

    /// Reads or changes the objects directly, as a failing disk or a careless operator would.
    pub fn edit<T>(&self, edit: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        edit(&mut self.state.objects.lock())
    }

    /// The keys that a [`Fault::Ghost`] has left in the listings.
    pub fn ghosts(&self) -> BTreeSet<String> {
        self.state.ghosts.lock().clone()
    }

    /// Flips one bit of a stored object for good.
    pub fn rot(&self, key: &str, offset: usize) {
        self.edit(|objects| objects.insert(key.into(), fault::flipped(&objects[key], offset)));
    }

    /// This bucket's section of a node's configuration file.
    pub fn section(&self) -> String {
        format!(
            "[[cells]]\nbucket = \"{BUCKET}\"\nendpoint = \"{}\"\n\
             access_key_id = \"key\"\nsecret_access_key = \"secret\"\n",
            self.endpoint
        )
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        self.server.abort();
    }
}

fn is_pack(key: &str) -> bool {
    key.find('/') == Some(2)
}

/// A node's configuration file. It is removed when it is dropped.
pub struct Config(NamedTempFile);

impl Config {
    /// A file that has `settings`, followed by these cells in order.
    pub fn new(settings: &str, cells: &[&S3]) -> Result<Self> {
        let config = Self(NamedTempFile::with_suffix(".toml")?);
        config.rewrite(settings, cells).map(|()| config)
    }

    /// Changes the file, for a node's next start.
    pub fn rewrite(&self, settings: &str, cells: &[&S3]) -> Result<()> {
        let sections: String = cells.iter().map(|cell| cell.section()).collect();
        Ok(std::fs::write(self.0.path(), format!("{settings}\n{sections}"))?)
    }

    /// The arguments that give it to a command.
    pub fn arguments(&self) -> [&str; 2] {
        ["--config", self.0.path().to_str().expect("temporary files have plain names")]
    }
}
