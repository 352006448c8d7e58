//! Resolves a path or a hash to a ticket for the content.
//!
//! Invariant (fresh): a path is resolved once. The ticket names the content, so nothing that is
//! committed afterwards can get into the download.

use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Caller, EncryptedText, EncryptedToken, TokenId};
use tessera_catalog::{BlobId, CommitId, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_runtime::{Holder, Meter, Timestamp};
use tessera_store::{FileId, RepositoryId};

use crate::retry::read_anew;
use crate::revision_lookup::RevisionLookup;
use crate::upstream::{Reads, Request, Side};
use crate::{Error, FileInfo, Hub, Object, Result, hold};

pub(crate) const PURPOSE: &str = "content";

/// A signed right to read one file, until it expires, its holder loses that right or the file is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentTicket {
    /// The incarnation that holds the file.
    pub repository: RepositoryId,
    /// The file.
    pub sha256: Sha256,
    /// Its length in bytes.
    pub size: u64,
    /// The last part of its path: empty if it was asked for by hash.
    pub file_name: String,
    /// The commit at which it was found, if by path.
    pub commit: Option<CommitId>,
    /// Git's id for it, if it is inline.
    pub blob: Option<BlobId>,
    /// The path of an inline file on the legacy hub, which does not give `sha256`. That is then zero.
    pub unhashed_path: Option<String>,
    /// Where the legacy hub serves it, so that the gateway which relays it need not ask.
    pub legacy_url: EncryptedText,
    /// Whose share of an overloaded gateway the download takes. Signing the ticket fills this in.
    pub holder: Option<Holder>,
    /// The repository's name and the legacy hub's id for it, if there was no room for its record. Our
    /// id then leads nowhere.
    pub unrecorded: Option<(RepositoryName, String)>,
    /// The token by whose rights it was issued, unless anybody could have had it.
    pub token: Option<TokenId>,
    /// That token's text and the time, if the legacy hub may have to be asked about it.
    pub legacy_token: Option<(EncryptedToken, Timestamp)>,
    /// The repository's name, if the ticket is the same for everybody and never expires. It is then good
    /// only while that repository is public.
    pub while_public: Option<RepositoryName>,
    /// The repository's name and the token that asked, unless the ticket is the same for everybody. In a
    /// public repository, that token's rights count once it is hidden.
    pub issued: Option<(RepositoryName, TokenId)>,
    /// The text of a legacy token that asked in a public repository, where it was not needed.
    pub spare_token: EncryptedText,
    /// The time in its signature, if it was read from a URL.
    #[serde(skip)]
    pub expires: Option<Timestamp>,
}

/// What a ticket for one of this repository's files has as [`ContentTicket::unrecorded`].
pub fn if_unrecorded(repository: &Repository) -> Option<(RepositoryName, String)> {
    let legacy_id = repository.authority.legacy_id().filter(|_| !repository.is_recorded())?;
    Some((repository.name.clone(), legacy_id.to_owned()))
}

impl ContentTicket {
    /// One for a file that was not found by a path.
    pub fn by_hash(repository: RepositoryId, sha256: Sha256, size: u64) -> Self {
        let (file_name, commit, blob, unhashed_path, legacy_url, holder) = Default::default();
        Self {
            repository,
            sha256,
            size,
            file_name,
            commit,
            blob,
            unhashed_path,
            legacy_url,
            holder,
            unrecorded: None,
            token: None,
            legacy_token: None,
            while_public: None,
            issued: None,
            spare_token: EncryptedText::default(),
            expires: None,
        }
    }

    /// The file that it is for.
    pub fn file(&self) -> FileId {
        FileId { repository: self.repository, sha256: self.sha256 }
    }

    /// The SHA-256 of the file's bytes, if it is known.
    pub fn digest(&self) -> Option<Sha256> {
        self.unhashed_path.is_none().then_some(self.sha256)
    }

    /// The same as [`FileInfo::etag`].
    pub fn etag(&self) -> String {
        self.blob.map_or_else(|| self.sha256.to_string(), |blob| blob.to_string())
    }
}

/// What a path named at one instant.
#[derive(Clone, Debug)]
pub struct Resolved {
    /// The incarnation that the name stood for.
    pub repository: RepositoryId,
    /// What the revision meant.
    pub commit: CommitId,
    /// The file.
    pub file: FileInfo,
    /// A signed [`ContentTicket`].
    pub ticket: String,
    /// If the legacy hub answered, what a Xet client should show when it asks for a pass.
    pub receipt: Option<String>,
}

#[tessera_runtime::boxed]
impl Hub {
    /// Finds a file. On a node that has met its tree this is one linearizable read, and it never reads an object.
    pub async fn resolve(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<Resolved> {
        let resolved = read_anew(|| self.resolve_once(caller, name, revision, path)).await?;
        if let Some(sha256) = resolved.file.lfs {
            self.served
                .saw_file(caller.token_id(), FileId { repository: resolved.repository, sha256 });
        }
        Ok(resolved)
    }

    async fn resolve_once(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<Resolved> {
        let RevisionLookup { sighting, located, file: records } =
            self.look((caller, Access::Read), (name, revision), path).await?;
        let expect_pass = |repository: &Repository, commit| {
            self.served.admit(caller.token_id(), repository, sighting);
            self.served.saw_commit(commit, repository.id);
            if repository.gives_all_to_all() {
                self.served.saw_public(repository.id, sighting);
            }
        };
        let question = |there, request| Reads::resolve(there, request, (revision, path), sighting);
        let (repository, snapshot) = match self
            .open_located(caller, (name, revision), Access::Read, question, located)
            .await?
        {
            Side::There((repository, answer)) => {
                expect_pass(&repository, answer.commit);
                return Ok(answer);
            }
            Side::Here(opened) => opened,
        };
        let commit = snapshot.head.commit;
        expect_pass(&repository, commit);
        let missing = || Error::EntryNotFound { path: path.chars().take(1024).collect(), commit };
        let found = async {
            let tree = self.catalog.tree(snapshot.repository, snapshot.head.tree);
            let file = tree.get(path).await?.ok_or_else(missing)?;
            let hash = self.expect_download(&snapshot, (file.sha256, records), sighting).await?;
            if hash.is_none() && !self.catalog.pruned_among(&snapshot, vec![file]).await?.is_empty()
            {
                return Err(Error::Pruned(path.to_owned()));
            }
            Ok((file, FileInfo::new(file, Some(hash.ok_or_else(missing)?))))
        };
        let (file, info) = self.explain_by_deletion(&repository, found.await).await?;
        let ticket = ContentTicket {
            repository: snapshot.repository,
            sha256: file.sha256,
            size: file.size,
            file_name: path.rsplit('/').next().unwrap_or(path).to_owned(),
            commit: Some(commit),
            blob: (!file.lfs).then_some(file.blob),
            unhashed_path: None,
            legacy_url: EncryptedText::default(),
            holder: None,
            unrecorded: None,
            token: None,
            legacy_token: None,
            while_public: None,
            issued: None,
            spare_token: EncryptedText::default(),
            expires: None,
        };
        let ticket = if self.gives_stable_url(&repository, caller)
            && (caller.is_anonymous() || !snapshot.may_be_dropped())
        {
            let ticket = ContentTicket { while_public: Some(repository.name.clone()), ..ticket };
            self.signer.sign(PURPOSE, &ticket, Timestamp(u64::MAX))
        } else {
            self.sign_content(&self.bind_ticket(ticket, &repository, caller))
        };
        Ok(Resolved { repository: repository.id, commit, file: info, ticket, receipt: None })
    }

    /// A stable URL cannot say whose share of a gateway it takes, so an account gets one only where a cache
    /// may keep it.
    fn gives_stable_url(&self, repository: &Repository, caller: &Caller) -> bool {
        !(repository.private || repository.gated)
            && (caller.is_anonymous() && caller.spare_token().is_none()
                || !self.settings.public_cache_time.is_zero())
    }

    /// For each object that the repository has, its size and a signed [`ContentTicket`]. The sizes
    /// that the caller states may be wrong, or zero.
    pub async fn offer_downloads(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<Vec<Option<(u64, String)>>> {
        let sighting = self.served.now();
        let (repository, known_sizes) = self.open_to_download(caller, name, objects).await?;
        self.served.admit(caller.token_id(), &repository, sighting);
        let files: Vec<_> = objects.iter().map(|object| object.sha256).collect();
        let roots = self.store.roots(repository.id, &files).await?;
        let rootless = files.iter().zip(&roots).filter(|(_, root)| root.is_none());
        let rootless: Vec<_> = rootless.map(|(sha256, _)| *sha256).collect();
        let sizes = async {
            let Some(sizes) = known_sizes else {
                return self.rootless_sizes(&repository, &rootless).await;
            };
            let sizes = sizes.into_iter().zip(&roots).filter(|(_, root)| root.is_none());
            Ok(sizes.map(|(size, _)| Some(size)).collect())
        };
        let (sizes, purged) = futures::join!(sizes, self.store.purged(repository.id, &rootless));
        let sizes = match rootless.is_empty() {
            true => sizes?,
            false => self.fail_if_deleted(&repository, sizes).await?,
        };
        let mut sizes =
            sizes.into_iter().zip(purged?).map(|(size, purged)| size.filter(|_| !purged));
        let withheld = self.withheld_among(caller, &repository, &files).await?;
        let offers = files.iter().zip(roots).map(|(&sha256, root)| {
            let size = root.as_ref().map(|root| root.size).or_else(|| sizes.next()?)?;
            if withheld.contains(&sha256) {
                return None;
            }
            let mut ticket = ContentTicket::by_hash(repository.id, sha256, size);
            ticket.unrecorded = if_unrecorded(&repository);
            if let Some(upstream) = self.upstream().filter(|_| root.is_none()) {
                ticket.legacy_url = upstream.seal_url(name, Object { sha256, size });
            }
            Some((size, self.sign_content(&self.bind_ticket(ticket, &repository, caller))))
        });
        Ok(offers.collect())
    }

    /// The repository, and the size of each object if the legacy hub has just offered them all.
    async fn open_to_download(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<(Repository, Option<Vec<u64>>)> {
        let seen = hold(|| self.catalog.lookup(name)).await?;
        let Some(upstream) = self.upstream_for(seen.as_ref())? else {
            return Ok((self.admit(caller, name, seen, Access::Read).await?, None));
        };
        let request = Request { hub: self, caller, name, seen, access: Access::Read };
        match upstream.offer_downloads(request, objects).await? {
            Some((repository, sizes)) => Ok((repository, Some(sizes))),
            None => Ok((self.open(caller, name, Access::Read).await?, None)),
        }
    }

    /// The text of a ticket, for a URL.
    pub fn sign_content(&self, ticket: &ContentTicket) -> String {
        let holder = Meter::current().map(|meter| meter.holder().get());
        let ticket = ContentTicket { holder, ..ticket.clone() };
        self.signer.sign(PURPOSE, &ticket, Timestamp::now() + self.settings.url_lifetime)
    }

    /// A ticket that has just been signed, whose holder needs no second look.
    pub fn content_ticket(&self, signed: &str) -> Result<ContentTicket> {
        Ok(self.signer.verify(PURPOSE, signed)?)
    }
}
