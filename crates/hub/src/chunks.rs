//! The operations of the chunk protocol, and the pass that authorises them.
//!
//! Stock clients reuse packs that they remember without asking, and if one has been collected no
//! error makes them forget it. But they keep a separate memory for each chunk-API URL. So that URL
//! holds an *epoch*, and a refusal starts a new one: the user's next attempt then succeeds.
//! The URL also changes with the repository and with each purge in it, so that clients forget the
//! offers that a purge or a deletion has ended before they can be refused for using them.

use std::sync::OnceLock;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{FutureExt, Stream, TryFutureExt};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Caller, EncryptedText, EncryptedToken, TokenId};
use tessera_catalog::{CommitId, Repository, RepositoryName};
use tessera_chunking::{Hash, Prefix, Sha256};
use tessera_metadata::{Key, Record};
use tessera_runtime::{Timestamp, random};
use tessera_store::{
    Error as StoreError, FileId, Grantee, OfferedPack, Purges, Reach, RepositoryId, Root,
    SentChunk, StatedFile, Upload, UploadId, VerifiedPrefix,
};

use crate::access::{Holder, origin_of};
use crate::download_cache::FileLocation;
use crate::upstream::Receipt;
use crate::{ContentTicket, Error, Hub, Result, hold};

const PURPOSE: &str = "chunk API";
/// Long, because a renewed pass looks like a new upload, and leaves the old one's pins to expire.
const PASS_LIFETIME: Duration = Duration::from_secs(6 * 3600);
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A signed right to use the chunk API in one repository, for as long as its token may.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pass {
    repository: RepositoryId,
    /// The token that asked.
    pub token: TokenId,
    /// Only a pass to write has one.
    upload: Option<UploadId>,
    legacy_token: EncryptedToken,
    /// For the file that its holder was about to download from the legacy hub.
    receipt: Option<Receipt>,
    /// A token that its holder showed, and did not need. It counts if the repository is hidden later.
    spare_token: EncryptedText,
    /// The repository's name. Like the next, it only spares another gateway a round trip.
    name: Option<RepositoryName>,
    /// The SHA-256 of the file that was last resolved with its token.
    likely_file: EncryptedText,
    /// The commit for which it was asked, if it is to read.
    commit: Option<CommitId>,
}

impl Pass {
    fn holder(&self) -> Holder<'_> {
        Holder(self.token, &self.legacy_token)
    }

    /// Tells apart uploads that share a pass, as those of some clients do, by their session.
    pub fn in_session(self, session: &[u8]) -> Self {
        let derive = |upload: UploadId| Sha256::of(&[&upload.0, session].concat());
        let shorten = |hash: Sha256| UploadId(*hash.0.first_chunk().expect("a hash is longer"));
        Self { upload: self.upload.map(derive).map(shorten), ..self }
    }
}

/// What a client needs to use the chunk API.
#[derive(Clone, Debug)]
pub struct IssuedPass {
    /// A signed [`Pass`].
    pub pass: String,
    /// When it stops working.
    pub expires: Timestamp,
    /// Goes into the URL, and so selects which of its memories the client uses.
    pub memory: String,
}

/// The present epoch of one token, and when it began.
#[derive(Serialize, Deserialize)]
struct Epoch(u32, Timestamp);

impl Record for Epoch {
    const TABLE: &'static str = tessera_metadata::table!("epoch", ByKey);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Hub {
    /// Gives a pass to read a repository, or to make one upload to it.
    pub async fn issue_pass(
        &self,
        caller: &Caller,
        place: (&RepositoryName, &str),
        access: Access,
    ) -> Result<IssuedPass> {
        self.issue(caller, place, access, None).await
    }

    /// Gives a pass to read, to a caller who may show the receipt that a resolve gave them.
    pub async fn issue_pass_to_read(
        &self,
        caller: &Caller,
        place: (&RepositoryName, &str),
        receipt: Option<&str>,
    ) -> Result<IssuedPass> {
        let receipt = receipt.and_then(|signed| Receipt::verify(&self.signer, caller, signed));
        self.issue(caller, place, Access::Read, receipt).await
    }

    async fn issue(
        &self,
        caller: &Caller,
        (name, revision): (&RepositoryName, &str),
        access: Access,
        receipt: Option<Receipt>,
    ) -> Result<IssuedPass> {
        if access == Access::Write {
            return self.issue_pass_to_write(caller, name).await;
        }
        let (token, sighting) = (caller.token_id(), self.served.now());
        let repository = match self.just_resolved(token, name, revision).await? {
            Some(resolved) => resolved,
            None => match self.open_by_receipt(caller, name, receipt.as_ref()).await? {
                // This is not remembered, since other anonymous callers have no such receipt.
                Some(opened) => opened.id,
                None => {
                    let opened = self.open(caller, name, access).await?;
                    self.served.admit(token, &opened, sighting);
                    opened.id
                }
            },
        };
        let (legacy_token, likely_file) =
            (self.signer.seal(caller), self.served.last_file(token, repository));
        let spare_token = caller.spare_token().filter(|_| caller.is_anonymous());
        let pass = Pass {
            repository,
            token,
            upload: None,
            legacy_token,
            receipt,
            spare_token: spare_token.map(|it| self.signer.seal_text(it)).unwrap_or_default(),
            commit: revision.parse().ok(),
            name: Some(name.clone()),
            likely_file: likely_file
                .map(|it| self.signer.seal_text(&it.to_string()))
                .unwrap_or_default(),
        };
        Ok(self.sign_pass(&pass, "read".into()))
    }

    /// Opens a repository without asking the legacy hub, if the caller has a recent receipt from it.
    async fn open_by_receipt(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        receipt: Option<&Receipt>,
    ) -> Result<Option<Repository>> {
        let Some(receipt) =
            receipt.filter(|receipt| self.upstream().is_some_and(|it| it.honour(receipt)))
        else {
            return Ok(None);
        };
        let found = hold(|| self.catalog.lookup(name)).await?;
        let same = found.filter(|found| found.id == receipt.file.repository);
        Ok(self.admit(caller, name, same, Access::Read).await.ok())
    }

    /// The incarnation in which this token resolved a path at this commit a moment ago.
    async fn just_resolved(
        &self,
        token: TokenId,
        name: &RepositoryName,
        revision: &str,
    ) -> Result<Option<RepositoryId>> {
        let seen = self.served.admitted_at(token, revision).filter(|seen| seen.name == *name);
        let Some(seen) = seen else { return Ok(None) };
        // What is deleted or hidden directly on the legacy hub does not wait for gateways to forget.
        let stands = seen.authority.is_switched()
            || hold(|| self.catalog.lookup(name))
                .await?
                .is_some_and(|it| it.version == seen.version);
        Ok(stands.then_some(seen.id))
    }

    async fn issue_pass_to_write(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<IssuedPass> {
        let (token, key) = (caller.token_id(), self.epoch_key(caller.token_id()));
        let ((opened, purges), epoch) = futures::try_join!(
            self.open_to_upload(caller, name, |id| id.key::<Purges>()),
            hold(|| self.store.metadata().get(&key).err_into::<StoreError>()),
        )?;
        // This part of the URL selects which of its memories the client uses.
        let purges = purges.map_or([0; 16], |purges| purges.version.0);
        let state = Sha256::of(&[grantee(caller).0, *opened.id.as_bytes(), purges].concat());
        let epoch = epoch.map_or(0, |epoch| epoch.value.0);
        let memory = format!("{}-{epoch:x}", hex::encode(&state.0[..16]));
        let (upload, legacy_token) = (Some(UploadId::random()), self.signer.seal(caller));
        let pass = Pass {
            repository: opened.id,
            token,
            upload,
            legacy_token,
            receipt: None,
            spare_token: EncryptedText::default(),
            name: Some(name.clone()),
            likely_file: EncryptedText::default(),
            commit: None,
        };
        Ok(self.sign_pass(&pass, memory))
    }

    fn sign_pass(&self, pass: &Pass, memory: String) -> IssuedPass {
        let expires = Timestamp::now() + PASS_LIFETIME;
        IssuedPass { pass: self.signer.sign(PURPOSE, pass, expires), expires, memory }
    }

    /// The pass that a request shows, if it is ours and has not expired.
    pub fn pass(&self, signed: &str) -> Result<Pass> {
        let pass: Pass = self.signer.verify(PURPOSE, signed)?;
        pass.name.iter().for_each(|name| self.catalog.note_name(pass.repository, name));
        Ok(pass)
    }

    /// A ticket for the file that has this file hash, or this SHA-256, in the pass's repository.
    pub async fn locate(&self, pass: &Pass, hash: &Hash) -> Result<ContentTicket> {
        let mut ticket = match self.find_by_hash(pass, hash).await {
            Err(Error::RightsEnded) => {
                let secret =
                    self.signer.unseal_text(&pass.spare_token).ok_or(Error::RightsEnded)?;
                let caller = Box::pin(self.authenticate_for(Some(&secret), None)).await?;
                let (token, legacy_token) = (caller.token_id(), self.signer.seal(&caller));
                Box::pin(self.find_by_hash(&Pass { token, legacy_token, ..pass.clone() }, hash))
                    .await?
            }
            found => found?,
        };
        if ticket.token.is_none() && pass.token == TokenId::ANONYMOUS {
            ticket.spare_token = pass.spare_token.clone();
        }
        pass.receipt.as_ref().map_or(Ok(()), |receipt| receipt.check_size(&ticket))?;
        Ok(ticket)
    }

    /// A client keeps its pass for hours, under the name and the commit, which both outlast a rename.
    /// They also come back if the repository is deleted and put back from a duplicate.
    async fn find_by_hash(&self, pass: &Pass, hash: &Hash) -> Result<ContentTicket> {
        let found =
            self.across_renames(pass.repository, |id| self.find_by_hash_in(id, pass, hash)).await;
        if let (Err(Error::RightsEnded | Error::ObjectNotFound(_)), Some(name), Some(commit)) =
            (&found, &pass.name, pass.commit)
        {
            let commit = commit.to_string();
            let now = Box::pin(hold(|| self.catalog.locate(name, &commit))).await?;
            if let Some(now) =
                now.filter(|it| it.snapshot.is_some() && it.repository.id != pass.repository)
            {
                let pass = Pass { receipt: None, ..pass.clone() };
                return Box::pin(self.find_by_hash_in(now.repository.id, &pass, hash)).await;
            }
        }
        found
    }

    async fn find_by_hash_in(
        &self,
        repository: RepositoryId,
        pass: &Pass,
        hash: &Hash,
    ) -> Result<ContentTicket> {
        if let Some((upstream, receipt)) = self.upstream().zip(pass.receipt.as_ref()) {
            upstream.honour(receipt);
        }
        let probably = || self.signer.unseal_text(&pass.likely_file)?.parse().ok();
        // Nothing is said of the file, not even why it cannot be read, to someone without the right.
        let ((open, caller), served) = futures::try_join!(
            self.reopen_to_download(pass.holder(), repository),
            self.find_served(repository, *hash, probably).map(Ok)
        )?;
        let (sha256, standing) = served?;
        if open.was_squashed && !self.withheld_among(&caller, &open, &[sha256]).await?.is_empty() {
            // The token that was not needed to read may be a writer's.
            let has_spare = self.signer.unseal_text(&pass.spare_token).is_some();
            return Err(match has_spare && pass.token == TokenId::ANONYMOUS {
                true => Error::RightsEnded,
                false => Error::ObjectNotFound(Sha256::from(*hash)),
            });
        }
        let mut size = match standing {
            FileLocation::Rooted(root) => Some(root.size),
            FileLocation::Deleted => None,
            FileLocation::Rootless { .. } => {
                let (file, files) = (FileId { repository, sha256 }, [sha256]);
                if let Some((size, legacy_url)) = self
                    .upstream()
                    .and_then(|it| it.already_given(pass.token, pass.receipt.as_ref(), file))
                {
                    let ticket = ContentTicket::by_hash(repository, sha256, size);
                    return Ok(self.bind_ticket(
                        ContentTicket { legacy_url, ..ticket },
                        &open,
                        &caller,
                    ));
                }
                let size = hold(|| self.rootless_sizes(&open, &files)).await?[0];
                if size.is_some() && !open.seen_since_start {
                    // That has confirmed the record, which may now say that it is private or gated.
                    self.reopen(pass.holder(), repository, Access::Read).await?;
                }
                size
            }
        };
        if size.is_none() {
            // The file may have got its root, and the repository have switched, since its standing
            // was read. A refusal must rest on a read that came after the authority's.
            let root = hold(|| self.check(FileId { repository, sha256 })).await?.root();
            size = root.map(|root| root.size);
        }
        let size = size.ok_or(Error::ObjectNotFound(Sha256::from(*hash)))?;
        Ok(self.bind_ticket(ContentTicket::by_hash(repository, sha256, size), &open, &caller))
    }

    /// The hashes and lengths of a file's chunks in `bytes` from `offset`, and where the first starts.
    pub async fn list_chunks(
        &self,
        ticket: &ContentTicket,
        offset: u64,
        bytes: u64,
    ) -> Result<(u64, Vec<(Hash, u32)>)> {
        // A remembered root may be of the file's earlier life, whose packs have been swept.
        let file = ticket.file();
        let root = hold(|| self.check(file)).await?.root();
        let root = root.ok_or(Error::ObjectNotFound(ticket.sha256));
        let root = self.unless_renamed(ticket.repository, root).await?;
        let range = offset.min(root.size)..offset.saturating_add(bytes).min(root.size);
        Ok(self.store.list_chunks(&root, range).await?)
    }

    /// Packs whose chunks this upload need not send.
    pub async fn offer_chunks(
        &self,
        pass: &Pass,
        chunk: &Hash,
        reach: Reach,
    ) -> Result<Vec<OfferedPack>> {
        let may_read =
            |other| async move { self.may_read(pass.holder(), other).await.unwrap_or(false) };
        let offer =
            |upload| async move { self.store.offer_within(reach, &upload, chunk, may_read).await };
        self.upload_step(pass, offer).await
    }

    /// Stores a pack whose decoded chunks arrive in batches.
    pub async fn receive_pack<C: SentChunk, E>(
        &self,
        pass: &Pass,
        pack: Hash,
        batches: impl Stream<Item = Result<Vec<C>, E>> + Send,
    ) -> Result<()>
    where
        E: std::error::Error + Send + Sync + 'static,
    {
        let receive = |upload| async move { self.store.receive_pack(&upload, pack, batches).await };
        self.upload_step(pass, receive).await
    }

    /// Notes how long a pack was as its client sent it, before it was decompressed.
    pub fn note_pack_received(&self, pass: &Pass, bytes: u64) {
        if let Some(upstream) = self.upstream() {
            upstream.note_received(pass.repository, bytes);
        }
    }

    /// Hashes one more stretch of a file whose shard is yet to come.
    pub async fn extend_prefix(
        &self,
        pass: &Pass,
        stretch: &StatedFile,
        states: &[Prefix],
    ) -> Result<VerifiedPrefix> {
        let extend = |upload| async move {
            let may_read = async |other| self.may_read(pass.holder(), other).await.unwrap_or(false);
            VerifiedPrefix::extend(&self.store, &upload, stretch, states, &may_read).await
        };
        self.upload_step(pass, extend).await
    }

    /// Makes roots of the files of a shard. Success is the acknowledgement.
    pub async fn accept_files(&self, pass: &Pass, files: &[StatedFile]) -> Result<()> {
        let reopen = self.reopen_to_store(pass.holder(), pass.repository);
        let ((upload, _), repository) =
            futures::try_join!(self.admit_upload(pass), reopen.map(Ok))?;
        let repository = repository?;
        if files.is_empty() {
            return Ok(());
        }
        let failure = OnceLock::new();
        let may_read = async |other| {
            let outcome = self.may_read(pass.holder(), other).await;
            outcome.map_err(|error| drop(failure.set(error))).unwrap_or(false)
        };
        let upstream = self.upstream_for(Some(&repository))?;
        let copy =
            OptionFuture::from(upstream.map(|it| it.copy_shard(pass.token, &repository, files)))
                .await;
        let copy_early = |sha256, root: &Root| {
            if let Some(copy) = &copy {
                copy.begin_early(sha256, root);
            }
        };
        let stop = self.revoked(pass.holder(), &repository);
        let accepted = self.store.accept_unless(&upload, files, &may_read, copy_early, stop).await;
        // Failing to find out whether a file may be read is no reason to make the client start again.
        if let (Err(_), Some(error)) = (&accepted, failure.into_inner()) {
            return Err(error);
        }
        let accepted = accepted.map_err(Error::from).and_then(|it| it.ok_or(Error::RightsEnded));
        match self.explain_upload(&repository, accepted).await {
            Err(Error::Store(
                error @ (StoreError::NotGranted { .. }
                | StoreError::Gone { .. }
                | StoreError::Silent { .. }
                | StoreError::Damaged { .. }),
            )) => {
                hold(|| self.begin_epoch(pass.token)).await?;
                // Under its new epoch the client will start again from nothing.
                self.store.end_upload(&upload, files).await.ok();
                Err(Error::StaleChunks(error))
            }
            // The client may remember chunks in a cell that stays down, and must ask again next time.
            Err(error @ Error::Store(StoreError::Objects(_))) => {
                self.begin_epoch(pass.token).await.ok();
                Err(error)
            }
            Err(error) => Err(error),
            Ok(rooted) => {
                let Some(copy) = copy else { return Ok(()) };
                let rooted: Vec<_> = rooted.into_iter().map(|(sha256, _)| sha256).collect();
                let (hub, pass) = (self.clone(), pass.clone());
                let revoked = async move { hub.revoked(pass.holder(), &repository).await };
                copy.finish(rooted, Box::pin(revoked)).await
            }
        }
    }

    /// Who has the token for which a pass or a ticket was signed, or nobody if it has ended or has no record yet.
    pub async fn holder_of(&self, token: TokenId) -> Result<Caller> {
        if self.accounts.seems_provisional(token) {
            return Ok(Caller::anonymous());
        }
        Ok(hold(|| self.accounts.caller(token)).await?.unwrap_or_else(Caller::anonymous))
    }

    /// Returns once the token has ended or may no longer write, so that long work for it can stop.
    pub(crate) async fn revoked(&self, holder: Holder<'_>, repository: &Repository) {
        let (name, origin) = (repository.name.to_string(), origin_of(repository));
        loop {
            tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
            match self.recognise(holder, Some((&repository.name, Access::Write))).await {
                Ok(caller) if !caller.may_at_most(Access::Write, &name, origin) => return,
                Err(Error::RightsEnded) => return,
                Ok(_) | Err(_) => {}
            }
        }
    }

    /// Lets go of all that an upload was offered.
    pub async fn close_upload(&self, pass: &Pass) -> Result<()> {
        self.upload_step(pass, |upload| async move { self.store.close_upload(&upload).await }).await
    }

    /// Admits and takes a `step`. The store cannot tell a rename from a deletion, so its refusal is explained.
    async fn upload_step<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        pass: &Pass,
        step: impl FnOnce(Upload) -> F,
    ) -> Result<T> {
        let (upload, repository) = self.admit_upload(pass).await?;
        let outcome = Box::pin(step(upload)).await.map_err(Error::from);
        self.explain_upload(&repository, outcome).await
    }

    /// The upload that a pass is for, and its repository, if its token may still write.
    pub async fn admit_upload(&self, pass: &Pass) -> Result<(Upload, Repository)> {
        let id = pass.upload.ok_or(Error::PassOnlyReads)?;
        // Nothing is acknowledged on this alone, so it does not matter who has authority.
        let reopened = self.reopen_to_upload(pass.holder(), pass.repository, |_| true).await;
        if matches!(reopened, Err(Error::RightsEnded))
            && matches!(self.catalog.find(pass.repository).await, Ok(None))
        {
            // A client that keeps its pass would show it to the next repository of that name too.
            self.begin_epoch(pass.token).await.ok();
        }
        let repository = reopened?;
        let caller = self.recognise(pass.holder(), Some((&repository.name, Access::Write))).await?;
        Ok((Upload { repository: pass.repository, id, grantee: grantee(&caller) }, repository))
    }

    /// Whether a pass from before this token's present epoch may still be valid. A client that keeps
    /// its pass keeps its memory too, and would be refused again.
    pub async fn may_hold_outdated_pass(&self, caller: &Caller) -> Result<bool> {
        let key = self.epoch_key(caller.token_id());
        let epoch = hold(|| self.store.metadata().get(&key).err_into::<StoreError>()).await?;
        Ok(epoch.is_some_and(|epoch| epoch.value.1.age() < PASS_LIFETIME))
    }

    async fn begin_epoch(&self, token: TokenId) -> Result<(), StoreError> {
        let epoch = Epoch(random(), Timestamp::now());
        Ok(self.store.metadata().put(&self.epoch_key(token), &epoch).await?)
    }

    fn epoch_key(&self, token: TokenId) -> Key<Epoch> {
        Key::new(self.store.metadata().partition_of(&token.0)).with(token)
    }
}

/// Grants follow the token and not its user, or a limited token would inherit the others'. They
/// follow its organisations too, so that whoever leaves one can no longer name its chunks.
fn grantee(caller: &Caller) -> Grantee {
    let mut grantee = [0; 16];
    grantee[..8].copy_from_slice(&caller.token_id().0);
    for organisation in caller.roles().keys() {
        let hash = Sha256::of(&[&grantee, organisation.as_bytes()].concat());
        grantee[8..].copy_from_slice(&hash.0[..8]);
    }
    Grantee(grantee)
}
