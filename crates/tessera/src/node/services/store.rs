//! Tunes the chunk store for a node's engines and roles.

use anyhow::{Context, Result};
use tessera_admin::Role;
use tessera_cache::DiskCache;

use crate::node::Engines;
use crate::settings::Settings;

pub(super) fn settings(settings: &Settings, engines: &Engines) -> Result<tessera_store::Settings> {
    let limits = &settings.limits;
    let keeps_blocks = engines.has_cells() && settings.roles.contains(&Role::Gateway);
    let decoded_percent = limits.cache_decoded_percent.unwrap_or(
        match (keeps_blocks, settings.network.direct_url.is_some() || settings.network.front) {
            (false, _) => 100,
            (true, true) => 85,
            (true, false) => 40,
        },
    );
    let cache_bytes = limits.cache_memory / 100 * decoded_percent;
    let disk = (keeps_blocks && limits.cache_disk > 0)
        .then(|| DiskCache::create(&settings.data, limits.cache_disk));
    Ok(tessera_store::Settings {
        cache_bytes,
        block_cache_bytes: limits.cache_memory / 100 * (100 - decoded_percent),
        disk_cache: disk.transpose().context("cannot make the disk cache; try --cache-disk 0")?,
        read_ahead_bytes: limits.read_ahead,
        read_memory_bytes: limits.read_memory,
        // That keeps one disk busy. A cell has many, and a frozen one must not hold up the others.
        read_depth_bytes: limits.read_depth.unwrap_or(if engines.has_cells() {
            u64::MAX
        } else {
            16 << 20
        }),
        // A window is for a whole cell, so one slow disk would shrink it for all the others.
        has_congestion_windows: engines.has_s3() && limits.read_depth.is_none(),
        upload_memory_bytes: limits.upload_memory,
        resume_bytes: limits.resume_interval.max(1 << 20),
        upload_disk_bytes: limits.upload_disk,
        spool_directory: settings.data.clone(),
        patience: limits.patience,
        history_bytes: limits.history_allowance,
        ..tessera_store::Settings::default()
    })
}
