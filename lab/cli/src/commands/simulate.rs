//! `tessera-lab simulate`.

use std::num::NonZero;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use lab_simulation::{BUGS, Schedule, Story, search};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Tell only this story [default: each in turn, or the one that exposes the planted bug]
    #[arg(long, value_parser = story)]
    story: Option<Story>,
    /// How many schedules of each story to run
    #[arg(long, default_value_t = 10_000)]
    schedules: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Run the one schedule with this seed, and print every call
    #[arg(long, value_name = "SEED", requires = "story")]
    replay: Option<u64>,
    /// Plant a bug of models/, such as BUG_NO_RESCUE. It needs a debug build
    #[arg(long, value_name = "BUG", value_parser = bug)]
    plant: Option<(&'static str, Story)>,
    /// How many threads to use [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (planted, exposing) = args.plant.unzip();
    ensure!(planted.is_none() || cfg!(debug_assertions), "a release build has no bugs to plant");
    if let (Some(story), Some(seed)) = (args.story, args.replay) {
        let outcome = Schedule { story, seed, planted }.replay();
        println!("{}", outcome.lines.join("\n"));
        return outcome.violation.map_or(Ok(()), |violation| bail!("{violation}"));
    }
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let chosen = args.story.or(exposing);
    for &story in Story::ALL.iter().filter(|story| chosen.is_none_or(|chosen| chosen == **story)) {
        let began = Instant::now();
        let findings = search(story, planted, args.seed..args.seed + args.schedules, threads);
        println!("{}: {} schedules in {:.1?}", story.name(), findings.schedules, began.elapsed());
        for (what, times) in findings.counts {
            println!("{times:>14}  {what}");
        }
        if let Some((schedule, violation)) = findings.failure {
            bail!("{violation}\nreplay it with: {schedule}");
        }
    }
    Ok(())
}

fn story(name: &str) -> Result<Story, String> {
    let names: Vec<_> = Story::ALL.iter().map(|story| story.name()).collect();
    let found = Story::ALL.iter().find(|story| story.name() == name);
    found.copied().ok_or_else(|| format!("choose one of {}", names.join(", ")))
}

fn bug(name: &str) -> Result<(&'static str, Story), String> {
    let names: Vec<_> = BUGS.iter().map(|(bug, _)| *bug).collect();
    let found = BUGS.iter().find(|(bug, _)| *bug == name);
    found.copied().ok_or_else(|| format!("choose one of {}", names.join(", ")))
}
