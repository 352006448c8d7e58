//! Finds the reading that a pull follows: this node's, another's, or a new one.
//!
//! A new one also stores its file if the operator's orders allow, and only then is it shared between
//! nodes. Otherwise no root would ever relieve its node of everyone else's pulls.

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tessera_hub::Hub;
use tessera_reading::{Answer, Ask, Importer, REACH_BYTES, Stop, wire};
use tessera_runtime::{Charge, Holder, fault};
use tessera_store::{Error as StoreError, Root};
use tokio::time::timeout;

use super::relay::Origin;
use crate::Migration;
use crate::import::{CLAIMING, Call, Cause, Claims, FileCopy, Owner, stores_pulls};

impl Origin {
    /// Asks the file's reading. After [`Stop::Lost`], the next asking finds another.
    pub(super) fn ask(&self, ask: Ask) -> Answer {
        Box::pin(self.clone().find_reading(ask)).flatten_stream().boxed()
    }

    async fn find_reading(self, ask: Ask) -> Answer {
        if let Some(answer) = self.migration.copier.readings.join(&self.to_file(false), &ask) {
            return answer;
        }
        let claims = Claims { copier: &self.migration.copier, file: self.file };
        let (mut turn, may_store) = (None, self.may_store().await);
        // A range far into a file begins no reading.
        if may_store && !matches!(&ask, Ask::Passing(range) if range.start > REACH_BYTES) {
            turn = self.turn_to_store();
        }
        let owner = async {
            match may_store && claims.are_used(self.size) {
                true => claims.owner(turn.is_some(), |root: &Root| root.size == self.size).await,
                false => Ok(Owner::Nobody),
            }
        };
        match timeout(CLAIMING, owner).await {
            Ok(Ok(Owner::Store)) => stream::iter([Err(Stop::Stored)]).boxed(),
            Ok(Ok(Owner::Other(owner))) => {
                let Self { ref name, file, size, failed_hash, .. } = self;
                claims.call(
                    owner,
                    &Call { name: name.clone(), file, size, failed_hash, ask: Some(ask) },
                )
            }
            Ok(Ok(Owner::Us)) => self.read_here(&ask, turn, true),
            _ => self.read_here(&ask, turn, false),
        }
    }

    async fn may_store(&self) -> bool {
        let orders = timeout(CLAIMING, stores_pulls(&self.migration.copier, &self.name));
        self.is_recorded && matches!(orders.await, Ok(Ok(true)))
    }

    fn turn_to_store(&self) -> Option<Charge> {
        let mut turn = self.migration.copier.pull_imports.open(Holder::account(self.name.owner()));
        turn.try_grow(1).then_some(turn)
    }

    fn read_here(&self, ask: &Ask, turn: Option<Charge>, is_claimed: bool) -> Answer {
        let file = self.to_file(false);
        let (answer, importer) = self.migration.copier.readings.answer(&file, ask, turn.is_some());
        if let Some((importer, turn)) = importer.zip(turn) {
            tokio::spawn(Box::pin(self.clone().store(importer, turn, is_claimed)));
        }
        answer
    }

    /// A failure costs only time, since a worker copies every file that has no root.
    async fn store(self, importer: Importer, _turn: Charge, is_claimed: bool) {
        let Self { migration, name, file, size, .. } = &self;
        migration.demand.note_demand(name, file.sha256);
        let copy = FileCopy { copier: &migration.copier, name, id: *file, cause: Cause::Pull };
        let stored = async {
            let resumable = migration.store.resume(*file, *size).await?;
            match resumable.size().is_none_or(|saved| saved == *size) {
                true => copy.follow(importer, resumable, Vec::new()).await,
                false => Result::<_, StoreError>::Ok(()),
            }
        };
        if let Err(error) = stored.await {
            tracing::debug!(%error, %name, "a file that was pulled has not been stored");
        }
        if is_claimed {
            Claims { copier: &migration.copier, file: *file }.release().await;
        }
    }
}

/// Answers a node that has found this one's claim to a file. That node has admitted the user.
pub fn answer_call(hub: &Hub, migration: &Migration, call: Call) -> BoxStream<'static, Bytes> {
    let Call { name, file, size, failed_hash, ask } = call;
    let (hub, migration) = (hub.clone(), migration.clone());
    let origin = Origin { hub, migration, name, file, size, failed_hash, is_recorded: true };
    let answer = async move {
        fault::gate("reading-called").await;
        let readings = &origin.migration.copier.readings;
        let Some(ask) = ask else {
            if let Err(import) = readings.reserve(file) {
                import.await;
            }
            return stream::empty().boxed();
        };
        if let Some(answer) = readings.join(&origin.to_file(false), &ask) {
            return answer;
        }
        // The claim is a moment ahead of its reading, or has outlived it.
        match origin.turn_to_store() {
            Some(turn) if origin.may_store().await => origin.read_here(&ask, Some(turn), true),
            _ => stream::iter([Err(Stop::Lost)]).boxed(),
        }
    };
    wire::send(Box::pin(answer).flatten_stream().boxed())
}
