//! A durable stand-in for the whole-file hub that Tessera takes over from.
//!
//! It offers what that hub offers and no more: no change feed, no lock, no read-only switch, and
//! pages that are not a snapshot. It shares no code with the product, so that a mistake cannot be
//! made on both sides and cancel out.
//!
//! `estate` holds the repositories in memory, `journal` makes each change durable, and `objects`
//! keeps large files. `routes` hands each request to `browse`, `write`, `upload` or `download`.
//! [`Seeder`] fills a stopped hub much faster than its API could, and [`Mirrors`] share its work.
//!
//! With [`Options::git`] its repositories are real git, and with [`Quirks::real_hub`] it answers
//! as the Hugging Face Hub does. [`GitBackedHub`] runs such a hub inside a test.

mod access;
mod browse;
mod download;
mod estate;
mod git;
mod history;
mod journal;
mod mirrors;
mod objects;
mod options;
mod quirks;
mod refusal;
mod requests;
mod routes;
mod seeder;
mod ticket;
mod trouble;
mod upload;
mod write;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use axum::serve::ListenerExt;
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

pub use access::User;
pub use git::{CommitBuilder, GitBackedHub, GitRepository};
pub use mirrors::Mirrors;
pub use options::Options;
pub use quirks::Quirks;
pub use seeder::{SeedFile, Seeder};
pub use trouble::Trouble;

use crate::access::Users;
use crate::estate::{Change, Estate};
use crate::journal::Journal;
use crate::objects::Objects;
use crate::refusal::Refusal;
use crate::ticket::Signer;

/// A running hub. Dropping it stops it accepting connections.
#[derive(Debug)]
pub struct LegacyHub {
    address: SocketAddr,
    server: JoinHandle<std::io::Result<()>>,
}

impl LegacyHub {
    /// Loads the data directory and starts answering.
    pub async fn start(options: Options) -> anyhow::Result<Self> {
        let listen = options.listen;
        let hub = Arc::new(tokio::task::spawn_blocking(|| Hub::open(options)).await??);
        let listener = TcpListener::bind(listen).await.context(format!("listening on {listen}"))?;
        let address = listener.local_addr()?;
        Ok(Self { address, server: tokio::spawn(hub.serve(listener)) })
    }

    /// Where the hub answers, without a trailing slash.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for LegacyHub {
    fn drop(&mut self) {
        self.server.abort();
    }
}

/// What all requests share.
struct Hub {
    options: Options,
    users: Users,
    signer: Signer,
    objects: Objects,
    mirrors: Mirrors,
    estate: RwLock<Estate>,
    /// Writers take turns by this lock, so readers never wait for the disk.
    journal: Mutex<Journal>,
    link: trouble::Link,
    requests: requests::Requests,
}

impl Hub {
    fn open(options: Options) -> anyhow::Result<Self> {
        let (journal, estate) = Journal::open(&options.data)?;
        Ok(Self {
            users: Users::load(&options)?,
            signer: Signer::new(&options.operator_token, options.url_lifetime),
            objects: Objects::open(&options.data)?,
            mirrors: Mirrors::new(&options.mirrors)?,
            estate: RwLock::new(estate),
            journal: Mutex::new(journal),
            link: trouble::Link::default(),
            requests: requests::Requests::default(),
            options,
        })
    }

    async fn serve(self: Arc<Self>, listener: TcpListener) -> std::io::Result<()> {
        let listener = listener.tap_io(|connection| drop(connection.set_nodelay(true)));
        let router = axum::Router::new().fallback(trouble::answer).with_state(self.clone());
        tokio::select! {
            outcome = axum::serve(listener, router) => outcome,
            never = self.mirrors.probe() => match never {},
        }
    }

    /// Makes the change that `decide` chooses, durably and then visibly. Once begun it finishes,
    /// even if the client has gone.
    async fn change(
        self: &Arc<Self>,
        decide: impl FnOnce(&Estate) -> Result<Change, Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        let hub = self.clone();
        objects::blocking(move || hub.change_now(decide)).await
    }

    fn change_now<E>(&self, decide: impl FnOnce(&Estate) -> Result<Change, E>) -> Result<(), E> {
        let mut journal = self.journal.lock();
        let change = decide(&self.estate.read())?;
        // After a failed write, only a restart can tell what the journal holds.
        if let Err(error) = journal.append(&change).and_then(|()| journal.sync()) {
            eprintln!("the legacy hub cannot write its journal: {error}");
            std::process::abort();
        }
        self.estate.write().apply(change);
        Ok(())
    }
}
