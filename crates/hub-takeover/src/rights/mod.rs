//! What each legacy token may do, before and after a switch, and when that ends.

pub(crate) mod confirmations;
pub(crate) mod exceptions;
pub(crate) mod first_uses;
pub(crate) mod kept_tokens;
pub(crate) mod late_trials;
pub(crate) mod name_conflicts;
pub(crate) mod new_tokens;
mod patrol;
pub(crate) mod permits;
pub(crate) mod refusals;
pub(crate) mod revocations;
pub(crate) mod tokens;
pub(crate) mod trials;
