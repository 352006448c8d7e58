//! The settings of scheduled backups.

use std::time::Duration;

use tessera_accounts::Signer;
use tessera_buckets::Buckets;
use tessera_collector::BackupSettings;
use tessera_metadata::backup::Redaction;
use tessera_store::StoredLayout;

use crate::units::parse_duration;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Backups")]
pub(crate) struct Backups {
    /// How often a worker backs the metadata up into the cells, or 0s for never
    #[arg(long, env = "TESSERA_BACKUP_INTERVAL", value_name = "TIME", default_value = "1d")]
    #[arg(value_parser = parse_duration)]
    backup_interval: Duration,
    /// How many of those backups are kept
    #[arg(long, env = "TESSERA_BACKUP_KEEP", value_name = "COUNT", default_value = "3")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    backup_keep: u16,
}

impl Backups {
    pub(crate) fn settings(&self) -> BackupSettings {
        BackupSettings {
            interval: self.backup_interval,
            keep: self.backup_keep.into(),
            // `tests/credentials.rs` in the crate `metadata` finds the records that belong here.
            redaction: Redaction::default()
                .omitting(Signer::TABLE)
                .omitting(Buckets::LEGACY_KEYS)
                .redacting::<StoredLayout>(),
        }
    }
}
