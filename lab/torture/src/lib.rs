//! The independent check of Tessera's promises, under faults and load.
//!
//! It was written from the documents and the public protocols, and knows the product only by what
//! clients send and get back. `docs/reference/promises.md` lists the promises, and how each is checked.
//!
//! - [`workload`] drives both protocols and records a [`history`].
//! - [`faults`] strikes the processes of a store and a legacy hub meanwhile.
//! - [`check`] judges the history, and [`report`] counts it.
//! - [`run`] does all that on one machine. The workload and the check also work alone, for runs on
//!   many machines whose faults come from outside.

pub mod check;
pub mod content;
pub mod faults;
pub mod history;
pub mod isolation;
mod keys;
pub mod operator;
pub mod report;
pub mod run;
pub mod settings;
mod stage;
mod wire;
pub mod workload;
