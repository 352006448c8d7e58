//! The calls that nodes have made, each with the time at which it began.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::link::Kind;

/// The tables that the store keeps for files. The others are of names, history and migration's jobs.
const TABLES_OF_FILES: [&str; 8] =
    ["root/", "purged/", "pin/", "pack/", "intent/", "hint/", "recent/", "importing/"];

/// What a call asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// A read or a scan of one partition of the metadata.
    Read,
    /// A transaction in one partition.
    Commit,
    /// A read of an object.
    Get,
    /// A write or a deletion of an object.
    Put,
    /// A request to the legacy hub.
    Legacy,
}

impl Service {
    fn of(kind: Kind<'_>) -> Self {
        match kind {
            Kind::Read(_, b"legacy") | Kind::Write(_, b"legacy") => Self::Legacy,
            Kind::Read(_, b"") | Kind::Read("list", _) => Self::Get,
            Kind::Write("put" | "delete", _) => Self::Put,
            Kind::Read(..) => Self::Read,
            Kind::Write(..) => Self::Commit,
        }
    }

    fn latency(self) -> Duration {
        Duration::from_millis(match self {
            Self::Read => 4,
            Self::Get | Self::Legacy => 10,
            Self::Commit => 20,
            Self::Put => 60,
        })
    }
}

/// One call.
#[derive(Clone, Debug)]
pub struct Call {
    /// The client's request that it was made for.
    pub request: &'static str,
    /// What it asked for.
    pub service: Service,
    /// The keys, or the object.
    pub what: String,
    pub(super) node: Arc<str>,
    began: Instant,
    latency: Duration,
}

impl Call {
    fn ended(&self) -> Instant {
        self.began + self.latency
    }

    /// Whether it reads or writes the metadata.
    pub fn is_of_metadata(&self) -> bool {
        matches!(self.service, Service::Read | Service::Commit)
    }

    /// Whether it is about the orders or the notices that lie in the first partition.
    pub(super) fn is_of_first_partition(&self) -> bool {
        self.what.ends_with(" in 0") || self.what == "get migration/"
    }

    /// Whether it is about files and their chunks.
    pub fn is_of_files(&self) -> bool {
        self.is_of_metadata() && TABLES_OF_FILES.iter().any(|table| self.what.contains(table))
    }
}

/// The calls of one operation, in the order in which they began. It displays as their list.
#[derive(Clone, Debug)]
pub struct Cost(pub Vec<Call>);

impl Cost {
    /// How many of the calls are `wanted`.
    pub fn count(&self, wanted: impl Fn(&Call) -> bool) -> usize {
        self.0.iter().filter(|call| wanted(call)).count()
    }

    /// How long the client waited, from its first request to the answer to its last.
    pub fn waited(&self) -> Duration {
        let last = self.0.iter().filter(|call| call.request != "afterwards").map(Call::ended).max();
        last.map_or(Duration::ZERO, |last| last - self.0[0].began)
    }
}

impl fmt::Display for Cost {
    /// A call that begins while an earlier one is still under way is marked with `|`.
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut busy_until = None;
        for call @ Call { request, service, what, began, .. } in &self.0 {
            let mark = if Some(*began) < busy_until { '|' } else { ' ' };
            let (at, service) = ((*began - self.0[0].began).as_millis(), format!("{service:?}"));
            writeln!(out, "{at:6} ms  {request:10} {mark} {service:6} {what:.110}")?;
            busy_until = busy_until.max(Some(call.ended()));
        }
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct CallLog {
    calls: Mutex<Vec<Call>>,
    /// The commits whose conditions failed.
    conflicts: Mutex<Vec<String>>,
    request: Mutex<&'static str>,
    /// How much longer than another request to the legacy hub a download takes.
    download_time: Duration,
    /// What every call takes, if its kind does not matter.
    latency: Option<Duration>,
}

impl CallLog {
    pub(super) fn and_downloads(self, download_time: Duration) -> Self {
        Self { download_time, ..self }
    }

    pub(super) fn with_every_call_taking(latency: Duration) -> Self {
        Self { latency: Some(latency), ..Self::default() }
    }

    /// Notes a call that begins now, and returns how long it is to take.
    pub(crate) fn note(&self, node: &Arc<str>, kind: Kind<'_>, what: String) -> Duration {
        let (request, service) = (*self.request.lock(), Service::of(kind));
        let latency = self.latency.unwrap_or(service.latency());
        let (node, began) = (node.clone(), Instant::now());
        self.calls.lock().push(Call { request, service, what, node, began, latency });
        match kind {
            Kind::Read("download", _) => latency + self.download_time,
            _ => latency,
        }
    }

    pub(crate) fn note_conflict(&self, what: String) {
        self.conflicts.lock().push(what);
    }

    /// How many commits that write to this table have failed.
    pub(super) fn conflicts_of(&self, table: &str) -> usize {
        self.conflicts.lock().iter().filter(|what| what.contains(table)).count()
    }

    /// Attributes the calls that follow to this request.
    pub(super) fn begin_request(&self, request: &'static str) {
        *self.request.lock() = request;
    }

    /// Whether anything has lately been written. An idle worker only reads.
    pub(super) fn has_recent_work(&self) -> bool {
        let is_recent = |call: &&Call| call.began.elapsed() < Duration::from_secs(1);
        self.calls.lock().iter().filter(is_recent).any(|call| call.service == Service::Commit)
    }

    /// The calls since the last time.
    pub(super) fn take(&self) -> Cost {
        Cost(std::mem::take(&mut self.calls.lock()))
    }
}
