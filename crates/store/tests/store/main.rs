//! The store's behaviour, on engines in memory.

mod abandoned;
mod chunked;
mod copying;
mod crowding;
mod damage;
mod deduplication;
mod earlier_checks;
mod far_parts;
mod faulty;
mod fingerprints;
mod fixture;
mod glances;
mod late_answers;
mod looking_ahead;
mod lost_replies;
mod moved_pins;
mod parts;
mod prefixes;
mod quotas;
mod ranges;
mod read_back;
mod refusals;
mod resuming;
mod second_copies;
mod steered;
mod unanswered;
