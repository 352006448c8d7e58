//! Chains of checkpoints: how each version follows from the one before.

use serde::{Deserialize, Serialize};

use crate::checkpoint::Extent;
use crate::{Checkpoint, Dice, Precision};

/// Files are scaled down but chunks are not, so smaller edits would mostly measure their edges.
const LEAST_EDIT_BYTES: u64 = 1 << 20;
const MAX_EDITS: u64 = 256;
const TENSORS: u64 = 16;
/// Edits fall on whole weights of every precision.
const ALIGNMENT: u64 = 8;

/// Which bytes a version shares with the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Overlap {
    /// The first layers are frozen, and the last are new in every version.
    Frozen,
    /// Edits fall in different places each time, so the chain fragments.
    Scattered,
    /// As scattered, but each edit has another length than what it replaces, so the rest shifts.
    Shifted,
}

impl Overlap {
    /// Every pattern.
    pub const ALL: [Self; 3] = [Self::Frozen, Self::Scattered, Self::Shifted];
}

/// Where a chain leaves the one that it was forked from.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    /// The last version that the two chains have in common.
    pub after_version: u32,
    /// Decides the later versions.
    pub seed: u64,
}

/// All that decides a checkpoint's bytes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// Chains with different seeds share nothing but zeros.
    pub seed: u64,
    /// The bytes of weights in the first version. A header of about 1.5 kB comes on top.
    pub weight_bytes: u64,
    /// The number format.
    pub precision: Precision,
    /// Which bytes successive versions share.
    pub overlap: Overlap,
    /// How many of them, in percent.
    pub shared_percent: u8,
    /// A version's scattered edits are between this long and four times as long.
    pub least_edit_bytes: u64,
    /// How much of the first version is one run of zeros, in percent.
    pub zero_percent: u8,
    /// So many zeros follow the weights of every version.
    #[serde(default)]
    pub padding_bytes: u64,
    /// If set, the first version repeats its first so many bytes of weights to its end.
    #[serde(default)]
    pub period_bytes: Option<u64>,
    /// The place in the chain, from 0.
    pub version: u32,
    /// Set if the chain began as a copy of another.
    pub fork: Option<Fork>,
}

impl Recipe {
    /// The first version of a bf16 chain whose versions share 75%, with scattered edits.
    pub fn new(seed: u64, weight_bytes: u64) -> Self {
        Self {
            seed,
            weight_bytes,
            precision: Precision::Bf16,
            overlap: Overlap::Scattered,
            shared_percent: 75,
            least_edit_bytes: LEAST_EDIT_BYTES,
            zero_percent: 0,
            padding_bytes: 0,
            period_bytes: None,
            version: 0,
            fork: None,
        }
    }

    /// Another version of the same chain.
    pub fn version(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// A file of the same size that a deduplicating store keeps in about `period_bytes`.
    pub fn repeating(self, period_bytes: u64) -> Self {
        Self { period_bytes: Some(period_bytes), ..self }
    }

    /// The same checkpoint, in a chain that goes its own way from here.
    pub fn fork(self, seed: u64) -> Self {
        Self { fork: Some(Fork { after_version: self.version, seed }), ..self }
    }

    /// Lays the checkpoint out. This costs microseconds for each version before it.
    pub fn build(&self) -> Checkpoint {
        let mut dice = self.dice(0);
        let mut body = Body::default();
        let (stream, length) = (Some(dice.roll()), align(self.weight_bytes));
        let period = self.period_bytes.map_or(length, align).max(ALIGNMENT);
        for start in (0..length).step_by(period as usize) {
            body.0.push(Extent { stream, offset: 0, length: period.min(length - start) });
        }
        let zeros = align(body.length() * u64::from(self.zero_percent) / 100);
        body.replace(align(dice.below(body.length() - zeros)), zeros, None, zeros);
        for version in 1..=self.version {
            self.train(&mut body, &mut self.dice(version));
        }
        body.replace(body.length(), 0, None, align(self.padding_bytes));
        Checkpoint::new(self.precision, self.header(body.length()), body.0)
    }

    fn dice(&self, version: u32) -> Dice {
        let fork = self.fork.filter(|fork| version > fork.after_version);
        let seed = fork.map_or(self.seed, |fork| Dice::new(self.seed, !fork.seed).roll());
        Dice::new(seed, version.into())
    }

    fn train(&self, body: &mut Body, dice: &mut Dice) {
        let length = body.length();
        let changed = align(length * u64::from(100 - self.shared_percent.min(100)) / 100);
        if self.overlap == Overlap::Frozen {
            return body.replace(length - changed, changed, Some(dice.roll()), changed);
        }
        // One edit falls in each of several equal zones, so edits never overlap.
        let edits = (changed / dice.log_uniform(self.least_edit_bytes, 4 * self.least_edit_bytes))
            .clamp(1, MAX_EDITS);
        let (zone, edit) = (align(length / edits), align(changed / edits));
        for index in (0..edits).rev() {
            let start = index * zone + align(dice.below(zone - edit));
            let removed = match self.overlap {
                Overlap::Shifted => edit - align(dice.below(edit / 64)),
                _ => edit,
            };
            body.replace(start, removed, Some(dice.roll()), edit);
        }
    }

    /// The header names the training step, so the first chunk differs in every version.
    fn header(&self, body_bytes: u64) -> Vec<u8> {
        let (step, run) = (u64::from(self.version) * 500, self.dice(self.version).roll());
        let format = if self.precision == Precision::Bf16 { "BF16" } else { "F32" };
        let mut json = format!(r#"{{"__metadata__":{{"step":"{step}","run":"{run:x}"}}"#);
        for layer in 0..TENSORS {
            let [start, end] = [layer, layer + 1].map(|layer| align(body_bytes * layer / TENSORS));
            let count = (end - start) / self.precision.width() as u64;
            json += &format!(
                r#","model.layers.{layer}.weight":{{"dtype":"{format}","shape":[{count}],"#
            );
            json += &format!(r#""data_offsets":[{start},{end}]}}"#);
        }
        json.push('}');
        let padded = json.len().next_multiple_of(ALIGNMENT as usize);
        [&(padded as u64).to_le_bytes(), format!("{json:padded$}").as_bytes()].concat()
    }
}

fn align(bytes: u64) -> u64 {
    bytes - bytes % ALIGNMENT
}

/// The weights of a checkpoint, while versions are applied to them.
#[derive(Default)]
struct Body(Vec<Extent>);

impl Body {
    fn length(&self) -> u64 {
        self.0.iter().map(|extent| extent.length).sum()
    }

    /// Puts the first `length` bytes of `stream` in place of the `removed` bytes at `start`.
    fn replace(&mut self, start: u64, removed: u64, stream: Option<u64>, length: u64) {
        let replaced = self.cut(start)..self.cut(start + removed);
        self.0.splice(replaced, (length > 0).then_some(Extent { stream, offset: 0, length }));
    }

    /// Makes an extent begin at `position`, and returns its index.
    fn cut(&mut self, mut position: u64) -> usize {
        for (index, extent) in self.0.iter_mut().enumerate() {
            if position == 0 {
                return index;
            }
            if position < extent.length {
                let (offset, length) = (extent.offset + position, extent.length - position);
                let tail = Extent { offset, length, ..*extent };
                extent.length = position;
                self.0.insert(index + 1, tail);
                return index + 1;
            }
            position -= extent.length;
        }
        self.0.len()
    }
}
