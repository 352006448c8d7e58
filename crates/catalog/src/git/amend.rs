//! Works out the rules that git's `.gitattributes` need, after an edit that did not come from git.
//!
//! Invariant (saved): git gives each large file that the edit puts to git-lfs, and no other loses its rule. A rule
//! goes into the file that would otherwise decide, since a deeper one overrides all above it.
//!
//! Usually only the edit's own paths are looked at. All files are, once a `.gitattributes` changes, gets its first
//! rule, or has no room, and if they are few. Only rules for inline files are ever left out, which git then shows as changed.

use std::collections::BTreeMap;

use bytes::Bytes;
use gix_object::tree::EntryKind;
use tessera_metadata::FormatLevel;
use tessera_runtime::charge;
use tessera_store::{RepositoryId, Unrooted};

use super::attributes::{Added, MOST_ADDED_BYTES, NAME, folder_ruled_by};
use super::folders::{Folders, check_git_path};
use super::recent::Recent;
use super::rules::{Filter, Rules};
use crate::tree::Node;
use crate::{Catalog, Edit, File, GitId, Result, Tree};

const FILES_AT_ONCE: usize = 2000;
/// Rules that are worked out anew leave room for many commits.
const MOST_LARGE_BYTES: usize = MOST_ADDED_BYTES / 2;
const MOST_NEW_BYTES: usize = MOST_ADDED_BYTES * 7 / 8;
/// What a byte of the user's lines takes once they have been read.
const PARSED_BYTES: usize = 8;

/// What git is to have at the path of a `.gitattributes`.
pub(super) struct Amendment {
    pub(super) path: String,
    /// The blob that it had there, and its text if that could be read.
    pub(super) before: (Option<GitId>, Recent),
    /// Its `source` is the catalog's file.
    pub(super) after: Recent,
}

/// An edit, and the files that it leaves.
#[derive(Clone, Copy)]
pub(super) struct Amender<'a> {
    pub(super) catalog: &'a Catalog,
    pub(super) repository: RepositoryId,
    /// Git's tree before it.
    pub(super) base: Option<GitId>,
    pub(super) edit: &'a Edit,
    pub(super) files: &'a Tree<'a>,
    pub(super) inline: &'a Unrooted,
}

/// One `.gitattributes`.
#[derive(Default)]
struct Sheet {
    entry: Option<GitId>,
    before: Recent,
    own: Vec<u8>,
    source: Option<File>,
    /// Those of `own`, or of the whole text if nothing may be added.
    rules: Rules,
    added: Added,
}

/// Each under the prefix of its folder. The top one is always there.
struct Sheets(BTreeMap<String, Sheet>);

impl Sheets {
    /// What git does with a file, and the prefix of the sheet that says so, or that could.
    fn decide<'p>(&self, path: &'p str) -> (Filter, &'p str) {
        let mut search = self.0[""].rules.search();
        let decide = |prefix: &'p str| {
            let (sheet, inner) = (self.0.get(prefix)?, &path[prefix.len()..]);
            let ours = sheet.added.decide(inner).map(Filter::for_file);
            Some((ours.or_else(|| search.go_through(&sheet.rules, inner))?, prefix))
        };
        prefixes(path).find_map(decide).unwrap_or((Filter::Other, ""))
    }

    /// The rules to add to if git is wrong about a file, and its path from their folder.
    fn wrong<'p>(&mut self, path: &'p str, is_large: bool) -> Option<(&mut Added, &'p str)> {
        let (_, prefix) =
            Some(self.decide(path)).filter(|it| it.0 != Filter::for_file(is_large))?;
        Some((&mut self.0.get_mut(prefix)?.added, &path[prefix.len()..]))
    }
}

/// Those of the folders that hold a path, the deepest first.
fn prefixes(path: &str) -> impl Iterator<Item = &str> {
    path.rmatch_indices('/').map(|(at, _)| &path[..=at]).chain([""])
}

#[tessera_runtime::boxed]
impl Amender<'_> {
    /// `folders` lead to `changes`, which are those of the edit that git can hold.
    pub(super) async fn amendments(
        &self,
        folders: &Folders<'_>,
        changes: &[(&str, Option<File>)],
    ) -> Result<Vec<Amendment>> {
        match self.for_the_edit(folders, changes).await? {
            Some(amendments) => Ok(amendments),
            None => self.for_all_files().await,
        }
    }

    /// `None` if it is not enough to look at the edit's paths.
    async fn for_the_edit(
        &self,
        folders: &Folders<'_>,
        changes: &[(&str, Option<File>)],
    ) -> Result<Option<Vec<Amendment>>> {
        let mut sheets = Sheets(BTreeMap::from([(String::new(), Sheet::default())]));
        for (prefix, kind, id) in folders.entries_named(NAME) {
            if matches!(kind, EntryKind::Tree | EntryKind::Commit) {
                continue;
            }
            let Some(before) = self.catalog.recent_attributes(self.repository, id).await? else {
                return Ok(None);
            };
            charge(PARSED_BYTES * before.bytes.len()).await;
            let (mut own, mut added) = Added::split(&before.bytes);
            if added.bytes() > MOST_ADDED_BYTES {
                return Ok(None);
            }
            // `git lfs track` writes after our rules, and then overrides them.
            if !added.are_as_written() || added.after(&own) != before.bytes {
                (own, added) = (before.bytes.to_vec(), Added::default());
            }
            let (rules, source) = (Rules::of(&own), before.source);
            let sheet = Sheet { entry: Some(id), before, own, source, rules, added };
            sheets.0.insert(prefix.to_owned(), sheet);
        }
        let is_new = |&(path, file): &(&str, Option<File>)| {
            let source = |prefix| sheets.0.get(prefix).and_then(|it| it.source);
            folder_ruled_by(path).is_some_and(|it| file.is_none() || file != source(it))
        };
        if changes.iter().any(is_new) || self.edit.puts(&format!("{NAME}/")).next().is_some() {
            return Ok(None);
        }
        let had = BTreeMap::from_iter(sheets.0.iter().map(|it| (it.0.clone(), it.1.added.clone())));
        for (path, is_folder) in
            self.edit.emptied().map(|it| (it, true)).chain(changes.iter().map(|it| (it.0, false)))
        {
            for prefix in prefixes(path) {
                match (sheets.0.get_mut(prefix), &path[prefix.len()..]) {
                    (Some(sheet), inner) if is_folder => sheet.added.forget_folder(inner),
                    (Some(sheet), inner) => sheet.added.forget(inner),
                    (None, _) => {}
                }
            }
        }
        for (path, file) in changes.iter().filter_map(|it| Some((it.0, it.1?))) {
            if let Some((added, inner)) = sheets.wrong(path, file.lfs) {
                let is_first = had[&path[..path.len() - inner.len()]].is_empty();
                if is_first || !added.add(inner, file.lfs, MOST_ADDED_BYTES) && file.lfs {
                    return Ok(None);
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        // A small tree is in memory by now. Git or an earlier release may have left some of it without rules.
        if let Some(Node::Leaf(files)) = self.files.top().await?.as_deref() {
            let is_unread =
                |path: &str| folder_ruled_by(path).is_some_and(|it| !sheets.0.contains_key(it));
            let is_wrong = |path: &str| sheets.decide(path).0 != Filter::Lfs && path != NAME;
            if files.iter().any(|(_, file)| file.lfs)
                && files
                    .iter()
                    .any(|(path, file)| if file.lfs { is_wrong(path) } else { is_unread(path) })
            {
                return Ok(None);
            }
        }
        let mut amendments = Vec::new();
        for (prefix, mut sheet) in sheets.0.into_iter().filter(|it| it.1.entry.is_some()) {
            let (path, is_changed) = (format!("{prefix}{NAME}"), sheet.added != had[&prefix]);
            if is_changed {
                // One blob can stand for different files on different branches.
                let source = self.files.get(&path).await?;
                if source != sheet.source || sheet.added.is_empty() {
                    let Some(own) = self.own_lines(source).await? else { return Ok(None) };
                    (sheet.own, sheet.source) = (own, source.filter(|it| !it.lfs));
                }
            }
            // An empty text may stand for a pointer.
            if is_changed || !sheet.own.is_empty() || !sheet.added.is_empty() {
                amendments.push(self.amendment(path, sheet).await?);
            }
        }
        Ok(Some(amendments))
    }

    async fn for_all_files(&self) -> Result<Vec<Amendment>> {
        let (mut found, mut has_large) = (BTreeMap::from([(NAME.to_owned(), None)]), false);
        self.visit_files(|path, file| {
            has_large |= file.lfs;
            // Git has only the pointer of a large one.
            if !file.lfs && folder_ruled_by(path).is_some() || path == NAME {
                found.insert(path.to_owned(), Some(file));
            }
        })
        .await?;
        let paths = Vec::from_iter(found.keys().map(String::as_str));
        let is_emptied = |prefix: &str| self.edit.emptied_around(prefix).is_some();
        let base = (self.repository, self.base);
        let folders = Folders::read(self.catalog, base, &paths, &is_emptied).await?;
        let entries = folders.entries_named(NAME).into_iter().filter(|it| it.1 != EntryKind::Tree);
        let entries = BTreeMap::from_iter(entries.map(|it| (it.0, (it.1, it.2))));
        let (mut sheets, mut kept) = (Sheets(BTreeMap::new()), Vec::new());
        for (path, &file) in &found {
            let prefix = &path[..path.len() - NAME.len()];
            let entry = entries.get(prefix).filter(|it| it.0 != EntryKind::Commit).map(|it| it.1);
            let before = match entry {
                Some(id) => self.catalog.recent_attributes(self.repository, id).await?,
                None => None,
            };
            // Git cannot be served a file that has been purged, so there is nothing to mend until it is replaced.
            let own = self.own_lines(file).await?;
            kept.extend(own.is_none().then_some(prefix));
            let (before, own) = (before.unwrap_or_default(), own.unwrap_or_default());
            let (source, rules) = (file.filter(|it| !it.lfs), Rules::of(&own));
            let sheet = Sheet { entry, before, own, source, rules, added: Added::default() };
            sheets.0.insert(prefix.to_owned(), sheet);
        }
        if has_large {
            self.visit_files(|path, file| {
                if file.lfs
                    && path != NAME
                    && let Some((added, inner)) = sheets.wrong(path, true)
                {
                    added.cover(inner, MOST_LARGE_BYTES);
                }
            })
            .await?;
        }
        let mut except = |path: &str| {
            sheets.wrong(path, false).map(|(added, inner)| added.add(inner, false, MOST_NEW_BYTES));
        };
        paths.iter().for_each(|path| except(path));
        self.visit_files(|path, file| _ = (!file.lfs).then(|| except(path))).await?;
        let mut amendments = Vec::new();
        for (prefix, sheet) in sheets.0.into_iter().filter(|it| !kept.contains(&it.0.as_str())) {
            let path = format!("{prefix}{NAME}");
            let is_large = found[&path].is_some_and(|it| it.lfs);
            if !(is_large && sheet.added.is_empty()) {
                amendments.push(self.amendment(path, sheet).await?);
            }
        }
        Ok(amendments)
    }

    /// The user's lines in one of the catalog's files. `None` if it is purged or damaged.
    async fn own_lines(&self, file: Option<File>) -> Result<Option<Vec<u8>>> {
        let text = match file {
            Some(file) => self.catalog.attributes_in(self.repository, file, self.inline).await?,
            None => Some(Bytes::new()),
        };
        charge(PARSED_BYTES * text.as_ref().map_or(0, Bytes::len)).await;
        Ok(text.map(|it| Added::split(&it).0))
    }

    async fn amendment(&self, path: String, sheet: Sheet) -> Result<Amendment> {
        let Sheet { entry, before, own, source, added, .. } = sheet;
        let bytes = added.after(&own);
        if own.contains(&0) && !added.is_empty() && bytes != before.bytes {
            // An older node would look for the rules at the very end.
            self.catalog.metadata.require_format(FormatLevel::SIX).await?;
        }
        let after = Recent { bytes, has_pieces: false, source };
        Ok(Amendment { path, before: (entry, before), after })
    }

    /// Visits those that git can hold.
    async fn visit_files(&self, mut visit: impl FnMut(&str, File) + Send) -> Result<()> {
        let mut from = String::new();
        loop {
            let page = self.files.files("", &from, FILES_AT_ONCE).await?;
            for (path, file) in page.iter().filter(|it| check_git_path(&it.0, false).is_ok()) {
                visit(path, *file);
                tokio::task::coop::consume_budget().await;
            }
            let Some((last, _)) = page.get(FILES_AT_ONCE - 1) else { return Ok(()) };
            from = format!("{last}\0");
        }
    }
}
