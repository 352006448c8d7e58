//! The real programs that a [`Client`] can pass for. A gateway treats each in its own way.

use std::ops::Range;

use reqwest::header::ACCEPT;
use reqwest::{Method, Proxy};

use crate::client::connections;
use crate::repository::escape;
use crate::whole_file::ranged;
use crate::{Client, Error, Protocol, Repository, Resolved, Result};

/// From this release on, `huggingface_hub` says in its HEAD whether it would use Xet.
const FIRST_TO_ASK_FOR_XET: (u32, u32) = (2, 9);
/// Until this release, hf_xet sends no user agent in its fetches.
const FIRST_XET_TO_NAME_ITSELF: (u32, u32) = (1, 3);

/// A program, with the first two numbers of its release.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Program {
    /// `huggingface_hub`.
    Library {
        /// Its own release.
        hub: (u32, u32),
        /// That of hf_xet, if it is installed.
        xet: Option<(u32, u32)>,
    },
    /// `curl --location`.
    Curl,
}

impl Program {
    /// The protocol that it uses if it has the choice.
    pub fn protocol(self) -> Protocol {
        match self {
            Self::Library { xet: Some(_), .. } => Protocol::Xet,
            _ => Protocol::WholeFile,
        }
    }

    /// Whether it tells the hub that it wants chunks.
    pub fn asks_for_xet(self) -> bool {
        matches!(self, Self::Library { hub, xet: Some(_) } if hub >= FIRST_TO_ASK_FOR_XET)
    }

    fn user_agent(self) -> String {
        match self {
            Self::Library { hub: (major, minor), .. } => {
                format!("unknown/None; hf_hub/{major}.{minor}.0; python/3.11.2")
            }
            Self::Curl => "curl/7.88.1".into(),
        }
    }
}

impl Client {
    /// The same caller in a new process of `program`: with its user agent, and an empty jar of
    /// cookies if it keeps any.
    pub fn in_process_of(&self, program: Program) -> Self {
        self.in_process_behind_fronts(program, || None)
    }

    /// The same, behind a load balancer that gives long fetches without a user agent to `other()`, if any.
    pub fn in_process_behind_fronts(
        &self,
        program: Program,
        other: impl Fn() -> Option<String> + Send + Sync + 'static,
    ) -> Self {
        let named = || connections().user_agent(program.user_agent());
        let for_hub = named().cookie_store(program != Program::Curl);
        match program {
            Program::Library { xet: Some(xet), .. } if xet < FIRST_XET_TO_NAME_ITSELF => {
                let diverted = connections().proxy(Proxy::custom(move |_| other()));
                self.over(for_hub, connections()).with_long_fetches_over(diverted)
            }
            _ => self.over(for_hub, named()),
        }
    }
}

impl Repository {
    /// The commit of a revision, asked for as `snapshot_download` does.
    pub async fn commit_of(&self, revision: &str) -> Result<String> {
        let info = self.client.get(&self.api(&format!("revision/{}", escape(revision)))).await?;
        info["sha"].as_str().map(String::from).ok_or(Error::malformed("a revision has no sha"))
    }

    /// Makes the requests at `resolve` with which `program` begins to download a file, or a range of it.
    pub async fn resolve_as(
        &self,
        program: Program,
        revision: &str,
        path: &str,
        range: Option<&Range<u64>>,
    ) -> Result<Resolved> {
        let get = self.resolve_with(Method::GET, revision, path, |request| match range {
            Some(range) => ranged(request, range),
            None => request,
        });
        let Program::Library { hub, xet } = program else { return get.await };
        let head = self.resolve_with(Method::HEAD, revision, path, |request| {
            match program.asks_for_xet() {
                true => request.header(ACCEPT, "application/vnd.xet-fileinfo+json"),
                false => request,
            }
        });
        let file = head.await?;
        // A release that knows Xet's headers ignores the redirect beside them, even without hf_xet.
        let comes_back = hub >= (0, 30) && xet.is_none() && file.xet.is_some();
        if comes_back { get.await } else { Ok(file) }
    }
}
