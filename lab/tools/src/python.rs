//! Pinned releases of `huggingface_hub`, each in a virtual environment on Debian's Python.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

use crate::cache::{provide, run};
use crate::debian::{Debian, debian};

/// A release of `huggingface_hub`, with the library that moves its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    /// The version of `huggingface_hub`.
    pub hub: &'static str,
    /// The version of `hf_xet`. Releases without one get `hf_transfer`, which is off unless asked for.
    pub xet: Option<&'static str>,
}

/// The oldest whole-file client that we promise to serve.
pub const HUB_0_16: Release = Release { hub: "0.16.4", xet: None };
/// The last that cannot describe a repository without its counts and tags.
pub const HUB_0_23: Release = Release { hub: "0.23.5", xet: None };
/// The usual whole-file client.
pub const HUB_0_25: Release = Release { hub: "0.25.2", xet: None };
/// Cuts chunks at other places than later releases, and sends footers.
pub const XET_1_1_3: Release = Release { hub: "0.32.4", xet: Some("1.1.3") };
/// Uses routes without a version, and sleeps for hours after a second error.
pub const XET_1_1_10: Release = Release { hub: "0.34.4", xet: Some("1.1.10") };
/// Negotiates its protocol through the LFS batch route.
pub const XET_1_2: Release = Release { hub: "0.36.0", xet: Some("1.2.0") };
/// Uses the `/v1` routes.
pub const XET_1_4: Release = Release { hub: "1.8.0", xet: Some("1.4.3") };
/// The first to ask for `/v2` reconstructions.
pub const XET_1_5: Release = Release { hub: "1.23.0", xet: Some("1.5.2") };
/// The last whose HEAD follows every redirect to the same host.
pub const XET_1_7: Release = Release { hub: "2.5.0", xet: Some("1.7.1") };
/// The first that says whether Xet is switched off.
pub const XET_1_8: Release = Release { hub: "2.9.0", xet: Some("1.8.2") };
/// The newest release.
pub const XET_1_9: Release = Release { hub: "2.10.0", xet: Some("1.9.0") };

/// Every pinned release, oldest first.
pub const RELEASES: [Release; 11] = [
    HUB_0_16, HUB_0_23, HUB_0_25, XET_1_1_3, XET_1_1_10, XET_1_2, XET_1_4, XET_1_5, XET_1_7,
    XET_1_8, XET_1_9,
];

/// What a whole-file client retries, and how it times out, is decided by these.
const WHOLE_FILE_LIBRARIES: [&str; 3] =
    ["hf_transfer==0.1.9", "requests==2.34.*", "urllib3==2.8.*"];

impl Release {
    /// Installs this release, unless that has been done.
    pub fn environment(self) -> Result<Environment> {
        let mut requirements = vec![format!("huggingface_hub=={}", self.hub)];
        match self.xet {
            Some(version) => requirements.push(format!("hf_xet=={version}")),
            None => requirements.extend(WHOLE_FILE_LIBRARIES.map(String::from)),
        }
        Environment::new(&format!("huggingface-hub-{}", self.hub), &requirements)
    }
}

/// A virtual environment.
#[derive(Clone, Debug)]
pub struct Environment {
    folder: PathBuf,
    interpreter: Debian,
}

impl Environment {
    /// Installs `requirements` under the name `name`, unless that has been done.
    pub fn new(name: &str, requirements: &[impl AsRef<str>]) -> Result<Self> {
        let interpreter = debian("python", &["python3", "python3-pip-whl"])?;
        let requirements: Vec<&str> = requirements.iter().map(AsRef::as_ref).collect();
        // An environment names its interpreter by an absolute path, so it does not survive a move.
        let recipe = format!("{} on {}", requirements.join(" "), interpreter.root().display());
        let folder = provide(name, &recipe, |folder| {
            run(interpreter.command("python3").args(["-m", "venv", "--without-pip"]).arg(folder))?;
            let new = Self { folder: folder.to_owned(), interpreter: interpreter.clone() };
            let install = ["install", "--quiet", "--only-binary=:all:", "--no-cache-dir"];
            run(new.python().arg(new.pip()?).args(install).args(&requirements)).map(drop)
        })?;
        Ok(Self { folder, interpreter })
    }

    /// A command that runs this environment's Python.
    pub fn python(&self) -> Command {
        self.command("python")
    }

    /// A command that runs a program of this environment, such as `hf`.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.folder.join("bin").join(program));
        command.env("LD_LIBRARY_PATH", self.interpreter.library_path());
        command.env_remove("PYTHONPATH").env_remove("PYTHONHOME");
        command
    }

    /// Pip runs straight from its wheel.
    fn pip(&self) -> Result<PathBuf> {
        let wheels = fs::read_dir(self.interpreter.root().join("usr/share/python-wheels"))?;
        let wheel = wheels.flatten().find(|w| w.file_name().to_string_lossy().starts_with("pip-"));
        Ok(wheel.context("python3-pip-whl holds no pip")?.path().join("pip"))
    }
}
