//! Checkpoints as an optimiser writes them: most weights move a little, and hardly a chunk stays the same.
//!
//! Each weight is kept in fp32, takes a step with momentum, and is written rounded to bf16. The sizes of the steps
//! were fitted to a model of 34 million parameters (`journal/delta-codec.md`). Unlike a [`Checkpoint`](crate::Checkpoint),
//! a run is made in order and in memory.

use std::f32::consts::TAU;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const WEIGHT_SPREAD: f32 = 0.025;
const TENSOR_WEIGHTS: usize = 1 << 20;

/// What is trained, and how far apart its checkpoints are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Training {
    /// Pre-training, 100 steps apart.
    PreTraining,
    /// Full fine-tuning, 100 steps apart.
    FineTuning,
    /// Reinforcement learning, 50 steps apart.
    SlowRl,
    /// Reinforcement learning, one step apart.
    Rl,
}

impl Training {
    /// The spread of a step, and its correlation with the one before.
    fn step(self) -> (f32, f32) {
        match self {
            Self::PreTraining => (2.2e-3, 0.11),
            Self::FineTuning => (2.4e-4, 0.65),
            Self::SlowRl => (6.1e-6, 0.19),
            Self::Rl => (1.9e-7, 0.91),
        }
    }
}

/// An endless chain of safetensors files, all of one length.
pub struct TrainingRun {
    training: Training,
    random: SmallRng,
    /// Each weight, and the direction of its last step.
    weights: Vec<(f32, f32)>,
}

impl TrainingRun {
    /// One with so many weights.
    pub fn new(training: Training, weights: usize, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let draw = |_| (WEIGHT_SPREAD * normal(&mut random), normal(&mut random));
        Self { training, weights: (0..weights).map(draw).collect(), random }
    }

    /// Its length, and then JSON that is padded to a multiple of eight bytes.
    fn header(&self) -> Vec<u8> {
        let tensors = self.weights.chunks(TENSOR_WEIGHTS).enumerate().map(|(number, tensor)| {
            let (start, count) = (2 * number * TENSOR_WEIGHTS, tensor.len());
            let offsets = [start, start + 2 * count];
            let entry =
                serde_json::json!({ "dtype": "BF16", "shape": [count], "data_offsets": offsets });
            (format!("layers.{number}.weight"), entry)
        });
        let mut json = serde_json::Value::from_iter(tensors).to_string().into_bytes();
        json.resize(json.len().next_multiple_of(8), b' ');
        [(json.len() as u64).to_le_bytes().to_vec(), json].concat()
    }
}

impl Iterator for TrainingRun {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let (mut file, (spread, correlation)) = (self.header(), self.training.step());
        let novelty = (1.0 - correlation * correlation).sqrt();
        for (weight, direction) in &mut self.weights {
            *direction = correlation * *direction + novelty * normal(&mut self.random);
            *weight += spread * *direction;
            let bits = weight.to_bits();
            let nearest = (bits + 0x7fff + (bits >> 16 & 1)) >> 16;
            file.extend((nearest as u16).to_le_bytes());
        }
        Some(file)
    }
}

fn normal(random: &mut SmallRng) -> f32 {
    (-2.0 * (1.0 - random.random::<f32>()).ln()).sqrt() * (TAU * random.random::<f32>()).cos()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn as_many_weights_stay_the_same_as_in_real_training() {
        for (training, real) in
            [(Training::PreTraining, 0.024), (Training::FineTuning, 0.17), (Training::Rl, 0.993)]
        {
            let files = Vec::from_iter(TrainingRun::new(training, 200_000, 1).take(2));
            let pairs = files[0].chunks(2).zip(files[1].chunks(2));
            let same = pairs.filter(|(old, new)| old == new).count() as f64 / 200_000.0;
            assert!((same - real).abs() < 0.01, "{training:?}: {same}");
        }
    }
}
