//! Keeps a process on some of the machine's cores.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// The first `count` of the cores that this thread may use, and the others, which are at least as many.
pub(super) fn divide(count: usize) -> Result<(CpuSet, CpuSet)> {
    let (mut others, mut few) = (sched_getaffinity(None)?, CpuSet::new());
    let is_enough = count > 0 && others.count() as usize >= 2 * count;
    ensure!(is_enough, "this needs {count} cores, at least one, and as many for clients");
    for core in Vec::from_iter((0..CpuSet::MAX_CPU).filter(|it| others.is_set(*it)).take(count)) {
        few.set(core);
        others.unset(core);
    }
    Ok((few, others))
}

/// Moves each thread of a process. Those that it starts later inherit their cores, and so do its children.
pub(super) fn confine(process: u32, cores: &CpuSet) -> Result<()> {
    for thread in std::fs::read_dir(format!("/proc/{process}/task"))? {
        let id = thread?.file_name().to_string_lossy().parse()?;
        // A thread may have ended since it was listed.
        sched_setaffinity(Pid::from_raw(id), cores).ok();
    }
    Ok(())
}
