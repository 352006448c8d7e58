//! Repair, draining, evening out and scrubbing, on the real holders in virtual time.

mod cluster;
mod erasures;
mod evidence;
mod losses;
mod operating;
mod pace;
mod schedules;
mod scrubbing;
