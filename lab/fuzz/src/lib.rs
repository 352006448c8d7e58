//! Every parser of outside bytes, as a function of a byte string that panics on a wrong answer.
//! An input also fails if it costs far more memory than its size.
//!
//! The tests run each for a moment on random changes to its seeds. `cargo xtask fuzz` runs the same
//! functions under libFuzzer and AddressSanitizer, for as long as you like.

mod disk;
mod git;
mod legacy;
mod memory;
mod requests;
mod stored;
mod xet;

pub use crate::requests::memory_of_unread_listings;

/// One family of parsers.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    /// Its name on the command line.
    pub name: &'static str,
    /// Well-formed inputs, from which a search starts.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Parses an input, checks what comes out, and says whether it was accepted.
    pub run: fn(&[u8]) -> bool,
}

/// Every target.
pub const TARGETS: &[Target] = &[
    stored::PACK,
    stored::CODEC,
    stored::FRAMES,
    stored::MANIFEST,
    xet::XORB,
    xet::SHARD,
    requests::REQUESTS,
    requests::SIGNED_URL,
    legacy::ANSWERS,
    git::PACK,
    git::OBJECT,
    git::PUSH,
    git::COMMIT,
    git::FETCH,
    disk::WIRE,
];

/// What any input may cost, which is room for a few chunks and a request's fixed needs.
const FIXED_BYTES: usize = 2 << 20;
/// What each of its bytes may add. LZ4 expands 255 times at most.
const BYTES_PER_BYTE: usize = 256;

impl Target {
    /// Runs one input, and panics if that took too much memory. Says whether it was accepted.
    pub fn check(&self, input: &[u8]) -> bool {
        memory::begin();
        let is_accepted = (self.run)(input);
        let (peak, size) = (memory::peak_bytes(), input.len());
        assert!(peak <= FIXED_BYTES + BYTES_PER_BYTE * size, "{size} bytes took {peak} of memory");
        is_accepted
    }

    /// The target of that name.
    pub fn named(name: &str) -> Self {
        let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
        let found = TARGETS.iter().find(|target| target.name == name);
        *found.unwrap_or_else(|| panic!("choose one of {}", names.join(", ")))
    }
}

/// Small chunks that between them take every codec: numbers of each width, text, and noise.
fn samples() -> Vec<Vec<u8>> {
    let noise = |number: u32| *tessera_chunking::Hash::of_chunk(&number.to_le_bytes()).as_bytes();
    let weights = (0..1_500).map(|number| {
        let sum: f32 = noise(number).iter().map(|byte| f32::from(*byte) - 127.5).sum();
        sum / 20_000.0
    });
    vec![
        weights
            .clone()
            .flat_map(|weight| ((weight.to_bits() >> 16) as u16).to_le_bytes())
            .collect(),
        weights.clone().flat_map(f32::to_le_bytes).collect(),
        weights.map(|weight| (weight * 400.0) as i8 as u8).collect(),
        "{\"loss\": 0.25}\n".repeat(200).into(),
        noise(0).into(),
    ]
}
