//! Where the hub is, and how patient to be with it.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::Retry;

/// How a [`crate::Client`] behaves.
#[derive(Clone)]
pub struct Settings {
    /// The hub's URL.
    pub url: String,
    /// The user's token. Public repositories can be read without one.
    pub token: Option<String>,
    /// A request on which no byte moves for this long is sent again.
    pub stall_timeout: Duration,
    /// How often a request is sent before its failure is final.
    pub attempts: u32,
    /// How many ranges of a file are fetched at once. Half as many packs are sent at once.
    pub streams: usize,
    /// Where a push notes what it has sent, so that the next can resume. `None` notes nothing.
    pub journal: Option<PathBuf>,
    /// Told of each failure that is about to be retried.
    pub on_retry: Arc<dyn Fn(&Retry) + Send + Sync>,
}

impl Settings {
    /// The defaults, with the journal in the user's cache folder.
    pub fn new(url: &str) -> Self {
        let cache = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
        let cache = cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
        Self {
            url: url.to_owned(),
            token: None,
            stall_timeout: Duration::from_secs(30),
            attempts: 10,
            streams: 8,
            journal: cache.map(|cache| cache.join("tessera/pushes")),
            on_retry: Arc::new(|_| ()),
        }
    }

    /// The same, with a token.
    pub fn with_token(self, token: &str) -> Self {
        Self { token: Some(token.to_owned()), ..self }
    }
}

/// Leaves the token out.
impl fmt::Debug for Settings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Settings").field("url", &self.url).finish_non_exhaustive()
    }
}
