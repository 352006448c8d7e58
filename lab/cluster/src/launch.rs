//! How a daemon is started, so that it dies with this process or outlives it, as it is asked to.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::{Context, Result};

use crate::{Lifetime, Process};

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
        Process::spawn(self)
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
