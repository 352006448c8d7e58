//! Text files, as people's editors save them.

use std::io::{self, Read};
use std::path::Path;

/// The text of a file in UTF-8, or in the encoding that its byte order mark names.
pub(crate) fn read(path: &Path) -> io::Result<String> {
    read_from(std::fs::File::open(path)?)
}

/// The same for a stream.
pub(crate) fn read_from(mut source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not UTF-8; save it as that")),
    }
}

/// The lines of a list that are neither blank nor comments, trimmed, with their numbers.
pub(crate) fn entries(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let lines = (1..).zip(text.lines().map(str::trim));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
}
