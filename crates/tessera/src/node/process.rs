//! What a node asks of its operating system: logs, open files, pages and signals.

use std::ffi::c_int;
use std::io::IsTerminal;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tessera_runtime::{Buffer, ErrorKind};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::exit::failure;
use crate::settings::{Limits, LogFormat, Logging};

pub(super) fn log_filter(logging: &Logging) -> Result<EnvFilter> {
    // `s3s` logs every refusal as an error. The setting can turn that on again.
    EnvFilter::try_new(format!("s3s=off,{}", logging.log))
        .map_err(|error| failure(ErrorKind::Invalid, format!("the log filter is wrong: {error}")))
}

pub(crate) fn start_logging(logging: &Logging) -> Result<()> {
    let filter = log_filter(logging)?;
    // A full disk under the log must not take the node down, as reporting that error would.
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .log_internal_errors(false);
    match logging.log_format {
        LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).with_span_list(false).init(),
    }
    Ok(())
}

/// The usual soft limit of 1,024 is far below the number of streams that a gateway holds.
pub(crate) fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// This leaves a quarter of the open files for other uses. If files
/// ran out first, new clients would wait in the kernel behind those who hoard connections.
pub(super) fn files_for_connections() -> u64 {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    files - files / 4
}

/// Grows the kernel's table of open files now. Each time that it doubles under load, every thread
/// that opens a file or accepts a connection stands still for tens of milliseconds.
pub(super) fn make_room_for_files(count: u32) {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = limit.min(count.into()).saturating_sub(1).try_into().unwrap_or(i32::MAX);
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest).ok();
}

/// Makes the arena for bytes that are cached, fetched or packed. Only it may have huge pages.
pub(super) fn arrange_memory(limits: &Limits) {
    tessera_allocator::Allocator::keep_freed_memory();
    #[cfg(target_env = "gnu")]
    grow_system_heaps_at_once();
    let arena_bytes = limits.cache_memory + limits.read_memory + limits.upload_memory;
    if let Err(error) = Buffer::reserve(arena_bytes) {
        tracing::warn!(%error, "cannot reserve memory for the cache, so reads will cost more");
    }
    #[cfg(target_os = "linux")]
    decline_unasked_huge_pages();
}

/// The allocator gives each thread a stretch of memory for each size. With huge pages, one value
/// makes a whole stretch resident, and a node takes up to four times what it holds. So on a kernel
/// that gives them to all memory, the arena must go without too (`journal/read-cost.md`).
#[cfg(target_os = "linux")]
fn decline_unasked_huge_pages() {
    let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if !setting.is_ok_and(|it| it.contains("[madvise]"))
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot decline huge pages, so memory may exceed its limits");
    }
}

/// SQLite uses the system's allocator, which by default calls `mprotect` for each page that it adds.
/// Under load each call waits for tens of milliseconds, and page faults wait behind it
/// (`journal/first-seconds.md`). A heap's pages are still resident only once they are used.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code, reason = "the standard library does not offer this call")]
fn grow_system_heaps_at_once() {
    /// `M_TOP_PAD` in malloc.h.
    const GROWTH_BYTES: c_int = -2;
    unsafe extern "C" {
        safe fn mallopt(option: c_int, value: c_int) -> c_int;
    }
    mallopt(GROWTH_BYTES, 64 << 20);
}

pub(super) fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// SIGTERM and SIGINT, which mean the same.
pub(crate) struct StopSignals(Signal, Signal);

#[tessera_runtime::boxed]
impl StopSignals {
    pub(crate) fn new() -> Result<Self> {
        Ok(Self(signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?))
    }

    pub(crate) async fn next(&mut self) {
        tokio::select! {
            _ = self.0.recv() => {}
            _ = self.1.recv() => {}
        }
    }
}
