//! A request for files by their hashes, forwarded as the one request that it is.
//!
//! The legacy hub checks the caller's rights in the same step as it finds the files, just as it does
//! for a path. Only a yes for every file is used. Whatever else it says, the request is dealt with
//! step by step, which gives each refusal its proper form.

use std::future::ready;

use tessera_catalog::Repository;
use tessera_hub::upstream::Request;
use tessera_legacy::{Credential, Object};
use tessera_runtime::ErrorKind;
use tessera_store::FileId;
use tokio::time::Instant;

use super::{Forwarding, There};
use crate::authority::sealed_reads::Shown;
use crate::names::visibility::Given;
use tessera_hub::Result;

/// A request for this many files takes the hub about as long as one for a path.
const CHEAP_OBJECTS: usize = 4;

/// A repository, and the size of each file that was asked for.
type Allowed = (Repository, Vec<u64>);

#[tessera_runtime::boxed]
impl Forwarding {
    /// `Some` if the legacy hub lets this caller download all of these files.
    pub(crate) async fn ask_to_download(
        &self,
        request: Request<'_>,
        objects: &[Object],
    ) -> Result<Option<Allowed>> {
        // Since the start, files that have roots are served without asking the hub at all.
        if let Some(seen) = request.seen.as_ref().filter(|seen| seen.seen_since_start) {
            let files: Vec<_> = objects.iter().map(|object| object.sha256).collect();
            if self.store.roots(seen.id, &files).await?.iter().all(Option::is_some) {
                return Ok(None);
            }
        }
        let question = |there| There::downloads(there, objects);
        match self.ask(request, (question, ready)).await {
            Err(error) if error.kind() == ErrorKind::Retry => Err(error),
            answer => Ok(answer.ok().flatten().flatten()),
        }
    }
}

impl There<'_> {
    async fn downloads(self, objects: &[Object]) -> Result<Option<Allowed>> {
        self.saw(Shown::Nothing);
        // A hub may check its gate only for paths, and an empty request shows nothing.
        let is_hidden = self.repository.private && self.credential == Credential::Anonymous;
        if is_hidden || self.repository.gated || objects.is_empty() {
            return Ok(None);
        }
        self.forwarding.migration.names.look_again_if_due(&self.repository, &self.credential);
        let began = Instant::now();
        let stated =
            self.legacy().offer_downloads(&self.credential, &self.repository.name, objects).await?;
        if objects.len() <= CHEAP_OBJECTS {
            self.forwarding.migration.note_round_trip(began.elapsed());
        }
        let files: Vec<_> = objects.iter().map(|object| object.sha256).collect();
        self.forwarding.confirm_if_purged(&self.repository, &files).await?;
        // The hub may only have repeated the caller's size. So a size that we know goes first, and
        // the hub's is not remembered. If it is wrong, that is corrected when the file is read.
        let sizes = objects.iter().zip(stated).map(|(object, stated)| {
            let file = FileId { repository: self.repository.id, sha256: object.sha256 };
            Some(self.forwarding.sizes.get(&file).unwrap_or(stated?))
                .filter(|size| stated.is_some() && *size > 0)
        });
        let sizes: Option<Vec<_>> = sizes.collect();
        let Some(sizes) = sizes else { return Ok(None) };
        let (names, given) =
            (&self.forwarding.migration.names, Vec::from_iter(files.into_iter().map(Given::File)));
        let ours = names
            .record_to_judge_by(self.repository, &self.credential, &given, given.len())
            .await?;
        Ok((!ours.gated).then_some((ours, sizes)))
    }
}
