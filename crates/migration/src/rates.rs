//! Makes the operator's orders the limits of a [rate that all nodes share](tessera_jobs::Rates).

use tessera_jobs::{Limits, LimitsSource};

use crate::{Error, Orders, Result};

/// Holds this node's copying to the operator's limits.
pub type Rates = tessera_jobs::Rates<Orders>;

/// Nothing reads or writes this table, but a store may hold some of it.
const _: &str = tessera_metadata::table!("migration-pace", Dropped);

impl LimitsSource for Orders {
    type Error = Error;

    async fn limits(&self) -> Result<Limits> {
        let control = self.recent().await?;
        Ok(Limits {
            paused: control.paused,
            bytes_per_second: control.bytes_per_second,
            requests_per_second: control.requests_per_second,
            changed: control.changed,
        })
    }
}
