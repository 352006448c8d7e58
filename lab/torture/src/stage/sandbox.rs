//! Namespaces of the run's own, so that its packet filters, mounts and processes reach nothing
//! else and end with it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use lab_tools::Debian;

const INSIDE: &str = "TESSERA_TORTURE_SANDBOX";

/// Whether this process is in the sandbox, and so may filter packets and mount disks.
pub(crate) fn inside() -> bool {
    std::env::var_os(INSIDE).is_some()
}

/// The folder that [`enter`] was given, if that has started this process.
pub(crate) fn folder() -> Option<PathBuf> {
    Some(Path::new(&std::env::var_os("TESSERA_LAB_WRAPPER")?).parent()?.to_owned())
}

/// Runs this program again with these arguments, in a sandbox if the machine allows one, and says
/// whether it succeeded.
pub(crate) fn enter(arguments: &[String], folder: &Path, tools: &Debian) -> Result<bool> {
    let sandboxed = || {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "unshare", "--net", "--mount", "--pid"]);
        // The shell stays, as the first process, to reap daemons. libfaketime names files in
        // `/dev/shm` after process ids, which repeat from one sandbox to the next.
        let script = r#""$0" link set lo up && mount -t tmpfs shm /dev/shm && "$@"; exit $?"#;
        command.args(["--kill-child", "--mount-proc", "sh", "-c", script]);
        command.arg(tools.program("ip")).env("LD_LIBRARY_PATH", tools.library_path());
        command.args(["env", "-u", "LD_LIBRARY_PATH"]);
        command
    };
    let probe = sandboxed().arg("true").stderr(Stdio::null()).status();
    let wrapper = folder.join("wrapper");
    let allowed = probe.is_ok_and(|status| status.success());
    write_wrapper(&wrapper, folder, tools)?;
    let mut command = if allowed { sandboxed() } else { Command::new("env") };
    command.env("TESSERA_LAB_WRAPPER", wrapper).envs(allowed.then_some((INSIDE, "1")));
    Ok(command.arg(std::env::current_exe()?).args(arguments).status()?.success())
}

/// Writes the program that every daemon starts behind. If there are control files in the daemon's
/// name, it gets a clock that follows one, and the group that another names.
fn write_wrapper(path: &Path, folder: &Path, tools: &Debian) -> Result<()> {
    let control = folder.join("control");
    fs::create_dir_all(&control)?;
    let faketime = format!("usr/lib/{}-linux-gnu/faketime", std::env::consts::ARCH);
    let faketime = tools.root().join(faketime).join("libfaketimeMT.so.1");
    let (control, faketime) = (control.display(), faketime.display());
    let script = format!(
        r#"#!/bin/sh
control='{control}'/$1; shift
[ -e "$control.clock" ] && set -- env LD_PRELOAD='{faketime}' FAKETIME_DONT_FAKE_MONOTONIC=1 \
    FAKETIME_TIMESTAMP_FILE="$control.clock" FAKETIME_CACHE_DURATION=1 "$@"
[ -e "$control.group" ] && set -- setpriv --pdeathsig keep --clear-groups \
    --regid "$(cat "$control.group")" "$@"
exec "$@"
"#
    );
    fs::write(path, script)?;
    Ok(fs::set_permissions(path, fs::Permissions::from_mode(0o755))?)
}

/// Runs a command to its end, and returns its standard output.
pub(crate) async fn run(command: impl Into<tokio::process::Command>) -> Result<String> {
    let mut command = command.into();
    let name = format!(
        "{:?} {:?}",
        command.as_std().get_program(),
        command.as_std().get_args().collect::<Vec<_>>()
    );
    let output =
        command.stdin(Stdio::null()).kill_on_drop(true).output().await.context(name.clone())?;
    ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A command of the machine's own.
pub(crate) fn command(program: &str, flags: &[&str], paths: &[&Path]) -> Command {
    let mut command = Command::new(program);
    command.args(flags).args(paths);
    command
}
