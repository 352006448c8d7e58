//! Live migration, on real processes. Gates hold them between the steps of the protocol.

mod attachment;
mod backwards;
mod comparison;
mod damage;
mod denials;
mod healthy;
mod moments;
mod oddities;
mod operating;
mod purges;
mod real_hub;
mod remade;
mod requests;
mod rereading;
mod rights;
mod salvage;
mod shadowed;
mod short_listings;
mod survival;
mod switch;
mod tokens;
mod unsupported;
mod uploads;
mod verifying;
mod workers;
mod world;
