//! What the operator's machine prints and keeps: each run's report, and each load beside nginx.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::Result;

use super::run::{Kind, Run};
use crate::main_job::report::{Headline, Report};

/// In points of the share of pulls that were on time.
const MOST_BEHIND_NGINX: f64 = 1.0;

pub(super) struct Summary {
    folder: Option<PathBuf>,
    results: Vec<(Run, Headline)>,
}

impl Summary {
    pub(super) fn new(folder: Option<PathBuf>) -> Self {
        Self { folder, results: Vec::new() }
    }

    pub(super) fn add(&mut self, number: usize, run: &Run, report: &Report) -> Result<()> {
        let headline = report.headline();
        let text = format!(
            "run {number}, {}\n{report}result {number}, {}: {headline}\n",
            run.text, run.text
        );
        println!("{text}");
        self.results.push((run.clone(), headline));
        self.keep(&format!("{number}.txt"), &text)?;
        self.keep(&format!("{number}.json"), &serde_json::to_string(report)?)?;
        self.keep("summary.txt", &self.text())
    }

    pub(super) fn keep(&self, name: &str, text: &str) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        std::fs::create_dir_all(folder)?;
        Ok(std::fs::write(folder.join(name), text)?)
    }

    pub(super) fn count(&self) -> usize {
        self.results.len()
    }

    pub(super) fn wrong_answers(&self) -> usize {
        self.results.iter().map(|(_, headline)| headline.wrong_answers).sum()
    }

    /// A line for each kind of run, with every repetition of it.
    pub(super) fn text(&self) -> String {
        let (mut text, mut shown) =
            ("% of pulls on time, by the worse protocol\n".to_owned(), vec![]);
        let percents = |wanted: &dyn Fn(&Run) -> bool| -> Vec<f64> {
            let results = self.results.iter().filter(|(run, _)| wanted(run));
            results.map(|(_, headline)| headline.percent_on_time).collect()
        };
        for (run, _) in self.results.iter().filter(|(run, _)| run.kind != Kind::Nginx) {
            if shown.contains(&&run.text) {
                continue;
            }
            shown.push(&run.text);
            let alike = || self.results.iter().filter(|(it, _)| it.text == run.text);
            let passed = alike().filter(|(_, headline)| headline.is_on_time).count();
            let ours = percents(&|it| it.text == run.text);
            let nginx = percents(&|it| it.kind == Kind::Nginx && it.gbps == run.gbps);
            write!(text, "  {}: {ours:.1?}, on time in {passed} of {}", run.text, ours.len()).ok();
            if !nginx.is_empty() {
                let pairs = || ours.iter().zip(&nginx);
                let close = pairs().filter(|(ours, nginx)| *nginx - *ours <= MOST_BEHIND_NGINX);
                let (close, all) = (close.count(), pairs().count());
                write!(text, "; nginx {nginx:.1?}, within a point in {close} of {all}").ok();
            }
            text.push('\n');
        }
        text
    }
}
