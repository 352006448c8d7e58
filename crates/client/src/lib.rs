//! Pushes and pulls files as chunks: verified, resumable and never silently stuck.
//!
//! A push sends only the chunks that the hub lacks. A pull fetches only those that are not on disk
//! already, and gives a file its name only once every byte has been checked against its hash.
//!
//! ```no_run
//! use tessera_client::{Client, Pull, Push, Settings};
//!
//! # async fn example() -> tessera_client::Result<()> {
//! let client = Client::new(Settings::new("https://hub.example.org").with_token("..."))?;
//! let repository = "alice/llama".parse()?;
//!
//! let pushed = client.push(&repository, &Push::new("out/checkpoint-200")).await?;
//! println!("sent {} of {} bytes", pushed.moved_bytes, pushed.total_bytes);
//!
//! client.pull(&repository, &Pull::new("llama")).await?;
//! # Ok(()) }
//! ```

mod chunk_api;
mod digest;
mod error;
mod export;
mod hub;
mod patterns;
mod progress;
mod pull;
mod push;
mod repository;
mod settings;
mod stamp;
mod transport;

pub use error::{Error, Result};
pub use export::{Export, Exported, PurgedFile};
pub use hub::{Author, Commit, Entry, HEAD, LargeFile};
pub use patterns::{Filter, Pattern};
pub use progress::{Progress, Retry, Summary};
pub use pull::Pull;
pub use push::Push;
pub use repository::Repository;
pub use settings::Settings;

use std::sync::Arc;

use transport::Transport;

/// A connection to one hub. Clones share their connections and their [`Progress`].
#[derive(Clone, Debug)]
pub struct Client {
    transport: Arc<Transport>,
}

impl Client {
    /// A client with these settings. Nothing is sent yet.
    pub fn new(settings: Settings) -> Result<Self> {
        Ok(Self { transport: Arc::new(Transport::new(settings)?) })
    }

    /// How far its transfers have come.
    pub fn progress(&self) -> &Progress {
        &self.transport.progress
    }

    fn settings(&self) -> &Settings {
        &self.transport.settings
    }
}

/// A program that spawns a transfer needs this to compile.
#[expect(dead_code)]
fn transfers_can_change_threads(
    client: &Client,
    repository: &Repository,
    push: &Push,
    pull: &Pull,
) {
    fn is_send(_: impl Send) {}
    is_send(client.push(repository, push));
    is_send(client.pull(repository, pull));
}
