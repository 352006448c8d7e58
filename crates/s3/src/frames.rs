//! Follows the frames of an `aws-chunked` body. `s3s` decodes them, but keeps each whole however long
//! it is, and takes a body that stops between two for a whole one.
//!
//! Invariant (saved): a body without its last, empty frame is refused. That is how Gitea says that the
//! bytes were wrong.

use s3s::{S3Result, s3_error};

/// Clients send 64 KiB or 1 MiB, and a few a whole part.
const MAX_FRAME_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Frames {
    place: Place,
    longest_bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// In the digits of a size, which so far come to this.
    Size(usize),
    /// In the rest of the line that began with this size.
    Line(usize),
    /// With so many bytes of a frame to come, its line break included.
    Bytes(usize),
    Trailers,
}

impl Default for Place {
    fn default() -> Self {
        Self::Size(0)
    }
}

impl Frames {
    /// Takes the next piece of the body. Returns by how much the longest frame has grown.
    pub(crate) fn follow(&mut self, mut piece: &[u8]) -> S3Result<usize> {
        let before = self.longest_bytes;
        while let Some(&byte) = piece.first() {
            let mut taken = 1;
            self.place = match (self.place, char::from(byte).to_digit(16)) {
                (Place::Size(size), _) if size > MAX_FRAME_BYTES => {
                    return Err(s3_error!(
                        InvalidRequest,
                        "a frame of a body may have at most 16 MiB"
                    ));
                }
                (Place::Size(size), Some(digit)) => Place::Size(16 * size + digit as usize),
                (Place::Size(size), None) => Place::Line(size),
                (Place::Line(0), _) if byte == b'\n' => Place::Trailers,
                (Place::Line(size), _) if byte == b'\n' => {
                    self.longest_bytes = self.longest_bytes.max(size);
                    Place::Bytes(size + 2)
                }
                (Place::Bytes(left), _) => {
                    taken = left.min(piece.len());
                    if taken == left { Place::Size(0) } else { Place::Bytes(left - taken) }
                }
                (Place::Trailers, _) => break,
                (line, _) => line,
            };
            piece = &piece[taken..];
        }
        Ok(self.longest_bytes - before)
    }

    pub(crate) fn end(&self) -> S3Result<()> {
        match self.place {
            Place::Trailers => Ok(()),
            _ => Err(s3_error!(IncompleteBody, "the body ended before its last, empty frame")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Frames;

    fn longest(body: &[u8], piece_bytes: usize) -> Option<usize> {
        let mut frames = Frames::default();
        let grown = body.chunks(piece_bytes).map(|piece| frames.follow(piece).ok()).sum();
        frames.end().ok().and(grown)
    }

    #[test]
    fn only_a_whole_body_of_short_frames_passes_however_it_is_split() {
        let body = b"3;chunk-signature=ab\r\n0\r\n\r\n10\r\n0123456789abcdef\r\n0\r\nx-amz-checksum-crc32:A\r\n\r\n";
        for piece_bytes in 1..body.len() {
            assert_eq!(longest(body, piece_bytes), Some(16));
            assert!((0..52).all(|end| longest(&body[..end], piece_bytes).is_none()));
        }
        assert!(Frames::default().follow(b"1000001\r\n").is_err());
        assert!(Frames::default().follow(&[b'f'; 100]).is_err());
    }
}
