//! The hub's only record: one line of JSON for each change, synced before it is acknowledged.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::Context;

use crate::estate::{Change, Estate};

pub(crate) struct Journal(BufWriter<File>);

impl Journal {
    /// Takes the directory for this process alone, and replays what it holds.
    pub(crate) fn open(directory: &Path) -> anyhow::Result<(Self, Estate)> {
        fs::create_dir_all(directory).context(format!("creating {}", directory.display()))?;
        let path = directory.join("journal.ndjson");
        let file = File::options().read(true).append(true).create(true).open(&path)?;
        file.try_lock().context(format!("another legacy hub is using {}", directory.display()))?;
        File::open(directory)?.sync_all()?;

        let mut estate = Estate::new(std::path::absolute(directory.join("git"))?);
        let (mut reader, mut line, mut whole_bytes) = (BufReader::new(&file), Vec::new(), 0);
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            let damaged = || format!("{} is damaged at byte {whole_bytes}", path.display());
            estate.apply(serde_json::from_slice(&line).with_context(damaged)?);
            whole_bytes += line.len() as u64;
            line.clear();
        }
        // A line without its end was cut off by a crash, and was never acknowledged.
        file.set_len(whole_bytes)?;
        file.sync_all()?;
        Ok((Self(BufWriter::new(file)), estate))
    }

    pub(crate) fn append(&mut self, change: &Change) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, change)?;
        self.0.write_all(b"\n")
    }

    pub(crate) fn sync(&mut self) -> io::Result<()> {
        self.0.flush()?;
        self.0.get_ref().sync_data()
    }
}
