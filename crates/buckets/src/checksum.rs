//! The checksums that S3 keeps: of bytes, and of an object's parts together.

use crc_fast::CrcAlgorithm;
use sha1::Digest as _;
use tessera_chunking::Sha256Hasher;
use tessera_keyspace::{Algorithm, Checksum};

pub(crate) struct Hasher(Algorithm, State);

enum State {
    /// With the length of its value.
    Crc(Box<crc_fast::Digest>, usize),
    Sha1(sha1::Sha1),
    Sha256(Sha256Hasher),
}

impl Hasher {
    pub(crate) fn new(algorithm: Algorithm) -> Self {
        let state = match as_crc(algorithm) {
            Some((crc, length)) => State::Crc(crc_fast::Digest::new(crc).into(), length),
            None if algorithm == Algorithm::Sha1 => State::Sha1(sha1::Sha1::new()),
            None => State::Sha256(Sha256Hasher::new()),
        };
        Self(algorithm, state)
    }

    pub(crate) fn update(&mut self, bytes: &[u8]) {
        match &mut self.1 {
            State::Crc(crc, _) => crc_fast::Digest::update(crc, bytes),
            State::Sha1(sha1) => sha1.update(bytes),
            State::Sha256(sha256) => sha256.update(bytes),
        }
    }

    pub(crate) fn finish(self) -> Checksum {
        let digest = match self.1 {
            State::Crc(crc, length) => crc_bytes(crc_fast::Digest::finalize(&crc), length),
            State::Sha1(sha1) => sha1.finalize().to_vec(),
            State::Sha256(sha256) => sha256.finish().0.to_vec(),
        };
        Checksum { algorithm: self.0, digest, parts: None }
    }
}

/// The checksum of an object whose parts have these checksums and sizes. Unless it `is_of_parts`, it
/// is that of all their bytes, which only CRCs allow.
pub(crate) fn combine(
    algorithm: Algorithm,
    is_of_parts: bool,
    parts: &[(&Checksum, u64)],
) -> Checksum {
    match as_crc(algorithm).filter(|_| !is_of_parts) {
        Some((crc, length)) => {
            let value =
                |it: &Checksum| it.digest.iter().fold(0, |all, byte| all << 8 | u64::from(*byte));
            let whole = parts.iter().fold(0, |whole, (part, size)| {
                crc_fast::checksum_combine(crc, whole, value(part), *size)
            });
            Checksum { algorithm, digest: crc_bytes(whole, length), parts: None }
        }
        None => {
            let mut hasher = Hasher::new(algorithm);
            parts.iter().for_each(|(part, _)| hasher.update(&part.digest));
            Checksum { parts: Some(parts.len() as u32), ..hasher.finish() }
        }
    }
}

pub(crate) fn as_crc(algorithm: Algorithm) -> Option<(CrcAlgorithm, usize)> {
    match algorithm {
        Algorithm::Crc32 => Some((CrcAlgorithm::Crc32IsoHdlc, 4)),
        Algorithm::Crc32c => Some((CrcAlgorithm::Crc32Iscsi, 4)),
        Algorithm::Crc64Nvme => Some((CrcAlgorithm::Crc64Nvme, 8)),
        Algorithm::Sha1 | Algorithm::Sha256 => None,
    }
}

fn crc_bytes(value: u64, length: usize) -> Vec<u8> {
    value.to_be_bytes()[8 - length..].to_vec()
}
