//! A git-backed hub inside a test's own process, so that the test can reach its repositories.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::bare::git;
use super::builder::GitRepository;
use crate::estate::{Change, Name, now};
use crate::{Hub, Options, Quirks};

/// A running legacy hub whose repositories are real git.
///
/// ```no_run
/// # use lab_legacy_hub::{GitBackedHub, Quirks};
/// let hub = GitBackedHub::start("the operator's token", Quirks::real_hub())?;
/// let model = hub.create("ada/model")?;
/// let first = model.commit("main").large("weights.bin", b"first").make()?;
/// model.set_ref("refs/heads/work", &first)?;
/// model.commit("work").text("README.md", "hello").make()?;
/// model.commit("main").merge("work").make()?;
/// model.annotated_tag("v1", "main")?;
/// # anyhow::Ok(())
/// ```
pub struct GitBackedHub {
    /// Where clients connect, with no slash at the end.
    pub url: String,
    /// The hub has threads of its own, so a test may block while it waits for an answer.
    runtime: Option<Runtime>,
    hub: Arc<Hub>,
    _folder: Option<TempDir>,
}

impl GitBackedHub {
    /// Starts an empty hub in a temporary folder. Its users are `ada`, who belongs to `lab`, and
    /// `bob`; their tokens are `hf_ada` and `hf_bob`. Pages hold seven items, so that there are
    /// many.
    pub fn start(operator_token: &str, quirks: Quirks) -> Result<Self> {
        let folder = TempDir::with_prefix("tessera-git-hub-")?;
        let users = vec!["ada:hf_ada:lab".parse()?, "bob:hf_bob".parse()?];
        let defaults = Options::new(folder.path(), operator_token);
        let mut hub = Self::start_with(Options { users, quirks, page_size: 7, ..defaults })?;
        hub._folder = Some(folder);
        Ok(hub)
    }

    /// Starts a hub with any settings.
    pub fn start_with(options: Options) -> Result<Self> {
        let listener = std::net::TcpListener::bind(options.listen)?;
        listener.set_nonblocking(true)?;
        let url = format!("http://{}", listener.local_addr()?);
        let hub = Arc::new(Hub::open(Options { git: true, ..options })?);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let serving = hub.clone();
        runtime.spawn(
            async move { serving.serve(tokio::net::TcpListener::from_std(listener)?).await },
        );
        Ok(Self { url, runtime: Some(runtime), hub, _folder: None })
    }

    /// Closes the hub's port and all its connections. Its repositories can still be inspected.
    pub fn turn_off(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            // Dropping a runtime waits for its tasks to end, which is not allowed within another.
            std::thread::spawn(move || drop(runtime)).join().expect("the runtime stops");
        }
    }

    /// Makes a public repository with no commit. `id` is `OWNER/NAME` or `datasets/OWNER/NAME`.
    pub fn create(&self, id: &str) -> Result<GitRepository> {
        self.create_as(id, false)
    }

    /// Makes a private repository with no commit.
    pub fn create_private(&self, id: &str) -> Result<GitRepository> {
        self.create_as(id, true)
    }

    fn create_as(&self, id: &str, private: bool) -> Result<GitRepository> {
        self.hub.change_now(|estate| {
            ensure!(estate.find(&name(id)).is_none(), "{id} exists already");
            estate.next_git_repository().initialise()?;
            Ok(Change::CreateInGit { name: name(id), private, date: now() })
        })?;
        self.repository(id)
    }

    /// A repository that exists, such as one that was made through the API.
    pub fn repository(&self, id: &str) -> Result<GitRepository> {
        let estate = self.hub.estate.read();
        let repository = estate.find(&name(id)).with_context(|| format!("{id} does not exist"))?;
        let bare = repository.history.git().with_context(|| format!("{id} is not in git"))?;
        Ok(GitRepository::new(self.hub.clone(), repository.number, bare.clone()))
    }

    /// Renames a repository. The old name redirects until another repository takes it.
    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.hub.change_now(|estate| {
            ensure!(estate.find(&name(to)).is_none(), "{to} exists already");
            let found = estate.find(&name(from)).with_context(|| format!("no {from}"))?;
            Ok(Change::Rename { repository: found.number, to: name(to) })
        })
    }

    /// How many bytes its API and its git have answered with.
    pub fn api_bytes(&self) -> u64 {
        self.hub.requests.api_bytes.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// A command that runs git as a client in `folder`, which is also its home.
    pub fn git_client(folder: &Path) -> Result<Command> {
        let mut command = git()?;
        command.current_dir(folder).env("HOME", folder);
        command.args(["-c", "user.name=ada", "-c", "user.email=ada@example.org"]);
        Ok(command)
    }
}

impl Drop for GitBackedHub {
    fn drop(&mut self) {
        self.turn_off();
    }
}

fn name(id: &str) -> Name {
    let dataset = id.strip_prefix("datasets/");
    Name { dataset: dataset.is_some(), id: dataset.unwrap_or(id).into() }
}
