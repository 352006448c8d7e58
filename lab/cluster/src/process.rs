//! A daemon that a test can crash, freeze and bring back.
//!
//! It never outlives its test: dropping the handle kills it, and so does the death of this process.

use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::{Launch, Lifetime, Ready, log};

/// Generous, because it only decides when a hung test gives up.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A daemon that has been started. Dropping it kills it.
#[derive(Debug)]
pub struct Process {
    /// How it is started. A change takes effect at the next restart.
    pub launch: Launch,
    child: Child,
}

impl Process {
    pub(crate) fn spawn(launch: Launch) -> Result<Self> {
        Ok(Self { child: launch.child(Lifetime::Ours)?, launch })
    }

    /// Its process id, which changes with each restart.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// The most memory that it has held since it started.
    pub fn peak_memory_bytes(&self) -> Result<usize> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid()))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        Ok(peak.context("Linux does not report it")?.trim().parse::<usize>()? << 10)
    }

    /// Whether it has not ended. A paused process is running.
    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// Waits until it is ready. If it ends or hangs, the error carries the end of its log.
    pub(crate) async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        let http = reqwest::Client::builder().no_proxy().timeout(PROBE_TIMEOUT).build()?;
        loop {
            let is_ready = match &self.launch.ready {
                Ready::AtOnce => true,
                Ready::Listening(address) => tokio::net::TcpStream::connect(address).await.is_ok(),
                Ready::Answering(url) => {
                    http.get(url).send().await.is_ok_and(|reply| reply.status().is_success())
                }
            };
            if is_ready {
                return Ok(());
            }
            if let Some(status) = self.child.try_wait()? {
                bail!("{} ended with {status}\n{}", self.launch.name, self.log_tail());
            }
            ensure!(Instant::now() < deadline, "never became ready\n{}", self.log_tail());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Crashes it with SIGKILL. It is gone when this returns.
    pub fn kill(&mut self) {
        // Both fail only if it has gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    /// Freezes it with SIGSTOP.
    pub fn pause(&mut self) -> Result<()> {
        self.signal(Signal::STOP)
    }

    /// The same, and returns only once every thread stands. The others run on until one has taken the signal.
    pub fn pause_wholly(&mut self) -> Result<()> {
        self.pause()?;
        let (threads, deadline) =
            (format!("/proc/{}/task", self.child.id()), Instant::now() + PATIENCE);
        let runs = |thread: std::fs::DirEntry| {
            let status = std::fs::read_to_string(thread.path().join("status"));
            status.is_ok_and(|it| !it.contains("State:\tT"))
        };
        while std::fs::read_dir(&threads)?.flatten().any(runs) {
            ensure!(Instant::now() < deadline, "it does not stop");
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        Ok(())
    }

    /// Wakes it with SIGCONT.
    pub fn resume(&mut self) -> Result<()> {
        self.signal(Signal::CONT)
    }

    /// Asks it to stop with SIGTERM, and waits until it has.
    pub async fn terminate(&mut self) -> Result<ExitStatus> {
        self.signal(Signal::TERM)?;
        self.wait().await
    }

    /// Waits for it to end by itself.
    pub async fn wait(&mut self) -> Result<ExitStatus> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Some(status) = self.child.try_wait()? {
                return Ok(status);
            }
            ensure!(Instant::now() < deadline, "did not end\n{}", self.log_tail());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Crashes it if it is running, starts it again and waits until it is ready.
    pub async fn restart(&mut self) -> Result<()> {
        self.kill();
        self.child = self.launch.child(Lifetime::Ours)?;
        self.wait_until_ready().await
    }

    /// All that it has printed, over all its restarts.
    pub fn log(&self) -> String {
        log::read(&self.launch.log)
    }

    fn log_tail(&self) -> String {
        format!("--- the log of {} ends ---\n{}", self.launch.name, log::tail(&self.launch.log))
    }

    fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once it has been reaped, its id may belong to a stranger.
        ensure!(self.is_running(), "{} is not running\n{}", self.launch.name, self.log_tail());
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        // A test that returns an error does not panic, but nextest shows only failed tests' output.
        if std::thread::panicking() || std::env::var_os("NEXTEST").is_some() {
            eprintln!("{}", self.log_tail());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::{Path, PathBuf};

    use super::*;

    fn shell(folder: &Path, script: &str) -> Launch {
        Launch::new("shell", "/bin/sh", folder.join("log")).args(["-c", script])
    }

    #[tokio::test]
    async fn a_daemon_that_fails_to_start_is_reported_with_its_log() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let launch = shell(folder.path(), "echo no such disk; exit 3");
        let never = Ready::Listening(crate::free_address()?);
        let error = launch.ready_when(never).start().await.unwrap_err();
        assert!(error.to_string().contains("no such disk"), "{error}");
        Ok(())
    }

    #[tokio::test]
    async fn a_daemon_outlives_the_thread_that_started_it_but_not_its_handle() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let launch = shell(folder.path(), "exec sleep 600");
        let mut process = std::thread::spawn(|| launch.spawn()).join().unwrap()?;
        process.pause()?;
        process.resume()?;
        process.restart().await?;
        assert!(process.is_running());
        let entry = PathBuf::from(format!("/proc/{}", process.pid()));
        drop(process);
        assert!(!entry.exists());
        Ok(())
    }
}
