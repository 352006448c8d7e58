//! A history on disk: one JSON object a line, so that files merge by concatenation and `grep` works.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Fault, History, Id, Operation, Switch};
use crate::content::Recipe;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Line {
    Operation(Operation),
    Fault(Fault),
    Switch(Switch),
    Recipe(Id, Recipe),
}

/// Appends to a history file, and owns the clock that its times come from.
pub struct Recorder {
    file: Mutex<BufWriter<File>>,
    opened: Instant,
    opened_us: u64,
}

impl Recorder {
    /// Opens `path` to add to it. No time that it gives is earlier than `not_before_us`.
    pub fn append(path: &Path, not_before_us: u64) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("opening {}", path.display()))?;
        let wall_us = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64;
        Ok(Self {
            file: Mutex::new(BufWriter::with_capacity(1 << 20, file)),
            opened: Instant::now(),
            opened_us: wall_us.max(not_before_us),
        })
    }

    /// The time, which never jumps.
    pub fn now_us(&self) -> u64 {
        self.opened_us + self.opened.elapsed().as_micros() as u64
    }

    /// Writes out all that has been recorded.
    pub fn flush(&self) -> Result<()> {
        self.file.lock().flush().context("writing the history")
    }

    pub(crate) fn operation(&self, operation: Operation) {
        self.write(&Line::Operation(operation));
    }

    pub(crate) fn fault(&self, fault: Fault) {
        self.write(&Line::Fault(fault));
    }

    pub(crate) fn switch(&self, switch: Switch) {
        self.write(&Line::Switch(switch));
    }

    pub(crate) fn recipe(&self, id: Id, recipe: Recipe) {
        self.write(&Line::Recipe(id, recipe));
    }

    fn write(&self, line: &Line) {
        let mut text = serde_json::to_vec(line).expect("a line is plain data");
        text.push(b'\n');
        self.file.lock().write_all(&text).expect("a history with a gap cannot be checked");
    }
}

impl History {
    /// Reads and merges history files.
    pub fn read(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let mut history = Self::default();
        for path in paths.iter().map(AsRef::as_ref) {
            let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
            for (index, text) in BufReader::new(file).lines().enumerate() {
                let line = serde_json::from_str(&text?);
                match line.with_context(|| format!("{}:{}", path.display(), index + 1))? {
                    Line::Operation(operation) => history.operations.push(operation),
                    Line::Fault(fault) => history.faults.push(fault),
                    Line::Switch(switch) => history.switches.push(switch),
                    Line::Recipe(id, recipe) => history.recipes.push((id, recipe)),
                }
            }
        }
        history.operations.sort_by_key(|operation| operation.start_us);
        history.faults.sort_by_key(|fault| fault.start_us);
        Ok(history)
    }
}
