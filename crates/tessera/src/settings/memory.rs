//! The default budgets of memory, which together fit the machine, or the container on it.

use std::sync::LazyLock;

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Below this, honest requests would no longer fit.
const LEAST_MACHINE_MEBIBYTES: u64 = 1024;

pub(super) static DEFAULTS: LazyLock<Mebibytes> =
    LazyLock::new(|| Mebibytes::within(usable_bytes() >> 20));

/// One value for each setting whose name ends in `_memory`.
pub(super) struct Mebibytes {
    pub(super) cache: u64,
    pub(super) read: u64,
    pub(super) upload: u64,
    pub(super) request: u64,
    pub(super) connection: u64,
}

impl Mebibytes {
    /// At their worst they take seven eighths of the `machine`.
    fn within(machine: u64) -> Self {
        let machine = machine.max(LEAST_MACHINE_MEBIBYTES);
        let [cache, upload, request] = [1024, 4096, 2048].map(|most| most.min(machine / 8));
        let read = (machine / 32).min(256);
        // A stalled cell doubles the reads, uploads are also verified and deduplicated, and S3 has
        // requests of its own.
        let others = cache + 2 * read + upload * 7 / 4 + 2 * request;
        Self { cache, read, upload, request, connection: (machine * 7 / 8 - others).min(20 << 10) }
    }
}

/// As a setting is written.
pub(super) fn spell(mebibytes: u64) -> String {
    match mebibytes.is_multiple_of(1024) {
        true => format!("{}GiB", mebibytes >> 10),
        false => format!("{mebibytes}MiB"),
    }
}

/// A service's limit is on its own control group, and a container's on the root that it is shown.
fn usable_bytes() -> u64 {
    let (mut system, pid) = (System::new(), Pid::from_u32(std::process::id()));
    system.refresh_memory();
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, nothing);
    let limits = [system.process(pid).and_then(|it| it.cgroup_limits()), system.cgroup_limits()];
    limits.into_iter().flatten().map(|it| it.total_memory).fold(system.total_memory(), u64::min)
}

#[cfg(test)]
mod tests {
    use super::Mebibytes;

    #[test]
    fn the_defaults_shrink_with_the_machine() {
        let of = |machine| {
            let Mebibytes { cache, read, upload, request, connection } = Mebibytes::within(machine);
            [cache, read, upload, request, connection]
        };
        assert_eq!(of(64 << 10), [1024, 256, 4096, 2048, 20_480]);
        assert_eq!(of(16 << 10), [1024, 256, 2048, 2048, 5120]);
        assert_eq!(of(4 << 10), [512, 128, 512, 512, 896]);
        assert_eq!(of(0), [128, 32, 128, 128, 224]);
    }
}
