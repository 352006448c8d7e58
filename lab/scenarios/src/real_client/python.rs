//! `huggingface_hub`, through its public functions.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::{Kind, RealClient, scratch};

const PRELUDE: &str = "\
import json, sys
import huggingface_hub as hub
api = hub.HfApi()
arguments = json.loads(sys.argv[1])
";

const UPLOAD: &str = "\
folder = arguments['folder']
operations = [hub.CommitOperationAdd(path, f'{folder}/{path}') for path in arguments['paths']]
api.create_commit(arguments['repository'], operations, commit_message='Add files')
";

/// Most releases are told of Xet only at a commit, so a client that is to use Xet goes there.
const DOWNLOAD: &str = "\
import shutil
for path in arguments['paths']:
    revision = None
    if arguments['by_xet']:
        found = hub.get_hf_file_metadata(hub.hf_hub_url(arguments['repository'], path))
        revision = None if found.xet_file_data else found.commit_hash
    cached = hub.hf_hub_download(arguments['repository'], path, revision=revision)
    shutil.copyfile(cached, arguments['folder'] + '/' + path)
";

const READ_RANGES: &str = "\
files = hub.HfFileSystem()
for index, (path, start, end) in enumerate(arguments['ranges']):
    with files.open(arguments['repository'] + '/' + path, cache_type='none') as file:
        file.seek(start)
        with open(f\"{arguments['folder']}/{index}\", 'wb') as output:
            output.write(file.read(end - start))
";

impl RealClient {
    /// Runs a Python program and returns what it printed. It finds the module as `hub`, an `HfApi`
    /// as `api`, and `arguments`.
    pub async fn python(&self, program: &str, arguments: Value) -> Result<String> {
        self.python_in(self.home.path(), program, arguments).await
    }

    async fn python_in(&self, home: &Path, program: &str, arguments: Value) -> Result<String> {
        let release =
            self.kind.release().with_context(|| format!("{} is not Python", self.kind))?;
        // A file gives tracebacks their lines of source.
        let script = tempfile::NamedTempFile::with_suffix(".py")?;
        std::fs::write(&script, format!("{PRELUDE}{program}"))?;
        let mut command = release.environment()?.python();
        command.arg("-I").arg(script.path()).arg(arguments.to_string());
        command.env("HF_ENDPOINT", &self.user.endpoint).env("HF_HUB_DISABLE_PROGRESS_BARS", "1");
        command.env("HF_TOKEN", &self.user.token).env("HUGGING_FACE_HUB_TOKEN", &self.user.token);
        match self.kind {
            Kind::PythonWithTransfer(_) => command.env("HF_HUB_ENABLE_HF_TRANSFER", "1"),
            Kind::PythonWithoutXet(_) => command.env("HF_HUB_DISABLE_XET", "1"),
            _ => &mut command,
        };
        Ok(String::from_utf8(self.run(&command, home).await?)?)
    }

    pub(super) async fn upload_with_python(
        &self,
        repository: &str,
        folder: &Path,
        files: &[(&str, &[u8])],
    ) -> Result<()> {
        let paths: Vec<&str> = files.iter().map(|file| file.0).collect();
        let arguments = json!({ "repository": repository, "folder": folder, "paths": paths });
        self.python(UPLOAD, arguments).await.map(drop)
    }

    pub(super) async fn download_with_python(
        &self,
        repository: &str,
        paths: &[&str],
        folder: &Path,
    ) -> Result<()> {
        let mut arguments = json!({ "repository": repository, "folder": folder, "paths": paths });
        arguments["by_xet"] = self.kind.sends_chunks().into();
        self.python_in(scratch()?.path(), DOWNLOAD, arguments).await.map(drop)
    }

    pub(super) async fn read_ranges_with_python(
        &self,
        repository: &str,
        ranges: &[(&str, Range<usize>)],
        folder: &Path,
    ) -> Result<()> {
        let ranges: Vec<_> = ranges.iter().map(|(path, at)| (path, at.start, at.end)).collect();
        let arguments = json!({ "repository": repository, "folder": folder, "ranges": ranges });
        self.python_in(scratch()?.path(), READ_RANGES, arguments).await.map(drop)
    }
}
