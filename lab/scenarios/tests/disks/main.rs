//! Stores whose packs lie on their own disks.

mod cells;
mod guide;
mod repair;
mod restore;
