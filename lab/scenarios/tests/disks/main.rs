//! Stores whose packs lie on their own disks.

mod cells;
mod guide;
mod monitoring;
mod repair;
mod restore;
