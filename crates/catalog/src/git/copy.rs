//! Copies all of a repository's git records.
//!
//! Invariant (kept): the copy has all that its objects name, however busy its source is.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tessera_metadata::{Key, Transaction};
use tessera_store::RepositoryId;

use super::pieces::Piece;
use super::refs::{GitTag, Rewritten};
use super::twins::GitTwin;
use super::{Stored, id_in};
use crate::{Catalog, Result, TagObject};

#[tessera_runtime::boxed]
impl Catalog {
    /// Each table is copied before those that its records name.
    ///
    /// A scan may pass an object's place before it is written, and then meet one that names it. A second scan
    /// finds all such objects. Those are few, and what they name in turn is found by following it.
    pub(crate) async fn copy_git_records(
        &self,
        from: RepositoryId,
        to: RepositoryId,
    ) -> Result<()> {
        let always = Transaction::new(to.partition());
        self.copy_table_if::<Rewritten>(&always, from, to, |_| true).await?;
        self.copy_table_if::<GitTag>(&always, from, to, |_| true).await?;
        self.copy_table_if::<GitTwin>(&always, from, to, |_| true).await?;
        self.copy_table_if::<TagObject>(&always, from, to, |_| true).await?;
        let (copied, late) = (Mutex::new(BTreeSet::new()), Mutex::new(Vec::new()));
        self.copy_table_if(&always, from, to, |key| copied.lock().insert(id_in(key))).await?;
        if copied.lock().is_empty() {
            return Ok(());
        }
        let note_if_late = |key: &Key<Stored>| {
            late.lock().extend(copied.lock().insert(id_in(key)).then(|| id_in(key)));
            false
        };
        self.copy_table_if(&always, from, to, note_if_late).await?;
        self.copy_git_objects((from, to), late.into_inner(), copied.into_inner()).await?;
        self.copy_table_if::<Piece>(&always, from, to, |_| true).await
    }
}
