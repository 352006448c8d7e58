//! A daemon that a test can crash, freeze and bring back.
//!
//! It never outlives its test: dropping the handle kills it, and so does the death of this process.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::Lifetime;

/// Generous, because it only decides when a hung test gives up.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_LINES_SHOWN: usize = 40;

/// How to tell that a daemon has started.
#[derive(Clone, Debug)]
pub enum Ready {
    /// It is not waited for.
    AtOnce,
    /// It accepts a connection.
    Listening(SocketAddr),
    /// A GET of this URL succeeds.
    Answering(String),
}

/// How to start a daemon, as often as needed.
#[derive(Clone, Debug)]
pub struct Launch {
    /// What messages call it.
    pub name: String,
    /// The program to run.
    pub program: PathBuf,
    /// Its arguments.
    pub arguments: Vec<OsString>,
    /// Variables on top of this process's own. Later ones win.
    pub environment: Vec<(OsString, OsString)>,
    /// The file to which both its outputs are appended.
    pub log: PathBuf,
    /// How to tell that it has started.
    pub ready: Ready,
}

impl Launch {
    /// A launch with no arguments, which is not waited for.
    pub fn new(name: &str, program: impl Into<PathBuf>, log: impl Into<PathBuf>) -> Self {
        Self {
            name: name.to_owned(),
            program: program.into(),
            arguments: Vec::new(),
            environment: Vec::new(),
            log: log.into(),
            ready: Ready::AtOnce,
        }
    }

    /// Adds an argument.
    pub fn arg(self, argument: impl AsRef<OsStr>) -> Self {
        self.args([argument])
    }

    /// Adds arguments.
    pub fn args(mut self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Self {
        self.arguments.extend(arguments.into_iter().map(|argument| argument.as_ref().to_owned()));
        self
    }

    /// Sets a variable.
    pub fn env(self, name: impl AsRef<OsStr>, value: impl AsRef<OsStr>) -> Self {
        self.envs([(name, value)])
    }

    /// Sets variables.
    pub fn envs(
        mut self,
        variables: impl IntoIterator<Item = (impl AsRef<OsStr>, impl AsRef<OsStr>)>,
    ) -> Self {
        let owned = variables.into_iter().map(|(k, v)| (k.as_ref().into(), v.as_ref().into()));
        self.environment.extend(owned);
        self
    }

    /// Says how to tell that it has started.
    pub fn ready_when(self, ready: Ready) -> Self {
        Self { ready, ..self }
    }

    /// Starts the daemon and waits until it is ready.
    pub async fn start(self) -> Result<Process> {
        let mut process = self.spawn()?;
        process.wait_until_ready().await?;
        Ok(process)
    }

    /// Starts the daemon without waiting, for those that become ready only together.
    pub fn spawn(self) -> Result<Process> {
        Ok(Process { child: self.child(Lifetime::Ours)?, launch: self })
    }

    pub(crate) fn child(&self, lifetime: Lifetime) -> Result<Child> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        // `setpriv` becomes the program, so the process id is the daemon's own.
        let mut command = Command::new("/usr/bin/setpriv");
        match lifetime {
            Lifetime::Ours => command.args(["--pdeathsig", "KILL"]),
            Lifetime::ItsOwn => command.args(["--pdeathsig", "clear", "setsid"]),
        };
        // Fault tests put each daemon behind a program of their own, which becomes it in turn.
        if let Some(wrapper) = std::env::var_os("TESSERA_LAB_WRAPPER") {
            command.arg(wrapper).arg(&self.name);
        }
        command.arg(&self.program).args(&self.arguments);
        command.envs(self.environment.iter().cloned());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        spawn_from_lasting_thread(command).with_context(|| format!("cannot start {}", self.name))
    }
}

/// The kernel sends the parent-death signal when the *thread* that spawned the child ends.
fn spawn_from_lasting_thread(command: Command) -> std::io::Result<Child> {
    type Request = (Command, mpsc::Sender<std::io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<Request>();
        std::thread::spawn(move || {
            for (mut command, reply) in requests {
                reply.send(command.spawn()).expect("the caller waits for the child");
            }
        });
        sender
    });
    let (reply, child) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner never ends");
    child.recv().expect("the spawner always replies")
}

/// A daemon that has been started. Dropping it kills it.
#[derive(Debug)]
pub struct Process {
    /// How it is started. A change takes effect at the next restart.
    pub launch: Launch,
    child: Child,
}

impl Process {
    /// Its process id, which changes with each restart.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Whether it has not ended. A paused process is running.
    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// Waits until it is ready. If it ends or hangs, the error carries the end of its log.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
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
        read_lossily(&self.launch.log)
    }

    fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<&str> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
        format!("--- the log of {} ends ---\n{}", self.launch.name, tail.join("\n"))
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

fn read_lossily(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

#[cfg(test)]
mod tests {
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
