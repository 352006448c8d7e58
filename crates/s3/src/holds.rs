//! How long a request may wait for us.
//!
//! git-lfs tries again after 30 s of silence. If Gitea's first handler fails after that, it removes the
//! record that the second has made (`journal/bugs/cut_off_gateway_makes_gitea_forget_a_push.md`).
//!
//! Invariant: the writes that Gitea sends here for one key, without reading from git-lfs in between,
//! together wait for us for at most [`CHAIN_WITH_ABORT`].

use std::time::Duration;

use axum::http::header::{HOST, USER_AGENT};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use quick_cache::sync::Cache;
use tessera_chunking::Sha256;
use tokio::time::Instant;

use crate::options::query_names;

/// Short of 20 s, so that the answer has arrived by then.
const LONGEST_HOLD: Duration = Duration::from_secs(19);
const CHAIN: Duration = Duration::from_secs(22);
/// Gitea was seen to be safe with this.
const CHAIN_WITH_ABORT: Duration = Duration::from_secs(25);
/// It is short by itself, since the write that failed may have waited at another gateway.
const LONGEST_ABORT: Duration = Duration::from_secs(3);
/// Gitea's library waits up to a second before it repeats a request.
const LONGEST_GAP: Duration = Duration::from_secs(2);
const KEYS_KEPT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Completion,
    Abort,
    Other,
}

/// The last write of a key.
#[derive(Clone, Copy)]
struct Answered {
    step: Step,
    status: StatusCode,
    at: Instant,
    /// By it and by those that it followed.
    waited: Duration,
}

pub(crate) struct Holds(Cache<Sha256, Answered>);

/// One request's time.
pub(crate) struct Hold {
    pub(crate) longest: Duration,
    /// If it may be a write of Gitea's: its key, and how long those that it follows have waited.
    chain: Option<(Sha256, Step, Duration)>,
}

impl Hold {
    /// Whether headway may lengthen it.
    pub(crate) fn is_elastic(&self) -> bool {
        self.chain.is_none()
    }
}

impl Holds {
    pub(crate) fn new() -> Self {
        Self(Cache::new(KEYS_KEPT))
    }

    pub(crate) fn begin(&self, head: &Parts) -> Hold {
        if head.method.is_safe() || !may_be_gitea(head) {
            return Hold { longest: LONGEST_HOLD, chain: None };
        }
        let step = match (&head.method, query_names(&head.uri).any(|it| it == "uploadId")) {
            (&Method::POST, true) => Step::Completion,
            (&Method::DELETE, true) => Step::Abort,
            _ => Step::Other,
        };
        let host = head.headers.get(HOST).map(|it| it.as_bytes()).unwrap_or_default();
        let key = Sha256::of(&[host, head.uri.path().as_bytes()].concat());
        let follows = |last: &Answered| match step {
            _ if last.at.elapsed() > LONGEST_GAP => false,
            // The library repeats a request after a 5xx, and never after a 409.
            _ if last.status.is_server_error() => true,
            Step::Completion => last.status.is_success() && last.step == Step::Other,
            Step::Abort => last.step != Step::Abort,
            Step::Other => false,
        };
        let last = self.0.get(&key).filter(follows);
        let waited = last.map_or(Duration::ZERO, |last| last.waited + last.at.elapsed());
        let longest = match step {
            Step::Abort => CHAIN_WITH_ABORT.saturating_sub(waited).min(LONGEST_ABORT),
            _ => CHAIN.saturating_sub(waited).min(LONGEST_HOLD),
        };
        Hold { longest, chain: Some((key, step, waited)) }
    }

    /// Takes note of an answer, for which its client has `waited` since it last sent anything.
    pub(crate) fn end(&self, hold: &Hold, status: StatusCode, waited: Duration) {
        if let Some((key, step, before)) = hold.chain {
            let (at, waited) = (Instant::now(), before + waited);
            self.0.insert(key, Answered { step, status, at, waited });
        }
    }
}

/// Gitea names only its library. MinIO's own client adds its name to that.
fn may_be_gitea(head: &Parts) -> bool {
    let agent = head.headers.get(USER_AGENT).and_then(|it| it.to_str().ok());
    agent.is_some_and(|it| it.contains("minio-go/") && !it.contains(" mc/"))
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    const PART: (Method, &str) = (Method::PUT, "/gitea/a?uploadId=1&partNumber=1");
    const COMPLETION: (Method, &str) = (Method::POST, "/gitea/a?uploadId=1");
    const ABORT: (Method, &str) = (Method::DELETE, "/gitea/a?uploadId=1");

    /// Answers a request when its time is up, and returns those seconds.
    fn held(holds: &Holds, (method, uri): (Method, &str), status: u16) -> u64 {
        let request = Request::builder().method(method).uri(uri).header(USER_AGENT, "minio-go/v7");
        let hold = holds.begin(&request.body(()).unwrap().into_parts().0);
        holds.end(&hold, StatusCode::from_u16(status).unwrap(), hold.longest);
        hold.longest.as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_shares_its_time_with_its_repetitions_and_its_abort() {
        let holds = &Holds::new();
        assert_eq!([503, 503, 409].map(|status| held(holds, PART, status)), [19, 3, 0]);
        assert_eq!([503, 409].map(|status| held(holds, ABORT, status)), [3, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_completion_shares_its_time_with_the_last_part_only() {
        let holds = &Holds::new();
        assert_eq!([200, 200].map(|status| held(holds, PART, status)), [19, 19]);
        assert_eq!(held(holds, COMPLETION, 409), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_attempt_has_all_the_time() {
        let holds = &Holds::new();
        assert_eq!([409, 503].map(|status| held(holds, COMPLETION, status)), [19, 19]);
        assert_eq!(held(holds, (Method::PUT, "/gitea/b"), 200), 19);
        tokio::time::advance(2 * LONGEST_GAP).await;
        assert_eq!(held(holds, COMPLETION, 200), 19);
    }
}
