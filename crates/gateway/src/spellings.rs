//! Other spellings of our own routes, such as one with a slash at its end.
//!
//! Invariant: none is passed on. The other server might serve it, and knows nothing of our rules.

use axum::Router;
use axum::body::Body;
use axum::extract::{MatchedPath, Request};
use axum::middleware::{Next, from_fn};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use tower_service::Service;

use crate::error::{Error, Result};

/// Our routes, each of which answers with its pattern and does nothing.
#[derive(Clone)]
pub(crate) struct Patterns(Router);

#[tessera_runtime::boxed]
impl Patterns {
    pub(crate) fn of(routes: Router) -> Self {
        let tell = async |pattern: MatchedPath, _: Request, _: Next| axum::Extension(pattern);
        Self(routes.route_layer(from_fn(tell)))
    }

    /// The usual spelling of `path`, if it means one of our routes. It is refused if it does so only as
    /// the most `lenient` server reads it, since that reading may change a file's name.
    pub(crate) async fn respell(&self, path: &str, lenient: &[String]) -> Result<Option<String>> {
        for path in [path, &path.replace("%2F", "/").replace("%2f", "/")] {
            let written = Vec::from_iter(path.split('/').filter(|it| !matches!(*it, "" | ".")));
            let decoded =
                written.iter().map(|it| percent_decode_str(it).decode_utf8_lossy().into());
            let decoded = Vec::from_iter(decoded);
            if let Some(pattern) = self.matching(&decoded).await {
                let mut parts = pattern.as_str().split('/').skip(1);
                let spelt = written.iter().flat_map(|written| {
                    ["/", parts.next().filter(|it| !it.starts_with('{')).unwrap_or(written)]
                });
                return Ok(Some(spelt.collect()));
            }
        }
        match self.matching(lenient).await {
            Some(it) => Err(Error::invalid(format!("write this path as {}", it.as_str()))),
            None => Ok(None),
        }
    }

    async fn matching(&self, segments: &[String]) -> Option<MatchedPath> {
        let escaped = const { &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.') };
        let spell = |it: &String| format!("/{}", utf8_percent_encode(&it.to_lowercase(), escaped));
        let path = String::from_iter(segments.iter().map(spell));
        let request = Request::get(path).body(Body::empty()).ok()?;
        let Ok(mut answer) = self.0.clone().call(request).await;
        answer.extensions_mut().remove()
    }
}
