//! The hub's [`Upstream`] traits. Each method only names the code that does the work.

use std::future::ready;
use std::ops::Range;

use futures::TryStreamExt;
use tessera_accounts::{Access, Caller, EncryptedText, TokenId};
use tessera_catalog::{Alias, BlobId, CommitId, Digest, RefName, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::upstream::{
    Body, Creation, Files, Names, Permit, ReadStart, Reads, Receipt, Request, Rights, Sending,
    ShardCopy, UploadBody, Upstream, Write, Writes,
};
use tessera_hub::{
    ContentTicket, Draft, FileInfo, Filter, Hub, Info, LfsFile, LogEntry, Object, Page,
    RequestedAccess, Resolved, Result, Summary, TreeEntry,
};
use tessera_legacy as legacy;
use tessera_store::{FileId, Part, PartId, RepositoryId, StatedFile, UploadId};

use super::folders::Fit;
use super::shard::Shard;
use super::{Forwarding, There, credential_of};
use crate::{Condition, Forwarded};

impl Upstream for Forwarding {}

#[tessera_runtime::boxed]
impl Rights for Forwarding {
    async fn authenticate(
        &self,
        secret: &str,
        intent: Option<RequestedAccess<'_>>,
    ) -> Result<Option<Caller>> {
        match self.migration.rights.authenticate(secret, intent).await {
            Err(crate::Error::TokenPastGrace) => Err(tessera_hub::Error::TokenPastGrace),
            outcome => Ok(outcome?),
        }
    }

    async fn keep_if_new(&self, secret: &str) {
        self.migration.rights.list_if_new(secret).await
    }

    async fn authenticate_if_known(&self, secret: &str, may_read: bool) -> Result<Option<Caller>> {
        Ok(self.migration.rights.authenticate_if_known(secret, may_read).await?)
    }

    async fn begin_authenticating(&self, secret: &str) {
        self.migration.rights.look_up_ahead(secret).await
    }

    async fn after_trials(&self, caller: Option<Caller>) -> Result<Option<Caller>> {
        Ok(self.migration.rights.after_trials(caller).await?)
    }

    async fn try_for_request(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<Option<bool>> {
        Ok(self.migration.rights.try_for_request(caller, repository, access).await?)
    }

    async fn recheck_right(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<bool> {
        Ok(self.migration.rights.recheck_right(caller, repository, access).await?)
    }

    async fn appeal(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<bool> {
        Ok(self.migration.rights.appeal(caller, repository, access).await?)
    }

    async fn reconsider(&self, caller: &Caller, owner: &str) -> Result<bool> {
        Ok(self.migration.rights.reconsider(caller, owner).await?)
    }

    async fn permit(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<Permit> {
        Ok(self.migration.rights.permit(caller, repository, access).await?)
    }

    fn forget_permit_to_write(&self, token: TokenId, repository: RepositoryId) {
        self.migration.rights.forget_permit_to_write(token, repository)
    }

    async fn confirm_token(&self, caller: &Caller, repository: &Repository) -> Result<bool> {
        Ok(self.migration.rights.confirm_token(caller, repository).await?)
    }

    async fn recheck_visibility(&self, token: TokenId, ours: Repository) -> Result<Repository> {
        Ok(self.migration.rights.recheck_visibility(token, ours).await?)
    }

    async fn has_token_of(&self, name: &str) -> Result<bool> {
        Ok(self.migration.rights.has_token_of(name).await?)
    }
}

#[tessera_runtime::boxed]
impl Names for Forwarding {
    fn must_ask(&self, record: Option<&Repository>) -> bool {
        self.migration.rule.must_ask(record)
    }

    fn likely_legacy(&self, name: &RepositoryName) -> Option<Repository> {
        self.migration.rule.likely_legacy(name)
    }

    async fn fetch_git(&self, switched: &Repository, heads: &[CommitId]) -> Result<bool> {
        Ok(self.migration.fetch_git(switched, heads).await?)
    }

    async fn confirm(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        Ok(self.migration.names.confirm(name, seen).await?)
    }

    async fn confirm_to_write(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        Ok(self.migration.names.confirm_to_write(name, seen).await?)
    }

    async fn confirm_afresh(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        Ok(self.migration.names.confirm_afresh(name, seen).await?)
    }

    async fn would_record(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        Ok(self.migration.rule.would_record(name).await?)
    }

    async fn bring_back(&self, id: RepositoryId) -> Result<Option<Repository>> {
        Ok(self.migration.names.bring_back(id).await?)
    }

    async fn learn_alias(&self, name: &RepositoryName) -> Result<Option<Alias>> {
        Ok(self.migration.names.learn_alias(name).await?)
    }

    async fn settle_old_names(&self, repository: &Repository) -> Result<Vec<RepositoryId>> {
        Ok(self.migration.names.settle_old_names(repository).await?)
    }

    async fn has_repositories_of(&self, owner: &str) -> Result<bool> {
        Ok(self.migration.rights.has_repositories_of(owner).await?)
    }

    async fn owner_may_have_left(&self, repository: &Repository) -> Result<bool> {
        Ok(self.migration.owner_may_have_left(repository).await?)
    }

    async fn has_formers_of(&self, owner: &str) -> Result<bool> {
        Ok(self.migration.names.has_formers_of(owner).await?)
    }

    async fn list(
        &self,
        hub: &Hub,
        caller: &Caller,
        filter: &Filter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Option<Page<Summary>>> {
        let both = self.list_both(hub, caller, filter, cursor, limit);
        // A listing cannot change its kind of cursor once it has begun.
        match cursor {
            None => Ok(self.migration.availability.unless_off(both).await?.transpose()?.flatten()),
            Some(_) => both.await,
        }
    }
}

#[tessera_runtime::boxed]
impl Reads for Forwarding {
    async fn resolve(
        &self,
        request: Request<'_>,
        place: (&str, &str),
        sighting: ReadStart,
    ) -> Result<Option<(Repository, Resolved)>> {
        let caller = request.caller;
        let question = |there| There::resolve(there, place.0, place.1);
        let complete = |named| self.complete(named, caller, place, sighting);
        let answer = self.ask(request, (question, complete)).await?;
        Ok(answer.map(|(repository, answer, legacy_url)| {
            // A hub may show a gated repository's README to everyone, so only a large file counts.
            let file = answer.file.lfs.map(|sha256| FileId { repository: repository.id, sha256 });
            let size = answer.file.xet_hash.map(|_| answer.file.size);
            let receipt = file
                .zip(legacy_url)
                .map(|(file, url)| self.issue_receipt(caller, (file, size), url));
            (repository, Resolved { receipt, ..answer })
        }))
    }

    async fn offer_downloads(
        &self,
        request: Request<'_>,
        objects: &[Object],
    ) -> Result<Option<(Repository, Vec<u64>)>> {
        self.ask_to_download(request, objects).await
    }

    async fn info(
        &self,
        request: Request<'_>,
        revision: &str,
        with_files: bool,
    ) -> Result<Option<Info>> {
        let question = |there| There::info(there, revision, with_files);
        let is_as_recorded = |Info { summary, .. }: &Info, ours: &Repository| {
            (summary.private, summary.gated) == (ours.private, Some(ours.gated))
        };
        self.ask_about_settings(request, (question, ready), is_as_recorded).await
    }

    async fn tree(
        &self,
        request: Request<'_>,
        place: (&str, &str),
        recursive: bool,
        after: &str,
        limit: usize,
    ) -> Result<Option<Page<TreeEntry>>> {
        self.ask(request, (|there| There::tree(there, place, recursive, after, limit), ready)).await
    }

    async fn paths_info(
        &self,
        request: Request<'_>,
        revision: &str,
        paths: &[String],
    ) -> Result<Option<Vec<TreeEntry>>> {
        self.ask(request, (|there| There::paths_info(there, revision, paths), ready)).await
    }

    async fn fresh_paths_info(
        &self,
        request: Request<'_>,
        revision: &str,
        paths: &[String],
    ) -> Result<Option<Vec<TreeEntry>>> {
        self.ask(request, (|there| There::fresh_paths_info(there, revision, paths), ready)).await
    }

    async fn files_at(
        &self,
        request: Request<'_>,
        revision: &str,
        paths: &[&str],
    ) -> Result<Option<Vec<Option<FileInfo>>>> {
        self.ask(request, (|there| There::files_at(there, revision, paths), ready)).await
    }

    async fn files_on_branch(
        &self,
        request: Request<'_>,
        names: (&str, &str),
        paths: &[&str],
    ) -> Result<Option<(RepositoryId, Vec<Option<FileInfo>>)>> {
        self.ask(request, (|there| There::files_on_branch(there, names, paths), ready)).await
    }

    async fn file_even_if_purged(
        &self,
        request: Request<'_>,
        revision: &str,
        path: &str,
    ) -> Result<Option<Option<FileInfo>>> {
        self.ask(request, (|there| There::file_even_if_purged(there, revision, path), ready)).await
    }

    async fn refs(&self, request: Request<'_>) -> Result<Option<Vec<(RefName, CommitId)>>> {
        self.ask(request, (There::refs, ready)).await
    }

    async fn default_branch(&self, request: Request<'_>) -> Result<Option<RefName>> {
        self.ask(request, (There::default_branch, ready)).await
    }

    async fn branch_head(
        &self,
        request: Request<'_>,
        branch: &str,
    ) -> Result<Option<Option<CommitId>>> {
        self.ask(request, (|there| There::branch_head(there, branch), ready)).await
    }

    async fn commit_of(&self, request: Request<'_>, revision: &str) -> Result<Option<CommitId>> {
        self.ask(request, (|there| There::commit_of(there, revision), ready)).await
    }

    async fn history(
        &self,
        request: Request<'_>,
        revision: &str,
        skip: u64,
        limit: usize,
    ) -> Result<Option<Page<LogEntry>>> {
        self.ask(request, (|there| There::history(there, revision, skip, limit), ready)).await
    }

    async fn count_commits(&self, request: Request<'_>, commit: CommitId) -> Result<Option<u64>> {
        self.ask(request, (|there| There::count_commits(there, commit), ready)).await
    }

    async fn lfs_files(
        &self,
        request: Request<'_>,
        after: Option<Sha256>,
        limit: usize,
        shown_to: Option<Digest>,
    ) -> Result<Option<Page<LfsFile>>> {
        self.ask(request, (|there| There::lfs_files(there, after, limit, shown_to), ready)).await
    }
}

#[tessera_runtime::boxed]
impl Files for Forwarding {
    async fn read_large(
        &self,
        hub: &Hub,
        ticket: &ContentTicket,
        name: RepositoryName,
        range: (Range<u64>, Sending),
        failed_hash: bool,
    ) -> Result<Body> {
        self.read_rootless(hub, ticket, name, range, failed_hash).await
    }

    async fn read_inline(
        &self,
        hub: &Hub,
        ticket: &ContentTicket,
        place: (&RepositoryName, CommitId, &str),
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Body> {
        self.read_inline(hub, ticket, place, blob, range).await
    }

    async fn mend(&self, file: FileId, commit: Option<CommitId>) -> bool {
        self.mendings.mend(&self.migration, file, commit).await
    }

    async fn sizes(&self, repository: &Repository, files: &[Sha256]) -> Result<Vec<Option<u64>>> {
        self.rootless_sizes(repository, files).await
    }

    fn seal_url(&self, name: &RepositoryName, object: Object) -> EncryptedText {
        self.seal_legacy_url(name, object)
    }

    fn honour(&self, receipt: &Receipt) -> bool {
        self.honour(receipt)
    }

    fn already_given(
        &self,
        token: TokenId,
        shown: Option<&Receipt>,
        file: FileId,
    ) -> Option<(u64, EncryptedText)> {
        self.already_given(token, shown, file)
    }

    async fn fetch(
        &self,
        hub: &Hub,
        caller: &Caller,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<()> {
        self.fetch_from_legacy(hub, caller, name, objects).await
    }

    async fn receive(
        &self,
        repository: &Repository,
        object: Object,
        body: UploadBody<'_>,
    ) -> Result<()> {
        self.receive_in_both(repository, object, body).await
    }

    fn note_received(&self, repository: RepositoryId, bytes: u64) {
        self.note_received(repository, bytes)
    }

    fn note_part(&self, upload: (&Repository, UploadId), file: (Object, u32), part: Part) {
        self.part_copies.note(self, upload, file, part)
    }

    async fn note_joined(&self, upload: (RepositoryId, UploadId), parts: &[PartId]) {
        self.part_copies.finish(upload, parts).await
    }

    async fn copy_shard(
        &self,
        sender: TokenId,
        repository: &Repository,
        files: &[StatedFile],
    ) -> Box<dyn ShardCopy> {
        Box::new(Shard::take_turn(self, sender, repository, files).await)
    }

    async fn has(&self, name: &RepositoryName, objects: &[Object]) -> Result<Vec<bool>> {
        Ok(self.migration.legacy().has(name, objects).await?)
    }

    async fn mirror(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        self.mirror(repository, files).await
    }
}

#[tessera_runtime::boxed]
impl Writes for Forwarding {
    async fn is_started(&self) -> Result<bool> {
        Ok(self.migration.orders.is_started().await.map_err(crate::Error::from)?)
    }

    async fn would_create(&self, caller: &Caller, name: &RepositoryName) -> Result<bool> {
        Ok(self.prepare_to_create(&credential_of(caller), name).await?.is_some())
    }

    async fn part_bytes(&self, size: u64) -> Option<u64> {
        let migration = &self.migration;
        if migration.orders.recent().await.ok()?.hub_is_released() {
            return Some(0);
        }
        // A repository may be closed to uploads.
        for name in migration.lookups.first_names().await.ok()?.iter().take(4) {
            match migration.legacy().part_bytes(name, size).await {
                Err(legacy::Error::Refused(_)) => {}
                asked => return Some(asked.ok()?.unwrap_or(0)),
            }
        }
        None
    }

    async fn all_objects(&self, name: &RepositoryName) -> Result<Vec<Object>> {
        let listed = legacy::all_pages(|cursor| self.migration.legacy().objects(name, cursor));
        Ok(listed.map_ok(|it| it.object).try_collect().await?)
    }

    async fn create(
        &self,
        hub: &Hub,
        caller: &Caller,
        name: &RepositoryName,
        creation: &Creation,
    ) -> Result<Option<Repository>> {
        self.create_there(hub, caller, name, creation).await
    }

    async fn write(&self, caller: &Caller, to: &Repository, write: Write) -> Result<bool> {
        let write = match write {
            Write::Delete => legacy::Write::Delete,
            Write::CreateRef { name, .. } if legacy::is_marker(&name) => {
                return Err(crate::Error::NameOfMarker(name).into());
            }
            Write::CreateRef { name, commit, message } => {
                legacy::Write::CreateRef { name, revision: commit.to_string(), message }
            }
            Write::DeleteRef(name) => legacy::Write::DeleteRef(name),
        };
        Ok(matches!(self.write(caller, to, &write, Condition::Senders).await?, Forwarded::Done(_)))
    }

    fn can_serve(&self, path: &str) -> bool {
        legacy::fits_a_url(path)
    }

    async fn head_before_writing(&self, hub: &Hub, draft: &Draft) -> Result<Option<CommitId>> {
        let Draft { caller, repository, proposal, .. } = draft;
        self.hold_before_writing(|| hub.branch_head(caller, &repository.name, &proposal.branch))
            .await
    }

    async fn fit(&self, draft: &Draft) -> Result<Option<Fit>> {
        tessera_runtime::fault::gate("commit-before-head").await;
        match self.find_fit(draft, &Default::default()).await {
            // A commit that changes nothing is not refused. Any other meets this again.
            Err(error) if error.kind() != tessera_runtime::ErrorKind::Retry => Ok(None),
            fit => fit,
        }
    }

    async fn truly_stands_at(
        &self,
        name: &RepositoryName,
        branch: &str,
        head: CommitId,
    ) -> Result<bool> {
        Ok(self.migration.ref_checks.truly_stands_at(name, branch, head).await?)
    }

    async fn commit(&self, hub: &Hub, draft: &mut Draft) -> Result<CommitId> {
        self.commit_there(hub, draft).await
    }

    async fn hasten_switch(&self, repository: &Repository) {
        self.migration.hasten_switch(repository).await
    }

    async fn unindexed_among(&self, of: &Repository, files: &[Sha256]) -> Result<Vec<Sha256>> {
        if !of.is_from_the_hub() && !of.is_rescued {
            return Ok(Vec::new());
        }
        Ok(self.migration.names.unmarked_among(files).await?)
    }

    async fn index_purge(
        &self,
        purged: &Repository,
        old_copies: &[RepositoryId],
        files: &[Sha256],
    ) -> Result<()> {
        if purged.is_from_the_hub() || purged.is_rescued {
            self.migration.names.mark_purged(files).await?;
        }
        Ok(self.migration.tombstones.index_purge(purged, old_copies, files).await?)
    }
}
