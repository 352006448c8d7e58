//! Which of the files that a client announces are left out by its `.gitignore`.
//!
//! `huggingface_hub` does not match the rules itself, and commits whatever it is not told to ignore. So rules
//! that cannot be read or matched refuse the request, and are never treated as an empty list.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use gix_ignore::glob::Pattern;
use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::wildmatch::Mode;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Error as CatalogError, RepositoryName, check_path};
use tessera_runtime::{background, charge};
use tessera_store::Error::OverQuota;
use tokio::time::Instant;

use crate::upstream::Error as LegacyError;
use crate::{Announced, Error, Hub, Item, Placement, Result};

/// Only the one at the top of a repository counts, as on the Hugging Face Hub.
const RULES_PATH: &str = ".gitignore";
const MAX_RULES_BYTES: usize = 1 << 20;
/// What a rule takes once it is parsed, apart from its text.
const RULE_BYTES: usize = 128;
/// A client chooses both the rules and the paths, and the work is their product.
const LONGEST_MATCHING: Duration = Duration::from_secs(5);

#[tessera_runtime::boxed]
impl Hub {
    /// Like [`Self::preupload`], with `None` for each file that is to be left out. The rules are
    /// those that the client has `given`, or else the branch's own.
    pub async fn preupload_unless_ignored(
        &self,
        caller: &Caller,
        (name, revision): (&RepositoryName, &str),
        files: &[Announced],
        given: Option<Bytes>,
    ) -> Result<Vec<Option<Placement>>> {
        let rules = match given {
            Some(rules) => {
                // This refuses, before any work is done for somebody who could never write.
                if caller.is_anonymous() {
                    self.open(caller, name, Access::Write).await?;
                }
                rules
            }
            None => {
                // Most branches have no rules, and asking in this way costs them no further request.
                let rules = Announced { path: RULES_PATH.into(), size: 0, sample: Vec::new() };
                match self.preupload(caller, name, revision, &[files, &[rules]].concat()).await {
                    Ok(placements) if placements[files.len()].current.is_none() => {
                        return Ok(placements.into_iter().take(files.len()).map(Some).collect());
                    }
                    // The files for which there is no room may be ignored.
                    Ok(_) | Err(Error::Store(OverQuota { .. })) => {}
                    Err(error) => return Err(error),
                }
                self.stored_rules(caller, name, revision).await?
            }
        };
        let mut ignored = are_ignored(rules, files).await?;
        self.spare_tracked(caller, (name, revision), files, &mut ignored).await?;
        let kept = files.iter().zip(&ignored).filter(|(_, is_ignored)| !**is_ignored);
        let kept: Vec<_> = kept.map(|(file, _)| file.clone()).collect();
        let mut placements = self.preupload(caller, name, revision, &kept).await?.into_iter();
        let place = |is_ignored| if is_ignored { None } else { placements.next() };
        Ok(ignored.into_iter().map(place).collect())
    }

    /// As in git, no rule applies to a path at which the branch has a file, or that could never be overwritten.
    async fn spare_tracked(
        &self,
        caller: &Caller,
        (name, revision): (&RepositoryName, &str),
        files: &[Announced],
        ignored: &mut [bool],
    ) -> Result<()> {
        let named = files.iter().zip(ignored).filter(|(_, is_ignored)| **is_ignored);
        // With no size they need no room.
        let ask =
            |file: &Announced| Announced { path: file.path.clone(), size: 0, sample: Vec::new() };
        let (asked, ignored): (Vec<_>, Vec<_>) = named.map(|(file, it)| (ask(file), it)).unzip();
        if asked.is_empty() {
            return Ok(());
        }
        let placements = Box::pin(self.preupload(caller, name, revision, &asked)).await?;
        let paths = asked.iter().map(|file| file.path.clone());
        let tracked = if placements.iter().any(|it| it.may_be_stale) {
            Box::pin(self.surely_tracked(caller, (name, revision), &Vec::from_iter(paths))).await?
        } else {
            paths.zip(placements).filter_map(|(path, it)| it.current.map(|_| path)).collect()
        };
        for (is_ignored, file) in ignored.into_iter().zip(&asked) {
            *is_ignored = !tracked.contains(&file.path);
        }
        Ok(())
    }

    /// Those of `paths` at which the branch's true head has a file. A replica of the legacy hub may
    /// lack one, or still show a secret that its owner has deleted.
    async fn surely_tracked(
        &self,
        caller: &Caller,
        (name, branch): (&RepositoryName, &str),
        paths: &[String],
    ) -> Result<BTreeSet<String>> {
        let full_name = format!("refs/heads/{branch}");
        // Only a name for which the hub shows a head can have that head confirmed.
        let revision = match self.info(caller, name, &full_name, false).await {
            Err(refusal) if may_know_only_bare_names(&refusal) => branch,
            known => known.map(|_| &*full_name)?,
        };
        let found = self.paths_info_before_writing(caller, name, revision, paths).await?;
        let files = found.into_iter().filter(|entry| matches!(entry.item, Item::File(_)));
        Ok(files.map(|entry| entry.path).collect())
    }

    async fn stored_rules(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
    ) -> Result<Bytes> {
        let mut found =
            self.resolve(caller, name, &format!("refs/heads/{revision}"), RULES_PATH).await;
        if found.as_ref().is_err_and(may_know_only_bare_names) {
            found = self.resolve(caller, name, revision, RULES_PATH).await;
        }
        let ticket = match found {
            Err(Error::EntryNotFound { .. }) => return Ok(Bytes::new()),
            Err(error) if error.is_unborn(revision) => {
                self.require_no_commit(caller, name, revision).await?;
                return Ok(Bytes::new());
            }
            found => self.content_ticket(&found?.ticket)?,
        };
        if ticket.size > MAX_RULES_BYTES as u64 {
            return Err(too_many_rules());
        }
        charge(ticket.size as usize).await;
        let rules: BytesMut = self.read(&ticket, 0..ticket.size).await?.try_collect().await?;
        Ok(rules.freeze())
    }
}

/// A branch's bare name may mean a tag that hides it, but some hubs know no other.
fn may_know_only_bare_names(refusal: &Error) -> bool {
    matches!(
        refusal,
        Error::Catalog(CatalogError::RevisionNotFound(_)) | Error::Legacy(LegacyError::Refused(_))
    )
}

async fn are_ignored(rules: Bytes, files: &[Announced]) -> Result<Vec<bool>> {
    if rules.len() > MAX_RULES_BYTES {
        return Err(too_many_rules());
    }
    files.iter().try_for_each(|file| check_path(&file.path))?;
    charge(rules.len() + RULE_BYTES * rules.split(|byte| *byte == b'\n').count()).await;
    let paths: Vec<_> = files.iter().map(|file| file.path.clone()).collect();
    background(move || {
        let rules = Rules::parse(&rules);
        paths.iter().map(|path| rules.ignore(path)).collect()
    })
    .await
}

struct Rules {
    patterns: Vec<Pattern>,
    deadline: Instant,
}

impl Rules {
    fn parse(text: &[u8]) -> Self {
        let patterns = gix_ignore::parse(text, false).map(|(pattern, ..)| pattern).collect();
        Self { patterns, deadline: Instant::now() + LONGEST_MATCHING }
    }

    /// As in git, nothing brings back a file whose folder is ignored.
    fn ignore(&self, path: &str) -> Result<bool> {
        for (end, _) in path.match_indices('/') {
            if self.exclude(&path[..end], true)? {
                return Ok(true);
            }
        }
        self.exclude(path, false)
    }

    /// The last rule that matches decides.
    fn exclude(&self, path: &str, is_folder: bool) -> Result<bool> {
        let (name_at, mode) = (path.rfind('/').map(|at| at + 1), Mode::NO_MATCH_SLASH_LITERAL);
        for rule in self.patterns.iter().rev() {
            if Instant::now() >= self.deadline {
                return Err(too_many_rules());
            }
            let (path, is_folder) = (path.into(), Some(is_folder));
            if rule.matches_repo_relative_path(path, name_at, is_folder, Case::Sensitive, mode) {
                return Ok(!rule.is_negative());
            }
        }
        Ok(false)
    }
}

fn too_many_rules() -> Error {
    let (limit, advice) = ("1 MiB, and 5 s of matching", "upload a shorter one");
    Error::TooLarge { what: "a .gitignore", limit, advice }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_mean_what_they_mean_to_git() {
        let text = "\u{feff}.env\r\n# a\n*.pem \n!open.pem\n/top\nout/\n!out/kept\nlogs/**/x\n{b}";
        let rules = Rules::parse(text.as_bytes());
        for path in [".env", "a/.env", "a/id.pem", "top", "a/out/b", "out/kept", "logs/x", "{b}"] {
            assert!(rules.ignore(path).unwrap(), "{path}");
        }
        for path in ["env", "# a", "a/open.pem", "a/top", "out", "a/logs/x", "b", "ID.PEM"] {
            assert!(!rules.ignore(path).unwrap(), "{path}");
        }
    }

    #[test]
    fn a_rule_that_could_be_matched_in_countless_ways_is_soon_settled() {
        for (step, part) in [("*a", "a"), ("**/a/", "a/"), ("**/*a*/", "aa/"), ("**/", "a/")] {
            let rules = Rules::parse(format!("{}[b]", step.repeat(25)).as_bytes());
            assert!(!rules.exclude(&format!("{}c", part.repeat(300)), false).unwrap());
        }
    }
}
