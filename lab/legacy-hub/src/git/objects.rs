//! Reads commits and their files through one long-lived `git cat-file`.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::sync::Arc;

use super::bare::git;
use crate::estate::{Commit, File, Heading};

/// Git LFS takes no longer file for a pointer.
const MAX_POINTER_BYTES: usize = 1024;

pub(super) struct ObjectReader {
    directory: PathBuf,
    process: Option<CatFile>,
    commits: HashMap<String, Arc<Commit>>,
    files: HashMap<String, File>,
}

impl ObjectReader {
    pub(super) fn new(directory: PathBuf) -> Self {
        Self { directory, process: None, commits: HashMap::new(), files: HashMap::new() }
    }

    pub(super) fn commit(&mut self, name: &str) -> io::Result<Option<Arc<Commit>>> {
        let Some((id, bytes)) = self.read(&format!("{name}^{{commit}}"))? else { return Ok(None) };
        if let Some(commit) = self.commits.get(&id) {
            return Ok(Some(commit.clone()));
        }
        let text = String::from_utf8_lossy(&bytes);
        let (tree_id, heading) = parse_commit(&text).ok_or_else(|| damaged(&id))?;
        let (tree, folders) = Default::default();
        let mut commit = Commit { id: id.clone(), heading, tree, folders };
        self.add_files(&mut commit, "", tree_id)?;
        let commit = Arc::new(commit);
        self.commits.insert(id, commit.clone());
        Ok(Some(commit))
    }

    /// Each entry of a git tree is `MODE NAME`, a zero byte, and an id of twenty bytes.
    fn add_files(&mut self, commit: &mut Commit, directory: &str, tree_id: &str) -> io::Result<()> {
        let (_, bytes) = self.read(tree_id)?.ok_or_else(|| damaged(tree_id))?;
        let mut rest = &bytes[..];
        while let Some(end) = rest.iter().position(|&byte| byte == 0) {
            let entry = String::from_utf8_lossy(&rest[..end]);
            let (mode, name) = entry.split_once(' ').ok_or_else(|| damaged(tree_id))?;
            let id = hex::encode(rest.get(end + 1..end + 21).ok_or_else(|| damaged(tree_id))?);
            match mode {
                "40000" => {
                    self.add_files(commit, &format!("{directory}{name}/"), &id)?;
                    commit.folders.insert(format!("{directory}{name}"), id);
                }
                // A submodule is not a file.
                "160000" => {}
                _ => commit.tree.insert_mut(format!("{directory}{name}"), self.file(id)?),
            }
            rest = &rest[end + 21..];
        }
        Ok(())
    }

    fn file(&mut self, id: String) -> io::Result<File> {
        if let Some(file) = self.files.get(&id) {
            return Ok(file.clone());
        }
        let (_, bytes) = self.read(&id)?.ok_or_else(|| damaged(&id))?;
        let file = parse_pointer(&bytes).unwrap_or_else(|| File::inline(&bytes));
        self.files.insert(id, file.clone());
        Ok(file)
    }

    /// The id and bytes of an object, unless the name is unknown or ambiguous.
    fn read(&mut self, name: &str) -> io::Result<Option<(String, Vec<u8>)>> {
        let process = match &mut self.process {
            Some(process) => process,
            absent => absent.insert(CatFile::start(&self.directory)?),
        };
        process.input.write_all(format!("{name}\n").as_bytes())?;
        let mut line = String::new();
        process.output.read_line(&mut line)?;
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            [.., "missing" | "ambiguous"] => Ok(None),
            [id, _kind, size] => {
                let mut bytes = vec![0; size.parse::<usize>().map_err(io::Error::other)? + 1];
                process.output.read_exact(&mut bytes)?;
                bytes.pop();
                Ok(Some((id.to_owned(), bytes)))
            }
            _ => Err(io::Error::other(format!("git cat-file answered {line:?} for {name}"))),
        }
    }
}

struct CatFile {
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl CatFile {
    fn start(directory: &std::path::Path) -> io::Result<Self> {
        let mut command = git()?;
        command.env("GIT_DIR", directory).args(["cat-file", "--batch"]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = command.spawn()?;
        let input = child.stdin.take().expect("the input is piped");
        let output = BufReader::new(child.stdout.take().expect("the output is piped"));
        Ok(Self { child, input, output })
    }
}

impl Drop for CatFile {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// The id of a commit's tree, and what the commit says about itself.
fn parse_commit(text: &str) -> Option<(&str, Heading)> {
    let (headers, message) = text.split_once("\n\n")?;
    let header = |name: &str| headers.lines().find_map(|line| line.strip_prefix(name));
    let (title, message) = message.split_once('\n').unwrap_or((message, ""));
    let heading = Heading {
        parent: header("parent ").map(String::from),
        title: title.into(),
        message: message.trim_matches('\n').into(),
        author: header("author ")?.split_once(" <")?.0.into(),
        date: header("committer ")?.rsplit(' ').nth(1)?.parse().ok()?,
    };
    Some((header("tree ")?, heading))
}

/// Takes what people write by hand too: other line ends, no last line end, and further keys.
fn parse_pointer(bytes: &[u8]) -> Option<File> {
    let text = std::str::from_utf8(bytes).ok().filter(|text| text.len() < MAX_POINTER_BYTES)?;
    text.strip_prefix("version https://git-lfs.github.com/spec/v1")?;
    let value = |key: &str| text.lines().find_map(|line| line.strip_prefix(key));
    let sha256 =
        value("oid sha256:").filter(|hash| hash.len() == 64 && hex::decode(hash).is_ok())?;
    let size = value("size ")?.parse().ok()?;
    Some(File::Large { sha256: sha256.into(), size, pointer: Some(text.into()) })
}

fn damaged(id: &str) -> io::Error {
    io::Error::other(format!("git's object {id} is missing or malformed"))
}
