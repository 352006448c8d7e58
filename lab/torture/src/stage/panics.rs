//! Finds the panics in a run's logs. To a client a panic is a broken connection, which a fault
//! would excuse. It also finds the damage of which a collection only warns.

use std::fs;
use std::path::Path;

use anyhow::Result;

/// The first panic in each log of this folder, with the line that gives its message.
pub(crate) fn panics_in(folder: &Path) -> Result<Vec<String>> {
    let mut panics = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let log = fs::read(&path)?;
        let log = String::from_utf8_lossy(&log);
        let from_panic = log.lines().skip_while(|line| !line.contains(" panicked at "));
        let words: Vec<_> = from_panic.take(2).collect();
        if !words.is_empty() {
            panics.push(format!("{}: {}", path.display(), words.join(" ")));
        }
    }
    Ok(panics)
}

/// How often the logs of this folder say that an entry of the deletion log is damaged.
pub(crate) fn damaged_entries_in(folder: &Path) -> Result<usize> {
    let mut warnings = 0;
    for entry in fs::read_dir(folder)? {
        let log = fs::read(entry?.path())?;
        warnings += String::from_utf8_lossy(&log).matches("the deletion log is damaged").count();
    }
    Ok(warnings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_found_although_its_process_went_on() -> Result<()> {
        let folder = tempfile::tempdir()?;
        fs::write(folder.path().join("node-0.log"), "ready\n")?;
        let log = "ready\nthread 'worker' (7) panicked at src/read.rs:1:1:\nit overflowed\nready\n";
        fs::write(folder.path().join("node-1.log"), log)?;
        let panics = panics_in(folder.path())?;
        assert!(matches!(&panics[..], [one] if one.ends_with("it overflowed")), "{panics:?}");
        Ok(())
    }
}
