//! Shows a transfer on standard error: two bars on a terminal, and a line now and then elsewhere.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use indicatif::{MultiProgress, ProgressBar, ProgressDrawTarget, ProgressStyle};
use serde_json::json;
use tessera_client::{Progress, Retry, Summary};

use crate::output::Output;
use crate::units::{self, bytes};

const FRAME_INTERVAL: Duration = Duration::from_millis(100);
const LINE_INTERVAL: Duration = Duration::from_secs(5);
const BAR: &str = "{prefix:>9} {bar:28} {decimal_bytes:>10} {decimal_bytes_per_sec:>12}  {msg}";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Push,
    Pull,
}

impl Direction {
    fn moved(self) -> &'static str {
        if self == Self::Push { "sent" } else { "fetched" }
    }
}

#[derive(Clone)]
pub(crate) struct Meter {
    output: Output,
    bars: MultiProgress,
    start: Instant,
}

impl Meter {
    pub(crate) fn new(output: Output) -> Self {
        let bars = MultiProgress::new();
        if output.json || output.quiet || !std::io::stderr().is_terminal() {
            bars.set_draw_target(ProgressDrawTarget::hidden());
        }
        Self { output, bars, start: Instant::now() }
    }

    pub(crate) fn announce(&self, Retry { doing, error, pause }: &Retry) {
        let event = json!({ "type": "retry", "doing": doing, "error": error.to_string() });
        self.report(event, format!("While {doing}, {error}. Trying again in {pause:.1?}."));
    }

    /// Shows `progress` until `transfer` ends.
    pub(crate) async fn watch<T>(
        &self,
        direction: Direction,
        progress: &Progress,
        transfer: impl Future<Output = T>,
    ) -> T {
        let outcome = tokio::select! {
            outcome = transfer => outcome,
            () = self.draw(direction, progress), if !self.bars.is_hidden() => unreachable!(),
            () = self.write_lines(direction, progress), if self.bars.is_hidden() => unreachable!(),
        };
        let _ = self.bars.clear();
        outcome
    }

    /// Prints what a transfer did, and what it did not have to do.
    pub(crate) fn conclude(&self, direction: Direction, summary: &Summary) {
        let Summary {
            commit,
            files,
            unchanged_files,
            total_bytes,
            moved_bytes,
            ignored,
            deleted,
            new_branch,
            shadowing,
        } = summary;
        let (size, commit) = (bytes(*total_bytes), commit.get(..8).unwrap_or(commit));
        let count = format!("{files} file{}", if *files == 1 { "" } else { "s" });
        let saved = total_bytes.saturating_sub(*moved_bytes);
        let percent = 100 * u128::from(saved) / u128::from(*total_bytes).max(1);
        let saving = format!(
            "{} {}, saving {} ({percent}%)",
            direction.moved(),
            bytes(*moved_bytes),
            bytes(saved)
        );
        let seconds = self.start.elapsed().as_secs_f64();
        let mut text = match direction {
            _ if unchanged_files == files && deleted.is_empty() => {
                format!("Up to date with commit {commit}: {count}, {size}.")
            }
            Direction::Push => {
                format!("Pushed {count} ({size}) as commit {commit} in {seconds:.1} s: {saving}.")
            }
            Direction::Pull => format!(
                "Pulled and verified {count} ({size}) of commit {commit} in {seconds:.1} s: {saving}."
            ),
        };
        let sample = |paths: &[String]| (paths.len(), paths[..paths.len().min(5)].join(", "));
        if let Some(branch) = new_branch {
            text += &format!("\nMade the branch {branch}.");
        }
        if !deleted.is_empty() {
            let (count, first) = sample(deleted);
            text += &format!("\nDeleted {count} ({first}).");
        }
        if !ignored.is_empty() {
            let (count, first) = sample(ignored);
            text += &format!("\nLeft out {count} as ignored ({first}); --no-ignore pushes them.");
        }
        if !shadowing.is_empty() {
            let (_, first) = sample(shadowing);
            text += &format!(
                "\nWarning: the branch still has {first}, which from_pretrained loads in place of these shards. \
                 Push again with --delete to remove it."
            );
        }
        self.output.result(summary, text);
    }

    async fn draw(&self, direction: Direction, progress: &Progress) {
        let style =
            ProgressStyle::with_template(BAR).expect("the template is valid").progress_chars("━╸ ");
        let [processed, moved] = ["processed", direction.moved()].map(|label| {
            self.bars.add(ProgressBar::new(1).with_style(style.clone()).with_prefix(label))
        });
        loop {
            tokio::time::sleep(FRAME_INTERVAL).await;
            for (bar, position) in
                [(&processed, progress.processed_bytes()), (&moved, progress.moved_bytes())]
            {
                bar.set_length(progress.total_bytes().max(1));
                bar.set_position(position);
            }
            processed.set_message(self.outlook(progress));
        }
    }

    async fn write_lines(&self, direction: Direction, progress: &Progress) {
        loop {
            tokio::time::sleep(LINE_INTERVAL).await;
            let (total, processed, moved) =
                (progress.total_bytes(), progress.processed_bytes(), progress.moved_bytes());
            let event = json!({ "type": "progress", "total_bytes": total, "processed_bytes": processed, "moved_bytes": moved });
            let line = format!(
                "{} {}, processed {} {}",
                bytes(moved),
                direction.moved(),
                bytes(processed),
                self.outlook(progress)
            );
            self.report(event, line);
        }
    }

    fn outlook(&self, progress: &Progress) -> String {
        let (total, processed) = (progress.total_bytes(), progress.processed_bytes());
        let rest = match total.saturating_sub(processed) {
            // The few bytes that keep a download waiting say nothing of its speed.
            _ if processed <= total / 10_000 => "starting".to_owned(),
            0 => "finishing".to_owned(),
            left => format!(
                "{} left",
                units::duration(self.start.elapsed().mul_f64(left as f64 / processed as f64))
            ),
        };
        format!("of {}, {rest}", bytes(total))
    }

    fn report(&self, event: serde_json::Value, line: String) {
        if self.output.json && !self.output.quiet {
            eprintln!("{event}");
        }
        self.bars.suspend(|| self.output.note(line));
    }
}
