//! Whether the holder of a download's URL may still read its file.
//!
//! Invariant: a URL gives nothing that the token which asked for it could not ask for now. Each use is
//! admitted like any request, to the repository as it is, under its present name.

use tessera_accounts::{Access, Caller, EncryptedToken, Origin, TokenId};
use tessera_catalog::{Repository, RepositoryName};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::access::Holder;
use crate::download_cache::ReadStart;
use crate::upstream::{Receipt, Whereabouts};
use crate::{ContentTicket, Error, Hub, Result, download, hold};

impl Hub {
    /// Makes a ticket end with the caller's right to read the repository.
    pub fn bind_ticket(
        &self,
        mut ticket: ContentTicket,
        repository: &Repository,
        caller: &Caller,
    ) -> ContentTicket {
        if repository.private || repository.gated {
            ticket.token = Some(caller.token_id());
            ticket.legacy_token =
                self.upstream().map(|_| (self.signer.seal(caller), Timestamp::now()));
        } else if let Some(secret) = caller.spare_token().filter(|_| self.upstream().is_some()) {
            ticket.spare_token = self.signer.seal_text(secret);
        }
        ticket.issued = Some((repository.name.clone(), caller.token_id()));
        ticket
    }

    /// Runs `begin` with the ticket in a URL, if it is ours and has not expired. What that gives is withheld
    /// if the ticket's holder has lost the right to it, which is found out meanwhile.
    pub async fn admit_ticket<F: Future>(
        &self,
        signed: &str,
        begin: impl FnOnce(ContentTicket) -> F,
    ) -> Result<F::Output> {
        let (ticket, expires) = self.signer.verify_at_any_age(download::PURPOSE, signed)?;
        let ticket = ContentTicket { expires: Some(expires), ..ticket };
        if Timestamp::now() >= expires {
            Box::pin(self.admit_late(&ticket, expires)).await?;
        }
        if let Some(name) = &ticket.while_public
            && self.is_still_public(&ticket, name).await?
        {
            return Ok(begin(ticket).await);
        }
        let right = Box::pin(self.require_right(&ticket));
        Ok(tokio::try_join!(biased; right, async { Ok(begin(ticket.clone()).await) })?.1)
    }

    async fn require_right(&self, ticket: &ContentTicket) -> Result<()> {
        if let Some((name, _)) = &ticket.issued {
            if ticket.token.is_none() && self.is_still_public(ticket, name).await? {
                return Ok(());
            }
            if ticket.unrecorded.is_none() {
                self.catalog.note_name(ticket.repository, name);
            }
        }
        let is_in_time = ticket.expires.is_some_and(|it| Timestamp::now() < it);
        // An earlier release signed it, and did not say for whom. It may be a private file's.
        if is_in_time
            && ticket.token.is_none()
            && ticket.issued.is_none()
            && ticket.while_public.is_none()
        {
            return Ok(());
        }
        let (token, id) =
            (ticket.token.or(ticket.issued.as_ref().map(|it| it.1)), ticket.repository);
        let mut sighting = None;
        let place = async {
            let record;
            (record, sighting) =
                self.present_record(token.unwrap_or(TokenId::ANONYMOUS), id).await?;
            if let Some(record) = record.as_ref().filter(|it| it.was_squashed) {
                Box::pin(self.require_undropped(ticket, record)).await?;
            }
            match (record, &self.takeover_records) {
                (None, Some(records)) => hold(|| records.whereabouts(id)).await,
                (record, _) => Ok(record.map(|it| Whereabouts::At(it.into()))),
            }
        };
        // The legacy hub gives this file of a gated repository to everybody. A switch makes it private.
        if ticket.token == Some(TokenId::ANONYMOUS) {
            return match place.await? {
                Some(Whereabouts::At(it) | Whereabouts::LastSeen(it))
                    if !it.private && (is_in_time || !it.gated) =>
                {
                    Ok(())
                }
                _ => Err(Error::RightsEnded),
            };
        }
        if ticket.token.is_none() {
            let place = match place.await? {
                None => return Ok(()),
                Some(Whereabouts::At(it) | Whereabouts::LastSeen(it))
                    if !(it.private || it.gated) =>
                {
                    return Ok(());
                }
                hidden => hidden,
            };
            let admission = async {
                // A public URL may have been passed around, so use does not prolong it once it is hidden.
                is_in_time.then_some(()).ok_or(Error::RightsEnded)?;
                self.admit_holder(ticket, self.holder_in(ticket, None).await?, place).await
            };
            return match admission.await {
                Err(Error::RightsEnded | Error::TokenNotShown | Error::TokenUntried) => {
                    Err(Error::NoLongerPublic)
                }
                admitted => admitted,
            };
        }
        if let Some((upstream, receipt)) = self.upstream().zip(receipt_in(ticket)) {
            upstream.honour(&receipt);
        }
        if self.has_handed_verdict(ticket) {
            return Ok(());
        }
        let name = hold(|| self.catalog.name_of(id)).await?;
        let name = name.or(ticket.unrecorded.as_ref().map(|it| it.0.clone()));
        let (place, caller) = futures::try_join!(place, self.holder_in(ticket, name.as_ref()))?;
        match self.admit_holder(ticket, caller.clone(), place).await {
            Ok(()) => {
                sighting.inspect(|sighting| self.note_verdict(ticket, &caller, *sighting));
                Ok(())
            }
            // An earlier release signed it, with nothing by which to ask the legacy hub.
            Err(Error::TokenNotShown | Error::TokenUntried) if ticket.legacy_token.is_none() => {
                is_in_time.then_some(()).ok_or(Error::RightsEnded)
            }
            admitted => admitted,
        }
    }

    /// Refuses a file that a squash has dropped, unless the ticket's holder may write.
    async fn require_undropped(&self, ticket: &ContentTicket, record: &Repository) -> Result<()> {
        let (served, files) = (&self.served, [ticket.sha256]);
        // A small file on the legacy hub has no hash here.
        if ticket.digest().is_none() || served.recent(&served.reached, ticket.file()).is_some() {
            return Ok(());
        }
        let sighting = served.now();
        if hold(|| self.catalog.dropped_among(record, &files)).await?.is_empty() {
            served.reached.insert(ticket.file(), sighting);
            return Ok(());
        }
        let holder = self.holder_in(ticket, None).await?;
        self.is_writer(&holder, record).await?.then_some(()).ok_or(Error::ObjectNotFound(files[0]))
    }

    /// Who asked for a ticket, with their present rights: under this name alone, if one is given.
    async fn holder_in(
        &self,
        ticket: &ContentTicket,
        name: Option<&RepositoryName>,
    ) -> Result<Caller> {
        let intent = name.map(|name| (name, Access::Read));
        if let Some(secret) = self.signer.unseal_text(&ticket.spare_token) {
            return self.authenticate_for(Some(&secret), intent).await;
        }
        let token = ticket.token.or(ticket.issued.as_ref().map(|it| it.1));
        let no_text = EncryptedToken::default();
        let text = ticket.legacy_token.as_ref().map_or(&no_text, |it| &it.0);
        self.recognise(Holder(token.unwrap_or(TokenId::ANONYMOUS), text), intent).await
    }

    /// Refuses unless the caller may read the ticket's repository, wherever that is now.
    async fn admit_holder(
        &self,
        ticket: &ContentTicket,
        mut caller: Caller,
        place: Option<Whereabouts>,
    ) -> Result<()> {
        let record = match place {
            Some(Whereabouts::At(record)) => *record,
            Some(Whereabouts::Unknown) => return Err(Error::RightsEnded),
            Some(Whereabouts::LastSeen(last)) => return self.admit_to_copy(&caller, &last).await,
            // It was deleted, which refuses the download, or there was no room for its record.
            None => {
                let name = hold(|| self.catalog.name_of(ticket.repository)).await?;
                let may_read =
                    name.is_none_or(|it| caller.may(Access::Read, &it.to_string(), Origin::Both));
                return may_read.then_some(()).ok_or(Error::RightsEnded);
            }
        };
        if record.id != ticket.repository {
            caller = self.holder_in(ticket, Some(&record.name)).await?;
        }
        self.readmit_as(caller, record, Access::Read).await.map(drop)
    }

    /// An incarnation as it was a moment ago, and when that was; or else what a rename has made of it.
    async fn present_record(
        &self,
        token: TokenId,
        id: RepositoryId,
    ) -> Result<(Option<Repository>, Option<ReadStart>)> {
        let recent = || self.served.records.get(&id).filter(|it| self.served.is_recent(it.1));
        if let Some((found, sighting)) = self.served.admission(token, id).or_else(recent) {
            return Ok((Some(found), Some(sighting)));
        }
        let sighting = self.served.now();
        let Some(found) = hold(|| self.catalog.find(id)).await? else {
            return Ok((hold(|| self.catalog.renamed_to(id)).await?, None));
        };
        self.served.saw_record(&found, sighting);
        Ok((Some(found), Some(sighting)))
    }

    /// A copy is set aside whenever the legacy hub renames or falsely denies its repository, and downloads
    /// go on from it.
    async fn admit_to_copy(&self, caller: &Caller, copy: &Repository) -> Result<()> {
        let legacy_id = copy.authority.legacy_id();
        let aliases = hold(|| self.catalog.aliases(&copy.name)).await?;
        let alias = aliases.latest().filter(|it| legacy_id == Some(&it.legacy_id));
        let latest = alias.map_or(&copy.name, |alias| &alias.to);
        if caller.may(Access::Read, &latest.to_string(), Origin::Both) {
            return Ok(());
        }
        let Some(new) = self.new_name(caller, &copy.name).await? else {
            let returned = self.find_signed_for(copy.id).await?;
            return self.readmit_as(caller.clone(), returned, Access::Read).await.map(drop);
        };
        let opened = self.open(caller, &new, Access::Read).await?;
        (opened.authority.legacy_id() == legacy_id).then_some(()).ok_or(Error::RightsEnded)
    }
}

/// A large file's ticket that was found by its path shows when the legacy hub gave its holder that file.
/// Any other may rest on an earlier yes, which it must not prolong.
fn receipt_in(ticket: &ContentTicket) -> Option<Receipt> {
    let (token, (_, at)) = ticket.token.zip(ticket.legacy_token.as_ref())?;
    let file = ticket.file();
    (ticket.commit.is_some() && ticket.blob.is_none()).then(|| Receipt {
        token,
        file,
        size: None,
        legacy_url: Default::default(),
        at: *at,
    })
}
