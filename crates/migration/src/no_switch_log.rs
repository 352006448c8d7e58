//! Logs in the cells each order that calls a switch off, since a switch is final.
//!
//! Invariant (kept): a restore brings back no order to switch that an acknowledged later one has replaced.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::FormatLevel;
use tessera_objects::{DurableLog, NoDeleting, Objects};
use tessera_runtime::Timestamp;

use crate::{Goal, Orders, Selection};

/// It is named for its hash.
#[derive(Serialize, Deserialize)]
struct Entry {
    orders: String,
    /// When the orders had last changed, once they had this one.
    changed: Timestamp,
    selection: Selection,
}

/// Why an order was not logged, or the log was not replayed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NoSwitchLogError {
    #[error(
        "the order stands, but no cell has logged it, so a restore would forget it: give it again ({0})"
    )]
    Unlogged(String),
    #[error(transparent)]
    Objects(#[from] tessera_objects::Error),
    #[error(transparent)]
    Orders(#[from] crate::Error),
}

fn log(objects: &Objects<NoDeleting>) -> DurableLog<'_> {
    DurableLog { objects, topic: "no-switch" }
}

#[tessera_runtime::boxed]
impl Orders {
    /// Call it once this selection has been given [`Goal::Convert`].
    pub async fn log_no_switch(
        &self,
        objects: &Objects<NoDeleting>,
        selection: &Selection,
    ) -> Result<(), NoSwitchLogError> {
        let control = self.current().await?;
        let has_log =
            self.metadata.has_format(FormatLevel::SIX).await.map_err(crate::Error::from)?;
        if control.only_converts || !has_log {
            return Ok(());
        }
        let (orders, selection) = (self.name().to_owned(), selection.clone());
        let entry = Entry { orders, changed: control.changed, selection };
        let text = serde_json::to_string(&entry).expect("it has no map");
        let name = Sha256::of(text.as_bytes()).to_string();
        log(objects).add(&name, &text).await.map_err(NoSwitchLogError::Unlogged)
    }

    /// Gives a restored store those that came after its backup. Returns whether there were any.
    pub async fn repeat_no_switch(
        &self,
        objects: &Objects<NoDeleting>,
    ) -> Result<bool, NoSwitchLogError> {
        let control = self.current().await?;
        if control.started.is_none() || control.verified.is_some() {
            return Ok(false);
        }
        let mut entries = BTreeMap::new();
        for part in log(objects).parts() {
            for name in part.list().await? {
                if entries.contains_key(&name) {
                    continue;
                }
                let text = part.get(&name).await?.unwrap_or_default();
                let is_sound = Sha256::of(&text).to_string() == name;
                match serde_json::from_slice::<Entry>(&text).ok().filter(|_| is_sound) {
                    Some(entry) => _ = entries.insert(name, entry),
                    None => tracing::warn!(name, "a copy of an order not to switch is damaged"),
                }
            }
        }
        entries.retain(|_, it| it.orders == self.name() && it.changed > control.changed);
        // The orders keep their date until the last is given, so that a restore which is resumed gives all.
        let mut left = entries.len();
        for Entry { selection, .. } in entries.values() {
            left -= 1;
            let date = (left > 0).then_some(control.changed);
            self.commit(Some((selection, Goal::Convert)), date, |_, _| ()).await?;
        }
        Ok(!entries.is_empty())
    }
}
