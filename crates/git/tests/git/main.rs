//! The table of objects, judged by the `git` program.

mod attributes;
mod blobs;
mod pushes;
mod round_trip;
mod served;

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use tessera_catalog::{Change, CommitId, Proposal};

fn run(directory: &Path, script: &str, input: &[u8]) -> Vec<u8> {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(directory).env("HOME", directory);
    for who in ["AUTHOR", "COMMITTER"] {
        command.env(format!("GIT_{who}_NAME"), "Ada").env(format!("GIT_{who}_EMAIL"), "a@b.c");
    }
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut pipe = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || pipe.write_all(input).unwrap());
        child.wait_with_output().unwrap()
    });
    assert!(output.status.success(), "{script}");
    output.stdout
}

fn proposal(id: CommitId, changes: Vec<Change>) -> Proposal {
    Proposal {
        id,
        branch: "main".into(),
        parent: None,
        rebase: None,
        title: "First".into(),
        message: String::new(),
        author: "ada".into(),
        changes,
        inline: Default::default(),
    }
}
