//! HTTP's bodies, ranges, conditions and limits. Each protocol words its own refusals.

mod body;
mod conditions;
mod download;
mod error;
mod limits;
mod range;

pub use body::{Incoming, parsed_bytes, unless_silent};
pub use conditions::{has_version, passes_if_match, resumes_another_file};
pub use download::download_body;
pub use error::Error;
pub use limits::{
    BATCHES_PER_THREAD, Limits, REPLY_PIECE_BYTES, json_reply, meter_for, paced_body, try_charge,
};
pub use range::{Extent, RequestedRange, content_range};
