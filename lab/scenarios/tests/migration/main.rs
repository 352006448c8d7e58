//! Live migration, on real processes. Gates hold them between the steps of the protocol.

mod oddities;
mod operating;
mod remade;
mod survival;
mod switch;
mod tokens;
mod uploads;
mod world;
