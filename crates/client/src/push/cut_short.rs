//! Tells from its bytes that a file is incomplete, for the formats that say where they end.
//!
//! Nothing else shows a writer that has paused on another machine, or has died.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use serde::Deserialize;

/// PyTorch, NumPy and Keras save zip files under these endings.
const ZIP_ENDINGS: [&str; 7] = ["bin", "ckpt", "keras", "npz", "pt", "pth", "zip"];
/// The record that ends one, with the longest comment.
const ZIP_END_BYTES: u64 = 22 + 65_535;
/// As in the safetensors library.
const LONGEST_HEADER_BYTES: u64 = 100_000_000;

/// False for a file that does not begin as its `ending` suggests.
pub(super) fn is_cut_short(file: &File, size: u64, ending: &str) -> io::Result<bool> {
    let read = |start: u64, length: u64| {
        let mut bytes = vec![0; length.min(size - start) as usize];
        file.read_exact_at(&mut bytes, start).map(|()| bytes)
    };
    let last = |length| read(size.saturating_sub(length), length);
    Ok(match (ending, &read(0, 9)?[..]) {
        ("safetensors", &[a, b, c, d, 0, 0, 0, 0, b'{']) => {
            let length = u64::from(u32::from_le_bytes([a, b, c, d]));
            length <= LONGEST_HEADER_BYTES
                && (size < 8 + length || size - 8 - length < tensor_bytes(&read(8, length)?))
        }
        ("parquet", [b'P', b'A', b'R', b'1', ..]) => last(4)? != b"PAR1",
        (_, [b'P', b'K', 3, 4, ..]) if ZIP_ENDINGS.contains(&ending) => {
            !last(ZIP_END_BYTES)?.windows(4).any(|it| it == b"PK\x05\x06")
        }
        _ => false,
    })
}

/// What a header of safetensors says follows it, or zero if it cannot be read.
fn tensor_bytes(header: &[u8]) -> u64 {
    #[derive(Deserialize)]
    struct Tensor {
        #[serde(default)]
        data_offsets: [u64; 2],
    }

    let tensors: HashMap<String, Tensor> = serde_json::from_slice(header).unwrap_or_default();
    tensors.values().map(|it| it.data_offsets[1]).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn is_short(ending: &str, bytes: &[u8]) -> bool {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        is_cut_short(&file, bytes.len() as u64, ending).unwrap()
    }

    #[test]
    fn only_the_start_of_a_known_format_is_cut_short() {
        let header = br#"{"__metadata__":{"format":"pt"},"w":{"data_offsets":[0,40]}}  "#;
        let tensors = [&(header.len() as u64).to_le_bytes(), &header[..], &[7; 40]].concat();
        let zip = [b"PK\x03\x04", &[7; 70_000][..], b"PK\x05\x06", &[0; 18]].concat();
        let table = [b"PAR1", &[7; 60][..], b"PAR1"].concat();
        for (ending, whole) in [("safetensors", tensors), ("pt", zip), ("parquet", table)] {
            let (start, most) = (&whole[..20], &whole[..whole.len() - 30]);
            assert!(is_short(ending, start) && is_short(ending, most), "{ending}");
            assert!(!is_short(ending, &whole) && !is_short("001", most), "{ending}");
            assert!(!is_short(ending, &[7; 99]) && !is_short(ending, b""), "{ending}");
        }
    }
}
