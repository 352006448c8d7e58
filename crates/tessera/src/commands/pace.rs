//! `pause`, `resume` and `rate`, which `tessera gc` and `tessera scrub` share.

use anyhow::Result;
use tessera_admin::routes::collection::NewPace;
use tessera_collector::Pace;

use crate::operator::Operator;
use crate::output::Output;
use crate::units::{bytes, parse_rate};

const EXAMPLES: &str = "\
Examples:
  tessera gc pause
  tessera gc resume
  tessera scrub rate 5MB/s";

#[derive(clap::Subcommand)]
pub(super) enum Verb {
    /// Stop the background work on every worker, until it is resumed
    #[command(after_help = EXAMPLES)]
    Pause,
    /// Let it go on
    #[command(after_help = EXAMPLES)]
    Resume,
    /// Change how fast each worker goes, at once
    #[command(after_help = EXAMPLES)]
    Rate {
        /// The new limit [default: the one in each worker's settings]
        #[arg(value_parser = parse_rate)]
        rate: Option<u64>,
    },
}

pub(super) async fn run(verb: Verb, job: &str, operator: &Operator, output: Output) -> Result<()> {
    let (paused, bytes_per_second) = match verb {
        Verb::Pause | Verb::Rate { rate: Some(0) } => (Some(true), None),
        Verb::Resume => (Some(false), None),
        Verb::Rate { rate } => (None, Some(rate.unwrap_or(0))),
    };
    let new = NewPace { paused, bytes_per_second };
    let pace: Pace = operator.post(&format!("/api/pace/{job}"), &new).await?;
    output.result(&pace, describe(pace));
    Ok(())
}

pub(super) fn describe(pace: Pace) -> String {
    match pace {
        Pace { paused: true, .. } => "Background    paused".to_owned(),
        Pace { bytes_per_second: Some(rate), .. } => {
            format!("Background    at most {}/s on each worker", bytes(rate))
        }
        Pace { .. } => "Background    as each worker is set".to_owned(),
    }
}
