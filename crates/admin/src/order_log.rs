//! The log of the orders that hold a migration back. It is kept in the cells, since a switch is final, and
//! a restore must not let one go ahead that the operator has stopped.
//!
//! An entry's name has its time, the order, and whose orders it has changed. Its note says what was selected.

use std::collections::BTreeMap;

use tessera_migration::{Orders, Selection};
use tessera_objects::{DurableLog, Markers};
use tessera_runtime::{Timestamp, now_or_later};
use tessera_store::Store;

use crate::Result;

pub(crate) const PAUSE: &str = "pause";
pub(crate) const RESUME: &str = "resume";
/// A `--no-switch` that may have taken back an order to switch.
pub(crate) const PARK: &str = "park";

/// The log in this store's cells.
pub struct OrderLog<'a>(pub &'a Store);

#[tessera_runtime::boxed]
impl OrderLog<'_> {
    /// Logs an order that has changed the orders `at` that time. It stands even if no cell takes this, since that is a reason to pause.
    pub(crate) async fn add(&self, to: &Orders, order: &str, of: &Selection, at: Timestamp) {
        let name = format!("{:020}-{order}-{}", at.0, to.name());
        let note = serde_json::to_string(of).expect("a selection is only text");
        let store = self.0.clone();
        now_or_later(
            format!("log the order to {order}, which a restore would forget"),
            move || {
                let (store, name, note) = (store.clone(), name.clone(), note.clone());
                async move { OrderLog(&store).log().add(&name, &note).await }
            },
        )
        .await;
    }

    /// Pauses each migration that was held back after its last recorded order. Returns whether there was one.
    pub async fn replay(&self) -> Result<bool> {
        let (mut entries, mut has_paused) = (BTreeMap::new(), false);
        let parts = self.log().parts();
        for part in &parts {
            entries.extend(part.list().await?.into_iter().map(|name| (name, part)));
        }
        for whose in ["", tessera_bucket_takeover::ORDERS] {
            has_paused |= self.pause_if_held_back(whose, &entries).await?;
        }
        Ok(has_paused)
    }

    async fn pause_if_held_back(
        &self,
        whose: &'static str,
        entries: &BTreeMap<String, &Markers>,
    ) -> tessera_hub_takeover::Result<bool> {
        let orders = Orders::named(whose, self.0.metadata().clone(), Default::default());
        let control = orders.current().await?;
        let later = Vec::from_iter(entries.keys().filter_map(|name| {
            let [at, order, of] = Vec::from_iter(name.split('-')).try_into().ok()?;
            (of == whose && Timestamp(at.parse().ok()?) > control.changed).then_some((order, name))
        }));
        let mut is_held_back =
            later.iter().rfind(|it| it.0 != PARK).is_some_and(|it| it.0 == PAUSE);
        for (order, name) in later {
            if order == PARK && !is_held_back {
                // A note that cannot be read selects everything.
                let note = DurableLog::note_of(entries[name], name).await;
                let selection = serde_json::from_str(&note).unwrap_or_default();
                is_held_back = control.goals.switch_any_of(&selection);
            }
        }
        if is_held_back {
            orders.set_paused(true).await?;
        }
        Ok(is_held_back)
    }

    fn log(&self) -> DurableLog<'_> {
        DurableLog { objects: self.0.objects(), topic: "orders" }
    }
}
