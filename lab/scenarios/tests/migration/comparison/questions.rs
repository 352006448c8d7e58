//! Every read that the Hub's API offers, by every name that leads to the same thing.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::Result;
use lab_data::Dice;
use lab_legacy_hub::Quirks;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::history::{History, pick};

const RANGES: &[&str] = &["0-0", "1-", "-3", "2-4", "1000-99999999", "65530-65545", "99999999-"];

pub(super) struct Question {
    pub(super) route: Route,
    /// The URL's path and query.
    pub(super) target: String,
}

pub(super) enum Route {
    Repositories,
    /// Only this many `siblings` are compared, since the hub lists no more.
    Info {
        siblings: usize,
    },
    Refs,
    Commits,
    Tree,
    Paths(Vec<String>),
    /// A file is listed with one of its paths, and any of these pairs of path and hash is right.
    LargeFiles {
        committed: BTreeSet<(String, String)>,
    },
    Head,
    Get {
        range: Option<&'static str>,
    },
}

impl Route {
    pub(super) fn name(&self) -> &'static str {
        match self {
            Self::Repositories => "repositories",
            Self::Info { .. } => "revision",
            Self::Refs => "refs",
            Self::Commits => "commits",
            Self::Tree => "tree",
            Self::Paths(_) => "paths-info",
            Self::LargeFiles { .. } => "lfs-files",
            Self::Head => "HEAD",
            Self::Get { range: None } => "GET",
            Self::Get { range: Some(_) } => "ranged GET",
        }
    }
}

impl fmt::Display for Question {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.route {
            Route::Get { range: Some(range) } => write!(out, "{} bytes={range}", self.target),
            _ => write!(out, "{}", self.target),
        }
    }
}

pub(super) fn about(history: &History, quirks: &Quirks, dice: &mut Dice) -> Result<Vec<Question>> {
    let siblings = quirks.most_siblings.unwrap_or(usize::MAX);
    let mut list = List { history, siblings, dice, questions: Vec::new() };
    let (name, git) = (&history.name, &history.git);
    let kind = if history.dataset { "datasets" } else { "models" };
    list.add(Route::Repositories, format!("/api/{kind}?author=ada&limit=2"));

    let mut committed = BTreeSet::new();
    for id in git.log("--all")? {
        committed.extend(git.large_files(&id)?);
    }
    let wrong_case = quirks.redirect_wrong_case.then(|| name.to_uppercase());
    for name in [name].into_iter().chain(&history.former_name).chain(&wrong_case) {
        let api = format!("/api/{kind}/{name}");
        list.add(Route::Info { siblings }, api.clone());
        list.add(Route::Refs, format!("{api}/refs"));
        list.add(Route::Refs, format!("{api}/refs?include_prs=1"));
        list.add(
            Route::LargeFiles { committed: committed.clone() },
            format!("{api}/lfs-files?limit=3"),
        );
        list.revision(name, "HEAD", &git.paths("HEAD")?, 2);
    }

    // A commit that no ref reaches is left out, because nothing lists it for a migration to find.
    for id in git.log("--all")? {
        let paths = git.paths(&id)?;
        list.revision(name, &id, &paths, usize::MAX);
        let digits = quirks.shortest_id + list.dice.below(2) as usize * 5;
        list.revision(name, &id[..digits], &paths, 1);
    }
    for line in
        git.git(&["for-each-ref", "--format=%(objecttype) %(objectname) %(refname)"])?.lines()
    {
        let [kind, id, full_name] = line.split(' ').collect::<Vec<_>>()[..] else { continue };
        let short = ["refs/heads/", "refs/tags/"].iter().find_map(|it| full_name.strip_prefix(it));
        // Only a hub that lists a tag object's id gives anyone a way to learn it.
        let tag_object = (kind == "tag" && quirks.tag_object_ids).then_some(id);
        for revision in [full_name].into_iter().chain(short).chain(tag_object) {
            list.revision(name, revision, &git.paths(full_name)?, 2);
        }
    }
    for perhaps_unknown in ["main", "no-such-branch", "0000000", &"0".repeat(40)] {
        list.revision(name, perhaps_unknown, &[], 0);
    }
    Ok(list.questions)
}

struct List<'a> {
    history: &'a History,
    siblings: usize,
    dice: &'a mut Dice,
    questions: Vec<Question>,
}

impl List<'_> {
    fn add(&mut self, route: Route, target: String) {
        self.questions.push(Question { route, target });
    }

    /// Asks for a revision's listings, and for `files` of its files.
    fn revision(&mut self, name: &str, revision: &str, paths: &[String], files: usize) {
        let (kind, web) =
            if self.history.dataset { ("datasets", "/datasets") } else { ("models", "") };
        let revision = escape(revision).replace('/', "%2F");
        let api = |route: &str| format!("/api/{kind}/{name}/{route}/{revision}");
        let resolve = |path: &str| format!("{web}/{name}/resolve/{revision}/{}", escape(path));

        self.add(Route::Info { siblings: self.siblings }, api("revision") + "?blobs=true");
        let limit = 2 + self.dice.below(8);
        self.add(Route::Commits, format!("{}?limit={limit}", api("commits")));
        self.add(Route::Tree, format!("{}?recursive=true&limit={limit}", api("tree")));
        self.add(Route::Tree, api("tree"));
        let directory = pick(self.dice, &["a", "step-1", "with space", "line\nbreak", "absent"]);
        self.add(Route::Tree, format!("{}/{}", api("tree"), escape(directory)));
        let wanted = paths.iter().cloned().chain([directory.into(), "absent.txt".into()]);
        self.add(Route::Paths(wanted.collect()), api("paths-info"));

        self.add(Route::Head, resolve("absent.txt"));
        let mut paths = paths.to_vec();
        self.dice.shuffle(&mut paths);
        for path in paths.iter().take(files) {
            let range = Some(pick(self.dice, RANGES));
            for route in [Route::Head, Route::Get { range: None }, Route::Get { range }] {
                self.add(route, resolve(path));
            }
        }
    }
}

fn escape(path: &str) -> String {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-');
    utf8_percent_encode(path, RESERVED).to_string()
}
