//! Tells git which refs there are, and what it may ask for.

use std::collections::BTreeSet;

use tessera_catalog::{GitRef, RefName};

use crate::wire::{FLUSH, NO_ID, put_line};

const OF_FETCHES: &str = "multi_ack_detailed side-band-64k ofs-delta thin-pack shallow deepen-since deepen-not \
    deepen-relative include-tag no-progress filter allow-tip-sha1-in-want allow-reachable-sha1-in-want";
/// A thin pack may need a file that has been purged or blocked, and over HTTP only the server can ask for another.
const OF_PUSHES: &str = "report-status delete-refs side-band-64k atomic ofs-delta quiet no-thin";
const AGENT: &str = concat!("agent=tessera/", env!("CARGO_PKG_VERSION"));

/// The two things that git asks of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// It clones and fetches.
    Fetch,
    /// It pushes.
    Push,
}

impl Service {
    /// How URLs and content types spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Fetch => "git-upload-pack",
            Self::Push => "git-receive-pack",
        }
    }
}

/// The refs of a repository that git can hold.
pub struct Refs {
    pub(crate) all: Vec<GitRef>,
    pub(crate) default_branch: RefName,
}

impl Refs {
    /// Git keeps a ref as a file, so it fails on `run` beside `run/1`, which the API allows. Only the first is
    /// shown, unless the second is the default branch.
    pub fn new(refs: Vec<GitRef>, default_branch: RefName) -> Self {
        let mut named = Vec::from_iter(refs.into_iter().map(|it| (it.name.to_string(), it)));
        let default = default_branch.to_string();
        // An earlier release or a hub without git may have let in a name that git refuses.
        named.retain(|(name, _)| gix_validate::reference::name(name.as_str().into()).is_ok());
        named.retain(|(name, _)| !folders_of(&default).any(|it| it == name));
        named.sort_by(|one, other| one.0.cmp(&other.0));
        let names = BTreeSet::from_iter(named.iter().map(|it| it.0.clone()));
        named.retain(|(name, _)| !folders_of(name).any(|it| names.contains(it)));
        Self { all: named.into_iter().map(|it| it.1).collect(), default_branch }
    }

    pub(crate) fn head(&self) -> Option<&GitRef> {
        self.all.iter().find(|it| it.name == self.default_branch)
    }

    /// The reply to `info/refs` in protocol 2, which names no refs.
    pub fn capabilities() -> Vec<u8> {
        let mut reply = Vec::new();
        for line in ["version 2", AGENT, "ls-refs=unborn", "fetch=shallow filter"] {
            put_line(&mut reply, line);
        }
        [&reply, FLUSH].concat()
    }

    /// The same in protocol 0, which is the only one for pushes.
    pub fn advertisement(&self, service: Service) -> Vec<u8> {
        let head = self.head().filter(|_| service == Service::Fetch);
        let mut lines = Vec::from_iter(head.map(|it| format!("{} HEAD", it.id())));
        for it in &self.all {
            lines.push(format!("{} {}", it.id(), it.name));
            if it.tag.is_some() && service == Service::Fetch {
                lines.push(format!("{} {}^{{}}", it.commit, it.name));
            }
        }
        if lines.is_empty() {
            lines.push(format!("{NO_ID} capabilities^{{}}"));
        }
        lines[0] += &match service {
            Service::Fetch => format!("\0{OF_FETCHES} symref=HEAD:{} {AGENT}", self.default_branch),
            Service::Push => format!("\0{OF_PUSHES} {AGENT}"),
        };
        let mut reply = Vec::new();
        put_line(&mut reply, &format!("# service={}", service.name()));
        reply.extend(FLUSH);
        lines.iter().for_each(|line| put_line(&mut reply, line));
        [&reply, FLUSH].concat()
    }

    /// The reply to the command `ls-refs` of protocol 2.
    pub fn listing(&self, arguments: &[&str]) -> Vec<u8> {
        let prefixes = arguments.iter().filter_map(|it| it.strip_prefix("ref-prefix "));
        let prefixes = BTreeSet::from_iter(prefixes);
        let is_asked = |name: &str| {
            prefixes.is_empty()
                || (0..=name.len())
                    .any(|end| name.get(..end).is_some_and(|it| prefixes.contains(it)))
        };
        let (mut reply, has) = (Vec::new(), |word| arguments.contains(&word));
        let (peels, id) = (has("peel"), self.head().map(|it| it.id().to_string()));
        if let Some(id) = id.or(has("unborn").then(|| "unborn".into())).filter(|_| is_asked("HEAD"))
        {
            let target = has("symrefs").then(|| format!(" symref-target:{}", self.default_branch));
            put_line(&mut reply, &format!("{id} HEAD{}", target.unwrap_or_default()));
        }
        for it in self.all.iter().filter(|it| is_asked(&it.name.to_string())) {
            let peeled = it.tag.filter(|_| peels).map(|_| format!(" peeled:{}", it.commit));
            put_line(&mut reply, &format!("{} {}{}", it.id(), it.name, peeled.unwrap_or_default()));
        }
        [&reply, FLUSH].concat()
    }
}

/// The names that git would have to make folders of, to keep the ref `name`.
pub(crate) fn folders_of(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(end, _)| &name[..end])
}
