//! Which repository a path names, and what a request does there.
//!
//! The path is read as leniently as any server might read it, so that no spelling of a switched
//! repository's name gets past.

use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use tessera_gateway::Error;
use tessera_hub::{Kind, RepositoryName};
use tessera_legacy::plain_segments;

use crate::Result;
use crate::links::Link;

/// In a route that we do not know, a name is looked for in so many segments.
const SEGMENTS_SEARCHED: usize = 6;
const LONGEST_WORD: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// It changes neither files nor refs.
    Read,
    /// Git's request for refs or objects.
    Fetch,
    /// Git's request for the refs, before a push.
    OfferPush,
    Push,
    Rename,
    /// It may change anything in its repository.
    Write,
}

#[derive(Debug)]
pub(crate) struct Route {
    pub(crate) action: Action,
    /// What the path means if it is one of a hub's usual routes. The legacy hub is asked about these.
    pub(crate) names: Vec<RepositoryName>,
    /// What it may mean otherwise. These count only if we have a record of them.
    pub(crate) guesses: Vec<RepositoryName>,
    /// The spaces that it is about, each written `spaces/OWNER/NAME`. No space is ever migrated.
    pub(crate) spaces: Vec<String>,
    /// Set if the path came from a link, which then says what it is about.
    pub(crate) link: Option<Link>,
    segments: Vec<String>,
    /// Where the first of `names` starts.
    name_at: usize,
}

impl Route {
    pub(crate) fn of(request: &Parts) -> Result<Self> {
        let segments = plain_segments(request.uri.path());
        let segments = segments.ok_or_else(|| Error::invalid("a path may not hold `..`"))?;
        let lower = Vec::from_iter(segments.iter().map(|it| it.to_ascii_lowercase()));
        let words = Vec::from_iter(lower.iter().map(String::as_str));
        let offers_push = request.uri.query().is_some_and(|it| it == "service=git-receive-pack");
        let is_safe = request.method.is_safe();
        let no_route = || Error::new(StatusCode::NOT_FOUND, "this hub serves no such route");
        let action = match words[..] {
            // What follows is a revision, whatever it looks like.
            ["api", _, _, _, "commit" | "super-squash", ..] if !is_safe => Action::Write,
            [.., "info", "refs"] if is_safe && offers_push => Action::OfferPush,
            [.., "info", "refs"] if is_safe => Action::Fetch,
            [.., "git-upload-pack"] if request.method == Method::POST => Action::Fetch,
            [.., "git-receive-pack"] if !is_safe => Action::Push,
            _ if is_safe => Action::Read,
            [.., "info", "lfs", "locks"] | [.., "info", "lfs", "locks", _] => Action::Read,
            ["api", "repos", "move"] => Action::Rename,
            ["api", "repos", "create" | "delete"] => Action::Write,
            [_, _, "info", "lfs", "objects", "batch" | "verify"]
            | ["datasets", _, _, "info", "lfs", "objects", "batch" | "verify"] => Action::Read,
            ["api", "models" | "datasets", _, _, "preupload", ..] => Action::Read,
            // Such a route names its repository in its body, where we would not know to look.
            ["api", "repos", ..] => return Err(no_route()),
            _ => Action::Write,
        };
        let name_at = match words[..] {
            ["api", "resolve-cache", "models" | "datasets", ..] => 3,
            ["api", "models" | "datasets", ..] => 2,
            ["datasets" | "models" | "v2", ..] => 1,
            ["api" | "spaces", ..] => words.len(),
            _ => 0,
        };
        let kind_at = |at: usize| match at.checked_sub(1).map(|before| words[before]) {
            Some("datasets") => Some(Kind::Dataset),
            Some("spaces") => None,
            _ => Some(Kind::Model),
        };
        let part = |at: usize| {
            let (part, word) = (segments.get(at)?, words[at]);
            Some(&part[..word.strip_suffix(".git").unwrap_or(word).len()])
        };
        let owned = |at| RepositoryName::new(kind_at(at)?, segments.get(at)?, part(at + 1)?).ok();
        let ownerless = |at| RepositoryName::ownerless(kind_at(at)?, part(at)?).ok();
        let names = Vec::from_iter(owned(name_at).into_iter().chain(ownerless(name_at)));
        let guesses = (0..words.len().min(SEGMENTS_SEARCHED)).filter_map(owned);
        let guesses = guesses.filter(|it| !names.contains(it)).collect();
        let space_at = match words[..] {
            ["spaces", ..] => 1,
            ["api", "spaces", ..] => 2,
            ["api", "resolve-cache", "spaces", ..] => 3,
            _ => words.len(),
        };
        let space = part(space_at + 1).map(|name| format!("spaces/{}/{name}", segments[space_at]));
        // The gateway has judged a batch that comes by its own route, and no other.
        if let [name @ .., "info", "lfs", "objects", "batch"] = &words[..] {
            let is_judged = matches!(name[name_at.min(name.len())..], [_, _])
                && (name_at == 0 || name[0] == "datasets")
                && request.method == Method::POST;
            if !(is_judged || is_safe || space.is_some()) {
                return Err(no_route());
            }
        }
        let spaces = Vec::from_iter(space);
        Ok(Self { action, names, guesses, spaces, link: None, segments, name_at })
    }

    pub(crate) fn of_link(request: &Parts, link: Link) -> Result<Self> {
        let Ok(name) = link.name.parse() else {
            let (names, guesses) = Default::default();
            return Ok(Self { names, guesses, spaces: vec![link.name], ..Self::of(request)? });
        };
        let (names, guesses) = (vec![name], Vec::new());
        // No ref moves by an upload.
        let (action, name_at) = (Action::Read, usize::MAX);
        Ok(Self { action, names, guesses, link: Some(link), name_at, ..Self::of(request)? })
    }

    pub(crate) fn is_named_in_its_body(&self) -> bool {
        let is =
            |at: usize, word| self.segments.get(at).is_some_and(|it| it.eq_ignore_ascii_case(word));
        matches!(self.action, Action::Rename | Action::Write) && is(0, "api") && is(1, "repos")
    }

    /// Git's oldest protocol downloads the files in which the hub keeps a repository's objects.
    pub(crate) fn is_a_file_of_gits(&self) -> bool {
        let next = self.segments.get(self.name_at.saturating_add(2));
        next.is_some_and(|it| it.eq_ignore_ascii_case("objects"))
    }

    pub(crate) fn is_git(&self) -> bool {
        matches!(self.action, Action::Fetch | Action::OfferPush | Action::Push)
    }

    /// The route as the operator is told of it, with nothing that is particular to one request.
    pub(crate) fn label(&self, method: &Method, names_a_repository: bool) -> String {
        let words = self.segments.iter().map(String::as_str);
        let kept: Vec<_> = if names_a_repository && self.name_at < self.segments.len() {
            let rest = words.clone().skip(self.name_at + 2).take(1);
            words.take(self.name_at).chain(["OWNER", "NAME"]).chain(rest).collect()
        } else {
            let count = if self.segments.first().is_some_and(|it| it == "api") { 2 } else { 1 };
            words.take(count + usize::from(self.is_named_in_its_body())).collect()
        };
        let is_word = |word: &str| {
            word.len() <= LONGEST_WORD && word.bytes().all(|byte| byte.is_ascii_graphic())
        };
        let kept = Vec::from_iter(kept.into_iter().map(|it| if is_word(it) { it } else { "*" }));
        format!("{method} /{}", kept.join("/"))
    }
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    fn route(method: &str, target: &str) -> Result<Route> {
        Route::of(&Request::builder().method(method).uri(target).body(()).unwrap().into_parts().0)
    }

    #[test]
    fn every_spelling_of_a_path_names_its_repository() {
        for (target, name) in [
            ("/lab/code.git/info/refs", "models/lab/code"),
            ("//lab/./code.GIT/HEAD", "models/lab/code"),
            ("/%6cab%2Fcode;x/blob/main/a", "models/lab/code"),
            ("/api/models/lab%252Fcode/discussions", "models/lab/code"),
            ("/datasets/lab/code", "datasets/lab/code"),
            ("/API/resolve-cache/datasets/lab/code/abc/a", "datasets/lab/code"),
        ] {
            assert_eq!(route("GET", target).unwrap().names[0].to_string(), name, "{target}");
        }
        let guesses = route("GET", "/api/v1/repos/lab/code/raw").unwrap().guesses;
        assert!(guesses.contains(&"lab/code".parse().unwrap()));
        assert!(route("GET", "/spaces/lab/code").unwrap().names.is_empty());
        assert!(route("GET", "/lab/other/%2e%2e/code").is_err());
    }

    #[test]
    fn only_what_is_known_to_change_nothing_is_a_read() {
        for (method, target, action) in [
            ("GET", "/lab/code/commit/abc", Action::Read),
            ("POST", "/lab/code.git/info/lfs/locks/verify", Action::Read),
            ("POST", "/lab/code/git-upload-pack", Action::Fetch),
            ("GET", "/lab/code/info/refs?service=git-receive-pack", Action::OfferPush),
            ("POST", "/lab/code/git-receive-pack/", Action::Push),
            ("POST", "/api/repos/move", Action::Rename),
            ("PATCH", "/api/models/lab/code/anything", Action::Write),
        ] {
            assert_eq!(route(method, target).unwrap().action, action, "{target}");
        }
        assert!(route("POST", "/api/repos/transfer").is_err());
    }

    #[test]
    fn a_label_holds_no_name_and_no_secret() {
        let label = |target, is_named| route("GET", target).unwrap().label(&Method::GET, is_named);
        assert_eq!(label("/lab/code/commit/abc?x=1", true), "GET /OWNER/NAME/commit");
        assert_eq!(label("/storage/secret", false), "GET /storage");
        assert_eq!(label("/", false), "GET /");
    }
}
