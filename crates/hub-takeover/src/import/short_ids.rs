//! Finds out how few of its digits name a commit on the legacy hub, so that as many do after the switch.

use tessera_catalog::{FewestDigits, RefName, Repository};
use tessera_legacy::{self as legacy, Credential};
use tessera_metadata::Transaction;

use super::RepositoryImporter;
use crate::{Error, Result};

#[tessera_runtime::boxed]
impl RepositoryImporter {
    /// Most hubs take no fewer than the usual number, which one request shows.
    pub(crate) async fn keep_short_ids(&self, repository: &Repository) -> Result<()> {
        let head = match self.ref_records.imported_ref(repository.id, &RefName::main()).await? {
            None => self.ref_records.imported_refs(repository.id).await?.into_values().next(),
            main => main,
        };
        let Some(head) = head else { return Ok(()) };
        let (id, mut fewest) = (head.commit.to_string(), None);
        for digits in (FewestDigits::IN_GIT..FewestDigits::USUAL).rev() {
            match self.legacy.revision(&Credential::Operator, &repository.name, &id[..digits]).await
            {
                Ok(theirs) if theirs.commit == Some(head.commit) => fewest = Some(digits),
                Ok(_) | Err(legacy::Error::Refused(_)) => break,
                Err(error) => return Err(error.into()),
            }
        }
        let Some(fewest) = fewest else { return Ok(()) };
        let mut transaction = Transaction::new(repository.id.partition());
        self.store.require_alive(&mut transaction, repository.id);
        transaction.put(&repository.id.key(), &FewestDigits(fewest));
        self.metadata
            .commit(transaction)
            .await?
            .is_committed()
            .then_some(())
            .ok_or(Error::Overtaken)
    }
}
