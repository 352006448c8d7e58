//! A HEAD as `huggingface_hub` sends it. Where that would fall back on its cache, this says so.

use std::time::Duration;

use reqwest::Method;
use tokio::time::{Instant, timeout};

use super::files::Location;
use super::{PATIENCE, Step, Wire, broken, receive};
use crate::history::Answer;

const AGENT: &str = "unknown/None; hf_hub/1.0.0; python/3.11.2";
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// Where a gateway sends the client to make it fail.
const NOWHERE: &str = "http://[";

impl Wire {
    pub(crate) async fn resolve_with_a_cache(&self, revision: &str, path: &str) -> Step<Location> {
        let mut request = self.web(Method::HEAD, &format!("/resolve/{revision}/{path}"));
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let response = timeout(LONGEST_SILENCE, request.header("user-agent", AGENT).send());
            let response = response.await.map_err(|_| Answer::FellBack { silence: true })?;
            let reply =
                receive(response.map_err(broken)?).await.map_err(|answer| match answer {
                    Answer::Lost(_) => Answer::FellBack { silence: false },
                    answer => answer,
                })?;
            request = match reply.header("location") {
                Some(NOWHERE) => return Err(Answer::Lost("told to fail".into())),
                Some(next) if next.starts_with('/') => {
                    self.request(Method::HEAD, &format!("{}{next}", self.server))
                }
                _ => return Location::parse(&reply),
            };
        }
        Err(Answer::Lost("still told to wait".into()))
    }
}
