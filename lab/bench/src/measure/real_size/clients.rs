//! The commands with which each client sends a folder and fetches it, with its default settings.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use lab_cluster::binary;
use lab_tools::python::XET_1_9;

use super::files::Files;
use super::sites::{BUCKET, Door, REPOSITORY};

/// As many as git-lfs transfers at once.
const CURL_AT_ONCE: &str = "8";

/// MinIO's clients come first, since the others are compared with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub(super) enum Client {
    /// `s5cmd cp`.
    S5cmd,
    /// `aws s3 cp`.
    Aws,
    /// `tessera push` and `pull`.
    Tessera,
    /// `hf upload` and `download`.
    HfXet,
    /// The same, with Xet switched off.
    Hf,
    /// `git push` with git-lfs, of a commit that has been made, and curl.
    Lfs,
}

impl Client {
    pub(super) fn speaks_s3(self) -> bool {
        matches!(self, Self::S5cmd | Self::Aws)
    }

    pub(super) fn sends_chunks(self) -> bool {
        matches!(self, Self::Tessera | Self::HfXet)
    }

    pub(super) fn upload(self, door: &Door, home: &Path, files: &Files) -> Result<Command> {
        let (folder, bucket) = (files.folder().display(), format!("s3://{BUCKET}/"));
        let mut command = self.command(door, home)?;
        match self {
            Self::S5cmd => command.args(["cp", &format!("{folder}/*"), &bucket]),
            Self::Aws => {
                command.args(["cp", "--quiet", "--recursive", &format!("{folder}"), &bucket])
            }
            Self::Tessera => command.args(["push", REPOSITORY]).arg(files.folder()),
            Self::HfXet | Self::Hf => {
                command.args(["upload", REPOSITORY, &format!("{folder}"), "."])
            }
            Self::Lfs => return git_push(door, home, files),
        };
        Ok(command)
    }

    pub(super) fn download(
        self,
        door: &Door,
        home: &Path,
        files: &Files,
        into: &Path,
    ) -> Result<Command> {
        let mut command = self.command(door, home)?;
        match self {
            Self::S5cmd => command.args(["cp", &format!("s3://{BUCKET}/*"), "./"]),
            Self::Aws => {
                command.args(["cp", "--quiet", "--recursive", &format!("s3://{BUCKET}"), "."])
            }
            Self::Tessera => command.args(["pull", REPOSITORY, "--to", "."]),
            Self::HfXet | Self::Hf => command.args(["download", REPOSITORY, "--local-dir", "."]),
            Self::Lfs => {
                let line = |path| {
                    format!(
                        "url = {}/{REPOSITORY}/resolve/main/{path}\noutput = {path}\n",
                        door.url
                    )
                };
                fs::write(home.join("urls"), files.paths().map(line).collect::<String>())?;
                command.args([
                    "-sSfL",
                    "--create-dirs",
                    "--parallel",
                    "--parallel-max",
                    CURL_AT_ONCE,
                ]);
                command.args(["--oauth2-bearer", &door.token, "--config"]).arg(home.join("urls"))
            }
        };
        command.current_dir(into);
        Ok(command)
    }

    fn command(self, door: &Door, home: &Path) -> Result<Command> {
        let mut command = match self {
            Self::S5cmd => Command::new(lab_tools::s3::s5cmd()?),
            Self::Aws => lab_tools::s3::boto3()?.command("aws"),
            Self::Tessera => Command::new(binary("tessera")?),
            Self::HfXet | Self::Hf => XET_1_9.environment()?.command("hf"),
            Self::Lfs => lab_tools::downloaders()?.command("curl"),
        };
        direct(&mut command, door, home);
        command.args((self == Self::Aws).then_some("s3"));
        command.env("HF_HUB_DISABLE_XET", if self == Self::Hf { "1" } else { "0" });
        Ok(command)
    }
}

/// Points a client at `door`, and keeps the user's own settings and keys from it.
fn direct(command: &mut Command, Door { url, token, s3_url, key }: &Door, home: &Path) {
    for (name, _) in std::env::vars_os() {
        if ["AWS_", "HF_", "XDG_", "GIT_"].iter().any(|it| name.to_string_lossy().starts_with(it)) {
            command.env_remove(name);
        }
    }
    command.env("HOME", home).envs([("TESSERA_URL", url), ("TESSERA_TOKEN", token)]);
    command.envs([("HF_ENDPOINT", url), ("HF_TOKEN", token)]);
    command.envs([("HF_HUB_DISABLE_TELEMETRY", "1"), ("HF_HUB_DISABLE_UPDATE_CHECK", "1")]);
    command.envs([("AWS_ENDPOINT_URL", s3_url), ("S3_ENDPOINT_URL", s3_url)]);
    command.envs([("AWS_ACCESS_KEY_ID", &key[0]), ("AWS_SECRET_ACCESS_KEY", &key[1])]);
    command.envs([("AWS_REGION", "us-east-1"), ("AWS_EC2_METADATA_DISABLED", "true")]);
}

/// Commits the files in a clone, and returns the push.
fn git_push(door: &Door, home: &Path, files: &Files) -> Result<Command> {
    let tools = lab_tools::git_lfs()?;
    let git = |arguments: &[&str]| {
        let mut git = tools.command("git");
        direct(&mut git, door, home);
        git.env("GIT_EXEC_PATH", tools.root().join("usr/lib/git-core"));
        git.args(["-c", "user.name=Ada", "-c", "user.email=ada@example.org"]);
        git.args(arguments).current_dir(home);
        git
    };
    let remote = door.url.replace("://", &format!("://ada:{}@", door.token)) + "/" + REPOSITORY;
    lab_tools::run(&mut git(&["clone", "--quiet", &remote, "."]))?;
    for path in files.paths() {
        fs::create_dir_all(home.join(path).parent().expect("it is in the clone"))?;
        fs::hard_link(files.folder().join(path), home.join(path))?;
    }
    let (track, commit) = (["lfs", "track", "*.bin", "*.safetensors"], ["commit", "-qm", "Add"]);
    for arguments in [&["lfs", "install", "--local"][..], &track, &["add", "."], &commit] {
        lab_tools::run(&mut git(arguments))?;
    }
    rustix::fs::syncfs(fs::File::open(home)?)?;
    Ok(git(&["push", "--quiet", "origin", "HEAD:main"]))
}
