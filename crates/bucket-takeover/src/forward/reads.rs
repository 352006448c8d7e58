//! Finding what a key names, in a repository that may not have switched (`models/freeze.pml`).
//!
//! Invariant (fresh): the legacy bucket's answer is used only if the custody that was read before it is
//! still the custody after it. In a frozen repository, a noted key is imported before anyone is told of it.

use tessera_buckets::{Error, Found, Layout, Portion, Result};
use tessera_keyspace::{Custody, Held};
use tessera_metadata::Effects;
use tessera_runtime::fault;

use super::Gateway;
use crate::import::with_bytes_of;
use crate::legacy::Described;

/// What our records say of a key, at one instant.
struct Standing {
    /// A seal makes no difference to a read, so it counts as legacy.
    is_frozen: bool,
    held: Held,
    portion: Option<Portion>,
}

impl Standing {
    async fn read(layout: &Layout, key: &str) -> Result<Self> {
        match layout.find(key).await {
            Ok(Some(portion)) => {
                let (custody, mut held) = portion.keys.look(&[key]).await?;
                Ok(Self {
                    is_frozen: custody >= Custody::Frozen,
                    held: held.remove(0),
                    portion: Some(portion),
                })
            }
            Ok(None) => Ok(Self { is_frozen: true, held: Held::Known(None), portion: None }),
            Err(Error::NotSwitched) => {
                Ok(Self { is_frozen: false, held: Held::Unknown(None), portion: None })
            }
            Err(error) => Err(error),
        }
    }
}

#[tessera_runtime::boxed]
impl Gateway {
    pub(super) async fn find_key(&self, layout: &Layout, key: &str) -> Result<Option<Found>> {
        let mut before = Standing::read(layout, key).await?;
        loop {
            if let Held::Known(object) = before.held {
                return Ok(object.map(|object| Found {
                    object,
                    home: before.portion,
                    is_recorded: true,
                    has_tags: false,
                }));
            }
            if let Some(portion) = before.portion.as_ref().filter(|_| before.is_frozen)
                && !fault::planted("BUG_DOUBT_SERVED_FROM_THE_BUCKET")
                && self.notes.has(&portion.keys, key).await?
            {
                self.importer.settle((layout, portion), [key.to_owned()].into()).await?;
                before = Standing::read(layout, key).await?;
                continue;
            }
            let theirs = self.legacy.server.head(&layout.bucket, key).await?;
            if theirs.is_some() {
                Effects::ignoring(Box::pin(self.hidden.after_read(layout, key))).await?;
            }
            fault::gate("bucket-key-read").await;
            let after = match fault::planted("BUG_KEY_READ_UNCHECKED") {
                true => Standing { portion: None, held: Held::Unknown(None), ..before },
                false => Standing::read(layout, key).await?,
            };
            match &after.held {
                Held::Unknown(copy) if after.is_frozen == before.is_frozen => {
                    return Ok(theirs.map(|Described { object, has_tags, .. }| {
                        let (object, home) = match with_bytes_of(&object, copy.as_ref()) {
                            Some(object) => (object, after.portion),
                            None => (object, None),
                        };
                        Found { object, home, is_recorded: false, has_tags }
                    }));
                }
                // The switch may just have missed it, and the caller then fetches it.
                Held::Known(None) if theirs.is_some() => return Err(Error::Contended),
                _ => before = after,
            }
        }
    }
}
