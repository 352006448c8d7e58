//! The main job, the other benchmarks and the demonstration.
//!
//! All of them run real processes and speak to them only as clients and operators do, so they can
//! measure any build of Tessera. `journal/main-job.md` says what the figures mean.

mod build;
mod metrics;
mod nginx;
mod processes;
mod site;

pub mod demo;
pub mod main_job;
pub mod measure;

/// The value that this share of `values` does not exceed, or 0 if there are none.
fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
}

/// Prints a result as JSON, or else as text.
fn print(result: &(impl serde::Serialize + std::fmt::Display), json: bool) -> anyhow::Result<()> {
    let text = if json { serde_json::to_string(result)? } else { result.to_string() };
    println!("{}", text.trim_end());
    Ok(())
}
