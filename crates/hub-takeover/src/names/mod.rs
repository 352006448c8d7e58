//! Which legacy repository a name stands for, through renames, deletions and listings.

pub(crate) mod adopt;
pub(crate) mod aliases;
pub(crate) mod first_pages;
pub(crate) mod free_name;
pub(crate) mod identity;
pub(crate) mod listing;
pub(crate) mod old_copies;
pub(crate) mod recent_lists;
pub(crate) mod rename;
pub(crate) mod seen;
