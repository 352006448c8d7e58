//! Finds out whether a commit has been made already.
//!
//! A commit carries no id, and a client that has lost the reply sends it again. If someone has
//! changed those files in between, the second try would put the older ones back. So it is refused, and
//! with it a repeat on purpose that names no parent and cannot show that it was prepared anew (`prepared.rs`).
//!
//! Invariant (fresh): a commit that may be a second try lands only on a head that it has been compared with.

use std::collections::BTreeMap;
use std::future::ready;
use std::time::Duration;

use futures::future::try_join_all;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Change, CommitId, File, Proposal, RepositoryName, Snapshot};
use tessera_runtime::{ErrorKind, Timestamp};

use crate::prepared::retry_window;
use crate::upstream::Reads;
use crate::{Announced, Draft, Error, FileInfo, Hub, Result, hold};

pub(crate) const PATHS_AT_ONCE: usize = 256;
/// A commit is compared with so many heads, if the legacy hub confirms none of them.
const COMPARISONS: usize = 3;
/// An earlier try is sought among so many of a branch's newest commits.
const SEARCHED_COMMITS: usize = 200;
/// Or among so many, after the switch, if the commit has only files that its repository has had before.
pub(crate) const MOST_SEARCHED_COMMITS: usize = 5000;
/// The legacy hub's log is read this far, and further if it ends with a recent commit.
const LOG_LENGTHS: [usize; 2] = [40, SEARCHED_COMMITS];
const TRIES_AT_ONCE: usize = 8;
/// Longer than a client's six tries take, even if each of them is held.
pub(crate) const LONGEST_RETRY: Duration = Duration::from_secs(900);

/// A commit that took longer to arrive is not judged by what was seen when it began.
const BRIEF: Duration = Duration::from_millis(250);

/// What a commit would do to its branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Something new, as far as can be told.
    New,
    /// Nothing: the branch stands at this commit, which has all of its files.
    Unchanged(CommitId),
    /// It would bring back what this commit made, and a later one has changed.
    Repeat(CommitId),
}

/// A path, and the file that a commit leaves there.
pub(crate) type Outcome<'a> = (&'a str, Option<File>);

#[tessera_runtime::boxed]
impl Hub {
    /// The commit at which a branch stands, unless it has none.
    pub async fn branch_head(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        branch: &str,
    ) -> Result<Option<CommitId>> {
        let branch = branch.strip_prefix("refs/heads/").unwrap_or(branch);
        let full_name = &format!("refs/heads/{branch}");
        let there = |there, request| Reads::branch_head(there, request, branch);
        let here = |_, snapshot: Snapshot| ready(Ok(Some(snapshot.head.commit)));
        match self.read_at(caller, (name, full_name), Access::Read, there, here).await {
            // If it matters, the commit itself reports it.
            Err(error) if error.kind() != ErrorKind::Retry => Ok(None),
            head => head,
        }
    }

    /// Compares a commit with its branch, and with those that may be an earlier try of it.
    pub async fn effect_of(&self, draft: &mut Draft) -> Result<Effect> {
        draft.fits_on = Box::pin(self.head_if_plainly_new(draft)).await?;
        *draft.new_up_to.get_mut() = draft.fits_on;
        match draft.fits_on {
            Some(_) => Ok(Effect::New),
            None => self.compare(draft).await,
        }
    }

    /// Fails if a commit would be an [`Effect::Repeat`] on `head`. Its earlier try may have landed since
    /// [`Self::effect_of`], or that may have been shown a stale head.
    pub async fn refuse_repeat(&self, draft: &Draft, head: Option<CommitId>) -> Result<()> {
        let head =
            head.filter(|it| may_be_sent_again(draft) && Some(*it) != *draft.new_up_to.lock());
        let Some(head) = head else { return Ok(()) };
        let Some(outcomes) = outcomes(draft) else { return Ok(()) };
        match Box::pin(self.effect_at(draft, head, &outcomes)).await? {
            Effect::Repeat(first_try) => Err(Error::MadeAlready(first_try)),
            Effect::New | Effect::Unchanged(_) => Ok(()),
        }
    }

    /// Settles the usual case from what the commit has to read anyway: it changes a file, and cannot
    /// have been tried before.
    async fn head_if_plainly_new(&self, draft: &Draft) -> Result<Option<CommitId>> {
        let (outcomes, (opened_at, snapshot)) = (outcomes(draft).unwrap_or_default(), draft.opened);
        let puts = outcomes.into_iter().filter_map(|(path, file)| Some((path, file?)));
        let puts = Vec::from_iter(puts.take(PATHS_AT_ONCE));
        if puts.is_empty() || opened_at.elapsed() > BRIEF {
            return Ok(None);
        }
        let head = match (self.upstream_for(Some(&draft.repository))?, snapshot) {
            (Some(upstream), _) => {
                let Some((head, files)) = upstream.fit(draft).await? else { return Ok(None) };
                let is_new = |(path, file): &(&str, File)| {
                    files.get(*path).map(|it| it.etag()) != Some(FileInfo::new(*file, None).etag())
                };
                puts.iter().any(is_new).then_some(head)
            }
            (None, Some(Snapshot { repository, head, .. })) if !head.tree.is_of_keys() => {
                let (path, file) = puts[0];
                let found = self.catalog.tree(repository, head.tree).get(path).await;
                let is_new = found.is_ok_and(|it| it.is_none_or(|it| it.sha256 != file.sha256));
                is_new.then_some(head.commit)
            }
            (None, _) => None,
        };
        let Some(head) = head else { return Ok(None) };
        Ok(self.possible_tries(draft, head).await?.is_empty().then_some(head))
    }

    async fn compare(&self, draft: &Draft) -> Result<Effect> {
        let Some(outcomes) = outcomes(draft) else { return Ok(Effect::New) };
        if hold(|| self.catalog.has_keys(&draft.repository.name, draft.repository.id)).await? {
            return hold(|| self.effect_on_keys(draft, &outcomes)).await;
        }
        let mut unconfirmed = None;
        for _ in 0..COMPARISONS {
            let head = self.head_for(draft).await?.filter(|head| Some(*head) != unconfirmed);
            let Some(head) = head else { break };
            match self.effect_at(draft, head, &outcomes).await? {
                // The commit that has moved the branch may be the very one that this would undo.
                Effect::Unchanged(_) if !self.is_true_head(draft, head).await? => {
                    unconfirmed = Some(head)
                }
                effect => return Ok(effect),
            }
        }
        Ok(Effect::New)
    }

    async fn head_for(&self, draft: &Draft) -> Result<Option<CommitId>> {
        let Draft { caller, repository, proposal, .. } = draft;
        match self.upstream_for(Some(repository))? {
            Some(upstream) => upstream.head_before_writing(self, draft).await,
            None => hold(|| self.branch_head(caller, &repository.name, &proposal.branch)).await,
        }
    }

    /// The effect of a commit, if its branch truly stands at `head`.
    async fn effect_at(
        &self,
        draft: &Draft,
        head: CommitId,
        outcomes: &[Outcome<'_>],
    ) -> Result<Effect> {
        if !is_at_its_parent(&draft.proposal, head) {
            return Ok(Effect::New);
        }
        for some in outcomes.chunks(PATHS_AT_ONCE) {
            let missing = self.missing_at(draft, head, some).await?;
            if missing.is_empty() {
                continue;
            }
            let deletions = Vec::from_iter(missing.iter().copied().filter(|it| it.1.is_none()));
            let (missing, deletions) = (&missing, &deletions);
            let if_it_is_one = |(candidate, before)| async move {
                // Every commit from before a file was added lacks it, without having deleted it.
                let is_one = (missing.len() == 1
                    || self.missing_at(draft, candidate, &missing[..1]).await?.is_empty())
                    && self.missing_at(draft, candidate, missing).await?.is_empty()
                    && (deletions.is_empty() || self.has_none(draft, before, deletions).await?)
                    && !self.was_prepared_after(draft, candidate, missing).await?;
                Result::<_>::Ok(is_one.then_some(candidate))
            };
            for tries in self.possible_tries(draft, head).await?.chunks(TRIES_AT_ONCE) {
                let looks = Vec::from_iter(tries.iter().copied().map(if_it_is_one));
                if let Some(first_try) = try_join_all(looks).await?.into_iter().flatten().next() {
                    return Ok(Effect::Repeat(first_try));
                }
            }
            *draft.new_up_to.lock() = Some(head);
            return Ok(Effect::New);
        }
        // To delete what is not there is an error, which the commit itself reports.
        let only_adds = outcomes.iter().all(|(_, file)| file.is_some());
        let is_unchanged = only_adds && !self.may_have_returned(draft, head, outcomes).await?;
        Ok(if is_unchanged { Effect::Unchanged(head) } else { Effect::New })
    }

    /// Whether a purged file may have been uploaded again since `head` was made. Readers keep a commit's
    /// listing for good, so they would not see it without a new one.
    pub(crate) async fn may_have_returned(
        &self,
        draft @ Draft { caller, repository, proposal, .. }: &Draft,
        head: CommitId,
        outcomes: &[Outcome<'_>],
    ) -> Result<bool> {
        if hold(|| self.store.purges_version(repository.id)).await?.is_none() {
            return Ok(false);
        }
        let revision = head.to_string();
        let log = self.history(caller, &repository.name, &revision, None, 1).await;
        let Some(newest) = log.ok().and_then(|log| log.items.into_iter().next()) else {
            return Ok(true);
        };
        // A first try came after its uploads. But the legacy hub's dates are whole seconds, and an
        // import makes its roots later.
        let may_be_first_try = may_be_sent_again(draft)
            && newest.date.age() < LONGEST_RETRY
            && is_titled(&newest.title, &proposal.title);
        if may_be_first_try && !repository.authority.is_switched() {
            return Ok(false);
        }
        // Git's clients choose their dates, so one is believed only if it makes for a new commit.
        let here_by = match hold(|| self.catalog.commit_by_id(repository.id, head)).await? {
            Some(commit) => hold(|| self.catalog.latest_arrival(&commit)).await?,
            None => Timestamp::now(),
        };
        if newest.date > Timestamp::now() && !may_be_first_try {
            return Ok(true);
        }
        let made_at = newest.date.min(here_by);
        for some in outcomes.chunks(PATHS_AT_ONCE) {
            let files = Vec::from_iter(some.iter().filter_map(|(_, file)| Some((*file)?.sha256)));
            let roots = hold(|| self.store.roots(repository.id, &files)).await?;
            if roots.into_iter().flatten().any(|root| root.created > made_at) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Invariant (saved): no commit is left out on the word of a legacy hub's replica, which may be
    /// stale. If the hub does not confirm the head, and shows no other, the commit is sent.
    async fn is_true_head(&self, draft: &Draft, head: CommitId) -> Result<bool> {
        let Draft { repository, proposal, .. } = draft;
        let Some(upstream) = self.upstream_for(Some(repository))? else { return Ok(true) };
        let answer = upstream.truly_stands_at(&repository.name, &proposal.branch, head);
        Ok(answer.await.unwrap_or(false))
    }

    /// The recent commits before `head` that have the draft's title. Each comes with the one before it.
    async fn possible_tries(
        &self,
        draft @ Draft { caller, repository, proposal, new_up_to, .. }: &Draft,
        head: CommitId,
    ) -> Result<Vec<(CommitId, Option<CommitId>)>> {
        if !may_be_sent_again(draft) {
            return Ok(Vec::new());
        }
        let (revision, new_up_to, mut tries) = (head.to_string(), *new_up_to.lock(), Vec::new());
        // A first try bears the date of the server that made it. Those that git has put on top of it may bear any.
        let window = retry_window(draft);
        let may_be_one =
            |title: &str, date: Timestamp| date.age() < window && is_titled(title, &proposal.title);
        if repository.authority.is_switched() {
            let from = |head| {
                let place = (repository.id, head);
                let seen = draft.opened.1.map(|it| it.head).filter(|it| it.commit == head);
                hold(move || async move {
                    if let Some(seen) = seen.filter(|_| new_up_to.is_none()) {
                        self.catalog.learn_short_history(repository.id, seen).await?;
                    }
                    let read = |most| self.catalog.recent_commits(place, window, new_up_to, most);
                    let log = read(SEARCHED_COMMITS).await?;
                    let is_cut_off = log.as_ref().is_some_and(|it| it.len() == SEARCHED_COMMITS);
                    match is_cut_off && self.brings_only_old_files(draft).await? {
                        true => read(MOST_SEARCHED_COMMITS).await,
                        false => Ok(log),
                    }
                })
            };
            let forced = hold(|| self.catalog.last_forced(repository.id, &proposal.branch));
            if let (Some(mut log), forced) = futures::try_join!(from(head), forced)? {
                // That push may have taken the first try from the branch.
                if let Some((left, _)) = forced.filter(|(_, at)| at.age() < window) {
                    log.extend(from(left).await?.into_iter().flatten());
                }
                log.retain(|it| it.id != head && may_be_one(&it.title, it.date));
                return Ok(log.iter().map(|it| (it.id, it.parent)).collect());
            }
        }
        for length in LOG_LENGTHS {
            let read = || self.history(caller, &repository.name, &revision, None, length);
            let log = hold(read).await?;
            tries.clear();
            for (index, commit) in log.items.iter().enumerate() {
                if Some(commit.id) == new_up_to {
                    return Ok(tries);
                }
                let before = log.items.get(index + 1).map(|before| before.id);
                if index > 0 && may_be_one(&commit.title, commit.date) {
                    tries.push((commit.id, before));
                }
            }
            if log.next.is_none() || log.items.last().is_none_or(|it| it.date.age() >= window) {
                break;
            }
        }
        Ok(tries)
    }

    /// Whether a commit puts some files, and a sample of them have all been committed before.
    async fn brings_only_old_files(&self, draft: &Draft) -> tessera_catalog::Result<bool> {
        let files =
            outcomes(draft).into_iter().flatten().filter_map(|(_, file)| Some(file?.sha256));
        let files = Vec::from_iter(files.take(PATHS_AT_ONCE));
        Ok(!files.is_empty() && self.catalog.may_have_added(draft.repository.id, &files).await?)
    }

    /// Whether there is such a `commit`, and it has none of `outcomes`.
    async fn has_none(
        &self,
        draft: &Draft,
        commit: Option<CommitId>,
        outcomes: &[Outcome<'_>],
    ) -> Result<bool> {
        let Some(commit) = commit else { return Ok(false) };
        Ok(self.missing_at(draft, commit, outcomes).await?.len() == outcomes.len())
    }

    /// Those of `outcomes` that `commit` does not have. A damaged or purged file does not count.
    pub(crate) async fn missing_at<'a>(
        &self,
        Draft { caller, repository, .. }: &Draft,
        commit: CommitId,
        outcomes: &[Outcome<'a>],
    ) -> Result<Vec<Outcome<'a>>> {
        let announce = |(path, file): &Outcome| Announced {
            path: (*path).to_owned(),
            size: file.map_or(0, |file| file.size),
            sample: Vec::new(),
        };
        let announced = &Vec::from_iter(outcomes.iter().map(announce));
        let paths = &Vec::from_iter(outcomes.iter().map(|(path, _)| *path));
        let revision = &*commit.to_string();
        let read = || {
            let there = |there, request| Reads::files_at(there, request, revision, paths);
            let here = |repository, snapshot| async move {
                self.current_files(&repository, &snapshot, announced).await
            };
            self.read_at(caller, (&repository.name, revision), Access::Read, there, here)
        };
        let content = |file: FileInfo| (file.etag(), file.size);
        let both = outcomes.iter().zip(hold(read).await?);
        let missing = both.filter(|((_, wanted), found)| {
            wanted.map(|file| content(FileInfo::new(file, None))) != found.map(content)
        });
        Ok(missing.map(|(outcome, _)| *outcome).collect())
    }
}

/// `None` for a commit that is empty, copies a large file or deletes a folder. No client repeats those.
pub(crate) fn outcomes(draft: &Draft) -> Option<Vec<Outcome<'_>>> {
    let mut outcomes = BTreeMap::new();
    for change in &draft.proposal.changes {
        match change {
            Change::Put(path, file) => outcomes.insert(&**path, Some(*file)),
            Change::DeleteFile(path) => outcomes.insert(&**path, None),
            Change::DeleteFolder(_) => return None,
        };
    }
    (draft.copies.is_empty() && !outcomes.is_empty()).then(|| outcomes.into_iter().collect())
}

/// Whether `head` plainly meets the conditions of a commit whose files it has.
pub(crate) fn is_at_its_parent(Proposal { parent, rebase, .. }: &Proposal, head: CommitId) -> bool {
    let is_head = |digits: &str| head.to_string().starts_with(&digits.to_ascii_lowercase());
    parent.as_deref().is_none_or(is_head)
        && rebase.as_ref().is_none_or(|it| it.base == head || it.kept.is_empty())
}

/// Whether a second try of it could come, and could land.
pub(crate) fn may_be_sent_again(Draft { is_from_retrying_client, proposal, .. }: &Draft) -> bool {
    *is_from_retrying_client && proposal.parent.is_none() && !is_of_one_file(proposal)
}

/// Whether it has the title that `upload_file` or `delete_file` gives. Neither sends a commit again.
fn is_of_one_file(Proposal { title, changes, .. }: &Proposal) -> bool {
    matches!(&changes[..], [one] if title.ends_with(&format!("{} with huggingface_hub", one.path())))
}

/// When a commit has failed, `huggingface_hub` sends it again in parts, and numbers their titles.
/// Its user may have numbered the title already.
pub(crate) fn without_part(title: &str) -> &str {
    title.split_once(" (part ").map_or(title, |(start, _)| start).trim()
}

/// Whether a `logged` title may be one that was `sent`. A hub that is built on git keeps only the first
/// line as the title, or makes one line of the first paragraph.
fn is_titled(logged: &str, sent: &str) -> bool {
    let (logged, sent) = (without_part(logged), without_part(sent));
    let paragraph = Vec::from_iter(sent.lines().map(str::trim).take_while(|it| !it.is_empty()));
    logged == sent || paragraph.first() == Some(&logged) || paragraph.join(" ") == logged
}

#[cfg(test)]
mod tests {
    use super::is_titled;

    #[test]
    fn a_title_is_known_by_what_git_keeps_of_it() {
        let sent = "Step 100\nof 200\n\nThe loss is 0.3. (part 2)";
        for logged in [sent, "Step 100", "Step 100 of 200"] {
            assert!(is_titled(logged, sent), "{logged}");
        }
        assert!(!is_titled("Step 10", sent));
    }

    #[test]
    fn a_title_that_its_user_numbered_is_known_once_the_library_has_numbered_it_too() {
        assert!(is_titled("Add labels (part 3)", "Add labels (part 3) (part 2)"));
    }
}
