//! Choices, all drawn from the seed.

use std::time::Duration;

use tessera_runtime::random;

/// True with the given probability.
pub(crate) fn chance(probability: f64) -> bool {
    random::<f64>() < probability
}

/// A number from zero up to, but not including, `bound`.
pub(crate) fn below(bound: usize) -> usize {
    (random::<u64>() % bound as u64) as usize
}

/// One of `choices`, which is not empty.
pub(crate) fn one_of<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len())].clone()
}

/// A span of up to `longest`, with every order of magnitude above a millisecond equally likely.
pub(crate) fn span_up_to(longest: Duration) -> Duration {
    Duration::from_millis((longest.as_millis() as f64).powf(random()) as u64)
}
