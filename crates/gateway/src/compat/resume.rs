//! Keeps a client that comes back to `resolve` from joining two versions of a file, or from taking
//! one version for another.
//!
//! Most clients go on at the signed URL, which names the content. Those listed in [`Client`] ask for
//! the branch's path again, and do not say which version they have the start of.
//!
//! Invariant (fresh): such a client is given the rest of a file only if it will check the whole, or
//! its cookies show that it holds the start of this content, or it can have been given no other.

use axum::http::header::{CONNECTION, IF_MATCH, IF_RANGE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_catalog::{CommitId, Download, RepositoryName};
use tessera_http::Extent;
use tessera_hub::{Caller, Hub, Resolved, hold, leaves_doubt};
use tessera_runtime::{ErrorKind, Meter};

use super::client::Client;
use super::cookies::{Jar, Note, set_cookies};
use super::head_memo::LastHead;
use super::listed_folders::listed_size;
use super::open_files::{check_block, is_first_block};
use super::releases::Quirk;
use crate::error::{Error, Result};
use crate::request::Target;

/// A branch is unlikely to be named after so many digits of its own commit.
const DIGITS_OF_A_COMMIT: usize = 7;
/// Git accepts no shorter abbreviation.
const FEWEST_DIGITS: usize = 4;
/// Each gets a record for each path, so there must be a limit to what readers can make up.
const GROUPS_OF_STRANGERS: u64 = 4096;

/// One request at `resolve`, and its answer.
pub(crate) struct ResolveRequest<'a> {
    pub(crate) hub: &'a Hub,
    pub(crate) caller: &'a Caller,
    pub(crate) method: &'a Method,
    pub(crate) headers: &'a HeaderMap,
    pub(crate) target: &'a Target,
    /// The repository's name in the client's URL. It differs from the target's if that is redirected.
    pub(crate) asked_name: &'a RepositoryName,
    pub(crate) resolved: &'a Resolved,
}

/// What is to be done with a request.
pub(crate) enum Verdict {
    Serve { cookies: Vec<String> },
    Refuse(Response),
}

#[tessera_runtime::boxed]
impl ResolveRequest<'_> {
    pub(crate) async fn check(&self) -> Result<Verdict> {
        let revision = movable_name(&self.target.revision, self.resolved.commit);
        match Client::of(self.headers).zip(revision) {
            Some((Client::Library, revision)) => self.check_library(&revision).await,
            Some((tool, revision)) if self.method == Method::GET => {
                self.check_tool(tool, &revision).await
            }
            // wget may send no GET, if the file that it has is as long as its HEAD is told.
            Some((Client::Wget, revision)) if Extent::of(self.headers) == Extent::Rest => {
                match self.check_tool(Client::Wget, &revision).await {
                    // It waits for the body of a refusal, although a HEAD has none.
                    Err(error) => {
                        Ok(Verdict::Refuse(([(CONNECTION, "close")], error).into_response()))
                    }
                    served => served,
                }
            }
            _ => Ok(Verdict::Serve { cookies: Vec::new() }),
        }
    }

    /// If a HEAD's reply has Xet headers, the library names its file after that reply, and ignores
    /// the signed URL in it. With Xet switched off, it then asks for the path again.
    async fn check_library(&self, revision: &str) -> Result<Verdict> {
        let file = &self.resolved.file;
        let jar = Jar::new(self.headers, self.target, &file.etag());
        let (named, given) = (jar.agrees(Note::Named), jar.agrees(Note::Given));
        let last_head = LastHead {
            catalog: self.hub.catalog(),
            request: self.headers,
            target: self.target,
            revision,
            file,
        };
        if self.method == Method::HEAD {
            if file.xet_hash.is_none() {
                return Ok(Verdict::Serve { cookies: Vec::new() });
            }
            Box::pin(last_head.note()).await;
            return Ok(Verdict::Serve { cookies: jar.write(Note::Named, true) });
        }
        let extent = Extent::of(self.headers);
        let named_other_content = Box::pin(last_head.named_other_content()).await?;
        if extent == Extent::Closed && !named_other_content {
            // It is a read of its own, such as a block of `HfFileSystem`.
            return Box::pin(self.check_block()).await;
        }
        if named == Some(false) || named_other_content {
            // The GET may be by `HfFileSystem`, which has nothing to do with that HEAD, and is served
            // when it asks again without the cookie. A download must not ask again.
            let status =
                match extent == Extent::Start && Quirk::OnlyStreamsRetry.applies(self.headers) {
                    true => StatusCode::SERVICE_UNAVAILABLE,
                    false => StatusCode::PRECONDITION_FAILED,
                };
            let refusal =
                Error::new(status, "this file has been overwritten: run the download again");
            Box::pin(last_head.forget()).await;
            let erased = set_cookies([jar.erase(Note::Named)]);
            return Ok(Verdict::Refuse((erased, refusal).into_response()));
        }
        // A matching HEAD shows that a partial file of an earlier run has this content. The cookie of
        // an earlier GET overrides it, since any thread of the process may have sent that HEAD.
        let is_unconditional_resume = extent == Extent::Rest && !self.names_its_version();
        let has_matching_head = named.is_some() && !jar.is_full(Note::Given);
        let is_unknown = is_unconditional_resume && given.is_none() && !has_matching_head;
        if self.record(revision, ("library", ""), is_unknown).await?
            || is_unconditional_resume && given == Some(false)
        {
            return Err(may_mix(Client::Library));
        }
        Ok(Verdict::Serve { cookies: jar.write(Note::Given, given != Some(false)) })
    }

    async fn check_block(&self) -> Result<Verdict> {
        let Self { hub, caller, headers, target, resolved, .. } = *self;
        if self.names_its_version() {
            return Ok(Verdict::Serve { cookies: Vec::new() });
        }
        let listed_size = match is_first_block(headers, target) {
            true => listed_size(hub, caller, headers, (target, resolved.commit)).await?,
            false => None,
        };
        Ok(match check_block(headers, target, &resolved.file, listed_size) {
            Ok(cookie) => Verdict::Serve { cookies: vec![cookie] },
            Err(cookie) => {
                let advice = "this file has been overwritten since it was listed: call \
                    `invalidate_cache` and open it again, or name a commit as the revision";
                let refusal = Error::new(StatusCode::PRECONDITION_FAILED, advice);
                Verdict::Refuse((set_cookies([cookie]), refusal).into_response())
            }
        })
    }

    /// The tools continue each other's files, and files from anywhere else.
    async fn check_tool(&self, tool: Client, revision: &str) -> Result<Verdict> {
        let Self { hub, caller, target: Target { name, path, .. }, resolved, .. } = *self;
        let resumes = match (tool, Extent::of(self.headers)) {
            // aria2 checks the whole against the digest that it is sent.
            (_, Extent::Start) | (Client::Aria2, _) => false,
            (_, Extent::Rest) => true,
            (_, Extent::Closed) => return Ok(Verdict::Serve { cookies: Vec::new() }),
        };
        let is_unconditional_resume = resumes && !self.names_its_version();
        if self.record(revision, ("tool", &tool_user(caller)), is_unconditional_resume).await?
            || is_unconditional_resume && hub.was_overwritten(caller, name, path, resolved).await?
        {
            return Err(may_mix(tool));
        }
        Ok(Verdict::Serve { cookies: Vec::new() })
    }

    /// Such a condition goes on to the signed URL, which compares it with the content.
    fn names_its_version(&self) -> bool {
        self.headers.contains_key(IF_RANGE)
            || self.headers.get(IF_MATCH).is_some_and(|tags| tags != "*")
    }

    /// Returns whether it resumes, and clients of its kind have been given other content here.
    async fn record(
        &self,
        revision: &str,
        (kind_of_client, client): (&str, &str),
        resumes: bool,
    ) -> Result<bool> {
        let (name, path, content) = (self.asked_name, &*self.target.path, self.resolved.file.blob);
        let download = Download { name, revision, path, kind_of_client, client, content, resumes };
        match hold(|| self.hub.catalog().record_download(download)).await {
            // Reads go on while metadata is full, but nothing is then known of earlier downloads.
            Err(error) if error.kind() == ErrorKind::Full => Ok(resumes),
            recorded => Ok(recorded?),
        }
    }
}

/// Judges a tool's request for a file under an `old` name, before it is redirected to the `new` one. The tool
/// will come back to the old URL, whatever that leads to by then. Returns the refusal, if there is one.
pub(crate) async fn check_redirected(
    (hub, caller): (&Hub, &Caller),
    Parts { method, headers, .. }: &Parts,
    old: &Target,
    new: &RepositoryName,
) -> Result<Option<Response>> {
    // The library is judged by its cookies. Readers can make up other spellings, which get no records.
    if Client::of(headers).is_none_or(|it| it == Client::Library)
        || hold(|| hub.catalog().lookup(&old.name)).await?.is_none()
    {
        return Ok(None);
    }
    let target =
        Target { name: new.clone(), revision: old.revision.clone(), path: old.path.clone() };
    let resolved = match hub.resolve(caller, new, &old.revision, &old.path).await {
        Err(error) if !leaves_doubt(&error) => return Ok(None),
        resolved => resolved?,
    };
    let (target, asked_name, resolved) = (&target, &old.name, &resolved);
    let request = ResolveRequest { hub, caller, method, headers, target, asked_name, resolved };
    Ok(match request.check().await? {
        Verdict::Serve { .. } => None,
        Verdict::Refuse(refusal) => Some(refusal),
    })
}

/// The name under which downloads at `revision` are recorded, unless it can only mean `commit`.
///
/// Anyone may read, so no reader may be able to make up new names. Git accepts an id in any case,
/// also after `ANYTHING-g`, and endless expressions such as `main~0~0`.
pub(super) fn movable_name(revision: &str, commit: CommitId) -> Option<String> {
    let lower = revision.to_ascii_lowercase();
    let digits = lower.rsplit("-g").next().unwrap_or_default();
    if digits.len() >= FEWEST_DIGITS && commit.to_string().starts_with(digits) {
        (digits.len() < DIGITS_OF_A_COMMIT).then(|| digits.to_owned())
    } else if lower.bytes().all(|digit| digit.is_ascii_hexdigit()) {
        Some(lower)
    } else if revision.contains(['~', '^', ':', '{']) {
        Some("~".to_owned())
    } else {
        Some(revision.to_owned())
    }
}

/// Tells one user of the tools from others: by their token, or else roughly by their address.
fn tool_user(caller: &Caller) -> String {
    match Meter::current().filter(|_| caller.is_anonymous()) {
        Some(meter) => {
            let address = u64::from_le_bytes(meter.holder().get().to_bytes());
            format!("stranger {}", address % GROUPS_OF_STRANGERS)
        }
        None => caller.token_id().to_string(),
    }
}

fn may_mix(client: Client) -> Error {
    let way_out = match client {
        Client::Library => {
            "run the download again in a new process, or name a commit as the revision"
        }
        Client::Aria2 | Client::Curl | Client::Wget => {
            "download it from its start, name a commit as the revision, send If-Match, or give the \
             range an end"
        }
    };
    let problem = "this file was overwritten or restored, and the part that you have may be of another version";
    Error::new(StatusCode::PRECONDITION_FAILED, format!("{problem}: {way_out}"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::{CommitId, movable_name};

    #[test]
    fn revisions_that_a_reader_can_make_up_have_few_names() {
        let names = |revisions: &[&str]| {
            let names = revisions.iter().filter_map(|it| movable_name(it, CommitId([0xab; 20])));
            Vec::from_iter(BTreeSet::from_iter(names))
        };
        assert!(names(&["abababa", "aBAbabaB", "v1-2-gABababa"]).is_empty());
        assert_eq!(names(&["abab", "ABab", "x-gabab", "y-gabab"]), ["abab"]);
        assert_eq!(names(&["cdcdcdcd", "CDcdcdcD"]), ["cdcdcdcd"]);
        assert_eq!(names(&["main~0", "main^0^0", "main@{0}"]), ["~"]);
        assert_eq!(names(&["Main", "main", "run-gab"]), ["Main", "main", "run-gab"]);
    }
}
