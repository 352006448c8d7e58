//! A small, fast client of both public protocols.
//!
//! It sends what the real clients send, in the same order, but it keeps no cache, never retries
//! and reports exactly what the server said. Whole transfers are one call. Every step within
//! them is public too, so that a test can pause between two, or leave one out.
//!
//! ```no_run
//! # async fn example() -> lab_driver::Result<()> {
//! use lab_driver::{Client, Protocol};
//!
//! let model = Client::new("http://127.0.0.1:8080").token("secret").model("ada/engine");
//! model.create(false).await?;
//! model.push(Protocol::WholeFile, "main", "weights.bin", vec![7; 1 << 20]).await?;
//! assert_eq!(model.pull_range(Protocol::Xet, "main", "weights.bin", 5..8).await?, [7; 3]);
//! # Ok(())
//! # }
//! ```

mod client;
mod content;
mod costly;
mod error;
mod own_download;
mod program;
mod repository;
mod trace;
mod transfer;
mod whole_file;
mod xet_download;
mod xet_upload;

pub use client::Client;
pub use content::{Content, Pointer};
pub use costly::Costly;
pub use error::{Error, Result};
pub use program::Program;
pub use repository::{Edit, Repository};
pub use trace::{Exchange, traced};
pub use transfer::{Protocol, Pushed, Resolved, Sink};
pub use whole_file::Actions;
pub use xet_download::XetSession;
pub use xet_upload::XetUpload;
