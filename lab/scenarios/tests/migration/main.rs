//! Live migration, on real processes. Gates hold them between the steps of the protocol.

mod backwards;
mod comparison;
mod damage;
mod denials;
mod moments;
mod oddities;
mod operating;
mod purges;
mod real_hub;
mod remade;
mod survival;
mod switch;
mod tokens;
mod uploads;
mod workers;
mod world;
