//! Keeps and recovers our copy of a repository that the legacy hub has lost, or denies.

pub(crate) mod after_loss;
pub(crate) mod deleted_or_lost;
pub(crate) mod salvage;
pub(crate) mod salvages_begun;
pub(crate) mod set_aside;
pub(crate) mod shadowed;
