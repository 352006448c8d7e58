//! The real programs that a [`Client`] can pass for. A gateway treats each in its own way.

use std::ops::Range;

use reqwest::header::ACCEPT;
use reqwest::{Method, Proxy, Response, Url};

use crate::client::{connections, send, text};
use crate::repository::escape;
use crate::whole_file::ranged;
use crate::{Client, Error, Protocol, Repository, Resolved, Result};

/// From this release on, `huggingface_hub` says in its HEAD whether it would use Xet.
const FIRST_TO_ASK_FOR_XET: (u32, u32) = (2, 9);
/// Until this release, hf_xet sends no user agent in its fetches.
const FIRST_XET_TO_NAME_ITSELF: (u32, u32) = (1, 3);
/// As many as the newest release follows.
const MOST_REDIRECTS: usize = 20;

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

    /// The library's HEAD, which follows relative redirects and no others. A gateway sends one when
    /// it needs more time than the library would wait.
    async fn head_as(&self, program: Program, url: &str) -> Result<Response> {
        let mut url = Url::parse(url).map_err(Error::malformed)?;
        for _ in 0..=MOST_REDIRECTS {
            let mut request = self.request(Method::HEAD, url.as_str());
            if program.asks_for_xet() {
                request = request.header(ACCEPT, "application/vnd.xet-fileinfo+json");
            }
            let response = send(request).await?;
            let Some(location) = text(&response, "location") else { return Ok(response) };
            url = url.join(&location).map_err(|_| {
                let reason = text(&response, "x-error-message").unwrap_or_default();
                Error::malformed(format!("resolve led nowhere: {reason}"))
            })?;
            if !location.starts_with('/') {
                return Ok(response);
            }
        }
        Err(Error::malformed("resolve gave too many redirects"))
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
        let url = self.resolve_url(revision, path);
        let get = async {
            let request = self.client.request(Method::GET, &url);
            Resolved::from_answer(&send(range.into_iter().fold(request, ranged)).await?)
        };
        let Program::Library { hub, xet } = program else { return get.await };
        let file = Resolved::from_answer(&self.client.head_as(program, &url).await?)?;
        // A release that knows Xet's headers ignores the redirect beside them, even without hf_xet.
        let comes_back = hub >= (0, 30) && xet.is_none() && file.xet.is_some();
        if comes_back { get.await } else { Ok(file) }
    }
}
