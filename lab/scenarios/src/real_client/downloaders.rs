//! curl, wget and aria2.

use std::ops::Range;
use std::path::Path;
use std::process::Command;

use anyhow::Result;

use super::{Kind, RealClient, scratch};

impl RealClient {
    pub(super) async fn put_each(
        &self,
        repository: &str,
        folder: &Path,
        files: &[(&str, &[u8])],
    ) -> Result<()> {
        for (path, bytes) in files {
            if let Some(url) = self.user.upload_url(repository, bytes).await? {
                self.put(&folder.join(path), &url).await?;
            }
        }
        Ok(())
    }

    /// Sends a file to an upload URL, with curl or wget.
    pub async fn put(&self, file: &Path, url: &str) -> Result<()> {
        let mut command = self.downloader()?;
        match self.kind {
            Kind::Curl => command.arg("--upload-file"),
            _ => command.args(["--method=PUT", "--output-document=-", "--body-file"]),
        };
        self.run(command.arg(file).arg(url), self.home.path()).await.map(drop)
    }

    /// Downloads a range into `output`, or else whatever `output` still lacks.
    pub(super) async fn get(
        &self,
        repository: &str,
        path: &str,
        range: Option<&Range<usize>>,
        output: &Path,
    ) -> Result<()> {
        let mut command = self.downloader()?;
        command.arg("--header").arg(format!("Authorization: Bearer {}", self.user.token));
        match (self.kind, range) {
            (Kind::Curl, None) => command.args(["--continue-at", "-"]),
            (Kind::Curl, Some(at)) => {
                command.args(["--range", &format!("{}-{}", at.start, at.end - 1)])
            }
            (_, None) => command.arg("--continue"),
            (_, Some(at)) => command.arg(format!("--start-pos={}", at.start)),
        };
        command.arg(if self.kind == Kind::Curl { "--output" } else { "--output-document" });
        command.arg(output).arg(self.user.file_url(repository, path)?.as_str());
        self.run(&command, self.home.path()).await?;
        // wget can only say where a range starts.
        if let (Kind::Wget, Some(range)) = (self.kind, range) {
            let file = std::fs::File::options().write(true).open(output)?;
            file.set_len(file.metadata()?.len().min(range.len() as u64))?;
        }
        Ok(())
    }

    pub(super) async fn get_with_aria2(
        &self,
        repository: &str,
        path: &str,
        output: &Path,
    ) -> Result<()> {
        let mut command = lab_tools::aria2()?.command("aria2c");
        command.arg(format!("--header=Authorization: Bearer {}", self.user.token));
        // `--out` is relative to `--dir`.
        command.args(["--dir=/", "--out"]).arg(output);
        command.arg(self.user.file_url(repository, path)?.as_str());
        self.run(&command, self.home.path()).await.map(drop)
    }

    /// Has wget or aria2 finish a file that begins with `start`, under a name of its own choosing.
    pub async fn resume_with(
        &self,
        options: &[&str],
        (repository, path): (&str, &str),
        start: &[u8],
    ) -> Result<Vec<u8>> {
        let folder = scratch()?;
        std::fs::write(folder.path().join(path), start)?;
        let mut command = match self.kind {
            Kind::Aria2 => lab_tools::aria2()?.command("aria2c"),
            _ => self.downloader()?,
        };
        command.arg(format!("--header=Authorization: Bearer {}", self.user.token));
        command.arg("--continue").args(options).arg(self.user.file_url(repository, path)?.as_str());
        self.run(&command, folder.path()).await?;
        Ok(std::fs::read(folder.path().join(path))?)
    }

    fn downloader(&self) -> Result<Command> {
        let (program, arguments): (_, &[&str]) = match self.kind {
            Kind::Curl => ("curl", &["--silent", "--show-error", "--fail-with-body", "--location"]),
            _ => ("wget", &["--no-verbose", "--content-on-error"]),
        };
        let mut command = lab_tools::downloaders()?.command(program);
        command.args(arguments);
        Ok(command)
    }
}
