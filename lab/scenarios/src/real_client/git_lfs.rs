//! git-lfs. The hub holds the large files, and Git's own history goes to a folder.

use std::fs;
use std::path::Path;

use anyhow::Result;
use lab_driver::{Pointer, Resolved};
use lab_tools::python::Release;

use super::{RealClient, scratch};

const PUSH: &str = "
    git init -q --bare \"$HOME/remote\"
    git remote add origin \"$HOME/remote\"
    echo '* filter=lfs -text' > .git/info/attributes
    git add . && git commit -qm 'Add files' && git push origin HEAD
";

impl RealClient {
    pub(super) async fn push_with_git(&self, repository: &str, folder: &Path) -> Result<()> {
        self.in_clone(repository, folder, PUSH).await.map(drop)
    }

    /// Pushes a folder's files with the agent for parts that this release of `huggingface_hub` has.
    pub async fn push_with_agent(
        &self,
        repository: &str,
        folder: &Path,
        release: Release,
    ) -> Result<()> {
        let cli = release.environment()?.command("huggingface-cli");
        let cli = cli.get_program().display();
        let script = format!(
            "git config lfs.customtransfer.multipart.path {cli}
            git config lfs.customtransfer.multipart.args lfs-multipart-upload {PUSH}"
        );
        self.in_clone(repository, folder, &script).await.map(drop)
    }

    /// Pushes a commit that names a file which the clone does not hold, as after a revert.
    pub async fn push_pointer(&self, repository: &str, file: &Pointer) -> Result<()> {
        let folder = scratch()?;
        fs::write(folder.path().join("reverted.bin"), pointer_text(&file.sha256, file.size))?;
        self.push_with_git(repository, folder.path()).await
    }

    /// Does what a checkout does for one file, given the `start` that an earlier try left behind.
    pub(super) async fn smudge(
        &self,
        repository: &str,
        path: &str,
        start: &[u8],
        output: &Path,
    ) -> Result<()> {
        let Resolved { etag: sha256, size, .. } =
            self.user.model(repository).resolve("main", path).await?;
        let folder = scratch()?;
        fs::write(folder.path().join("pointer"), pointer_text(&sha256, size))?;
        if !start.is_empty() {
            let incomplete = folder.path().join(".git/lfs/incomplete");
            fs::create_dir_all(&incomplete)?;
            fs::write(incomplete.join(format!("{sha256}.part")), start)?;
        }
        let bytes = self.in_clone(repository, folder.path(), "git lfs smudge < pointer").await?;
        Ok(fs::write(output, bytes)?)
    }

    /// The token comes from a credential helper, so git-lfs first asks without it and needs a 401.
    async fn in_clone(&self, repository: &str, folder: &Path, script: &str) -> Result<Vec<u8>> {
        let (git, home) = (lab_tools::git_lfs()?, scratch()?);
        let settings = format!(
            "[user]\nname = {name}\nemail = {name}@example.org\n\
             [lfs]\nurl = {}/{repository}.git/info/lfs\n\
             [credential]\nhelper = \"!f() {{ echo username={name}; echo password={}; }}; f\"\n",
            self.user.endpoint,
            self.user.token,
            name = self.user.name,
        );
        fs::write(home.path().join(".gitconfig"), settings)?;
        let mut command = std::process::Command::new("/bin/sh");
        command.arg("-ec").arg(format!("git init -q -b main; git lfs install >&2; {script}"));
        command.current_dir(folder).envs(git.environment());
        command.env("GIT_EXEC_PATH", git.root().join("usr/lib/git-core"));
        command.env("GIT_TEMPLATE_DIR", git.root().join("usr/share/git-core/templates"));
        command.env("GIT_CONFIG_NOSYSTEM", "1").env("GIT_TERMINAL_PROMPT", "0");
        self.run(&command, home.path()).await
    }
}

fn pointer_text(sha256: &str, size: u64) -> String {
    format!("version https://git-lfs.github.com/spec/v1\noid sha256:{sha256}\nsize {size}\n")
}
