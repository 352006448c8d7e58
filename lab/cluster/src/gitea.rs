//! A real Gitea that keeps its large files in a bucket, and a user of it with git and git-lfs.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, ensure};
use lab_tools::Debian;
use tempfile::TempDir;
use tokio::process::Command;

use crate::{Launch, Process, Ready, free_address};

/// A running Gitea, with the user `ada`. A push makes any repository of hers.
pub struct Gitea {
    /// Crashes, freezes and restarts it.
    pub process: Process,
    address: SocketAddr,
    key: [String; 2],
    git: Debian,
    home: TempDir,
}

impl Gitea {
    /// The bucket that it uses, and makes if need be.
    pub const BUCKET: &str = "gitea";

    /// Starts one on the S3 server at `endpoint`, with the id and the secret of a key.
    pub async fn start(endpoint: &str, key: [&str; 2]) -> Result<Self> {
        let (git, program) = (lab_tools::git_lfs()?, lab_tools::s3::gitea()?);
        let (home, address) = (TempDir::with_prefix("tessera-gitea-")?, free_address()?);
        let (settings, key) = (home.path().join("app.ini"), key.map(str::to_owned));
        configure(home.path(), address, endpoint, &key)?;
        let with_git = git.command("git");
        let with_git = || with_git.get_envs().filter_map(|(name, value)| Some((name, value?)));
        let user = "admin user create --username ada --password password --email ada@example.com";
        for line in ["migrate", user] {
            let mut command = Command::new(&program);
            command.arg("--config").arg(&settings).envs(with_git());
            run(command, home.path(), line).await?;
        }
        let launch = Launch::new("gitea", program, home.path().join("log"));
        let launch = launch.args(["web", "--config"]).arg(settings).env("HOME", home.path());
        let ready = Ready::Answering(format!("http://{address}/api/healthz"));
        let process = launch.envs(with_git()).ready_when(ready).start().await?;
        let gitea = Self { process, address, key, git, home };
        gitea.git("lfs install --skip-repo").await?;
        Ok(gitea)
    }

    /// Changes the one setting that says where its bucket is, and restarts it.
    pub async fn point_at(&mut self, endpoint: &str) -> Result<()> {
        configure(self.home.path(), self.address, endpoint, &self.key)?;
        self.process.restart().await
    }

    /// The folder in which git runs.
    pub fn home(&self) -> &Path {
        self.home.path()
    }

    /// Where one of her repositories is, with her password.
    pub fn url(&self, repository: &str) -> String {
        format!("http://ada:password@{}/ada/{repository}.git", self.address)
    }

    /// Makes a repository, and a folder of its name in which `*.bin` are large files.
    pub async fn create(&self, repository: &str) -> Result<()> {
        self.git(&format!("init -b main {repository}")).await?;
        let push = &*format!("push {} main", self.url(repository));
        for line in ["commit --allow-empty -m first", push, "lfs track *.bin"] {
            self.git(&format!("-C {repository} {line}")).await?;
        }
        Ok(())
    }

    /// Commits a file, and pushes it.
    pub async fn push(&self, repository: &str, name: &str, bytes: &[u8]) -> Result<()> {
        fs::write(self.home().join(repository).join(name), bytes)?;
        for line in ["add .", "commit -m more", &format!("push {} main", self.url(repository))] {
            self.git(&format!("-C {repository} {line}")).await?;
        }
        Ok(())
    }

    /// Clones a repository, with all its large files, into a new folder.
    pub async fn clone_of(&self, repository: &str) -> Result<TempDir> {
        let folder = TempDir::new_in(self.home())?;
        self.git(&format!("clone {} {}", self.url(repository), folder.path().display())).await?;
        Ok(folder)
    }

    /// git-lfs would hide a failed transfer by trying again, and does so once even if told not to.
    async fn git(&self, line: &str) -> Result<()> {
        let mut command = Command::from(self.git.command("git"));
        command.args(["-c", "user.name=ada", "-c", "user.email=ada@example.com"]);
        command.args(["-c", "lfs.transfer.maxretries=1"]);
        run(command, self.home(), line).await
    }
}

async fn run(mut command: Command, home: &Path, line: &str) -> Result<()> {
    command.args(line.split(' ')).current_dir(home).env("HOME", home);
    let output = command.kill_on_drop(true).output().await?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(output.status.success(), "`{line}` ended with {}\n{stdout}{stderr}", output.status);
    Ok(())
}

fn configure(
    home: &Path,
    address: SocketAddr,
    endpoint: &str,
    [id, secret]: &[String; 2],
) -> Result<()> {
    let (folder, port) = (home.join("gitea"), address.port());
    let (folder, endpoint) = (folder.display(), endpoint.trim_start_matches("http://"));
    let bucket = Gitea::BUCKET;
    let settings = format!(
        "WORK_PATH = {folder}
        I_AM_BEING_UNSAFE_RUNNING_AS_ROOT = true
        [server]
        HTTP_ADDR = 127.0.0.1
        HTTP_PORT = {port}
        ROOT_URL = http://127.0.0.1:{port}/
        DISABLE_SSH = true
        OFFLINE_MODE = true
        LFS_START_SERVER = true
        [database]
        DB_TYPE = sqlite3
        SQLITE_TIMEOUT = 60000
        [security]
        INSTALL_LOCK = true
        [repository]
        ENABLE_PUSH_CREATE_USER = true
        [cron.update_checker]
        ENABLED = false
        [lfs]
        STORAGE_TYPE = minio
        MINIO_ENDPOINT = {endpoint}
        MINIO_ACCESS_KEY_ID = {id}
        MINIO_SECRET_ACCESS_KEY = {secret}
        MINIO_BUCKET = {bucket}
        "
    );
    Ok(fs::write(home.join("app.ini"), settings)?)
}
