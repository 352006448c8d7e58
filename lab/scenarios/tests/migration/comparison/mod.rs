//! The switch changes no answer.
//!
//! Each scenario fills a git-backed hub with random histories, and asks the same questions three
//! times: of the hub itself, of a gateway before the switch, and of that gateway after the switch,
//! when the hub is off. The hub's own answers are the truth.

mod answers;
mod history;
mod questions;

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use lab_cluster::{LEGACY_TOKEN, Node};
use lab_data::Dice;
use lab_driver::Client;
use lab_legacy_hub::{GitBackedHub, Quirks};
use serde_json::Value;

use self::history::History;
use self::questions::Question;
use crate::world::ADA;

const REPOSITORIES: u64 = 4;
const QUESTIONS_AT_ONCE: usize = 8;
const EXAMPLES_OF_EACH_KIND: usize = 3;

#[tokio::test]
async fn the_switch_changes_no_answer_of_a_plain_git_hub() -> Result<()> {
    compare(1, Quirks::default(), Import::AtOnce).await
}

#[tokio::test]
async fn the_switch_changes_no_answer_of_the_real_hub() -> Result<()> {
    compare(2, Quirks::real_hub(), Import::AtOnce).await
}

#[tokio::test]
async fn the_switch_changes_no_answer_of_a_hub_that_prefers_tags_and_has_only_the_api() -> Result<()>
{
    compare(
        3,
        Quirks { prefer_tags: true, no_git_transport: true, ..Quirks::real_hub() },
        Import::AtOnce,
    )
    .await
}

#[tokio::test]
async fn the_switch_changes_no_answer_if_history_grew_after_the_first_import() -> Result<()> {
    compare(4, Quirks::real_hub(), Import::InTwoSteps).await
}

#[derive(PartialEq)]
enum Import {
    AtOnce,
    /// Later commits merge lines of history that were imported already.
    InTwoSteps,
}

/// `TESSERA_SEED` chooses other histories than those that CI tries.
async fn compare(seed: u64, quirks: Quirks, import: Import) -> Result<()> {
    let seed = std::env::var("TESSERA_SEED").map_or(Ok(seed), |text| text.parse())?;
    let mut hub = GitBackedHub::start(LEGACY_TOKEN, quirks)?;
    let mut dice = Dice::new(seed, 0);
    let histories = (0..REPOSITORIES).map(|number| History::build(&hub, number, &mut dice));
    let histories = histories.collect::<Result<Vec<_>>>()?;
    let node = Node::options().legacy(&hub.url).start().await?;
    // These refs stay readable, but the operator must accept that they stop changing.
    for reason in ["pull-requests", "convert-refs"] {
        node.operator.run(&["migrate", "waive", "*", reason]).await?;
    }
    if import == Import::InTwoSteps {
        node.operator.run(&["migrate", "start", "--no-switch"]).await?;
        node.operator.run(&["migrate", "wait", "--timeout=2m"]).await?;
        histories.iter().try_for_each(|history| history.grow(&mut dice))?;
    }

    let mut questions = Vec::new();
    for history in &histories {
        questions.extend(questions::about(history, &quirks, &mut dice)?);
    }
    let truth = ask_all(&hub.url, &questions).await;
    if let Some(failed) = truth.iter().find(|answer| answer.get("failure").is_some()) {
        anyhow::bail!("the hub itself did not answer: {failed}");
    }

    let before = ask_all(&node.url, &questions).await;
    let mut report = differences("before the switch", &questions, &truth, &before);
    for step in [&["start"][..], &["wait", "--timeout=2m"], &["verify"]] {
        if let Err(error) = node.operator.run(&[&["migrate"], step].concat()).await {
            writeln!(report, "{error:#}")?;
        }
    }
    // While a repository has not switched, its answers would only wait for the hub.
    let counts = &node.operator.status().await?["repositories"];
    ensure!(counts["switched"] == REPOSITORIES, "seed {seed}: {counts}\n{report}");
    hub.turn_off();
    let after = ask_all(&node.url, &questions).await;
    report += &differences("after the switch", &questions, &truth, &after);
    ensure!(report.is_empty(), "seed {seed}, {} questions:\n{report}", questions.len());
    println!("seed {seed}: {} questions got the same answers", questions.len());
    Ok(())
}

async fn ask_all(url: &str, questions: &[Question]) -> Vec<Value> {
    let client = Client::new(url).token(ADA);
    let answers = stream::iter(questions).map(|question| answers::ask(&client, question));
    answers.buffered(QUESTIONS_AT_ONCE).collect().await
}

/// Describes the answers that are not the hub's, a few for each route and field.
fn differences(stage: &str, questions: &[Question], truth: &[Value], got: &[Value]) -> String {
    let mut kinds = BTreeMap::<String, Vec<String>>::new();
    for ((question, truth), got) in questions.iter().zip(truth).zip(got) {
        if let Some((place, detail)) = first_difference(truth, got) {
            let kind = format!("{}{place}", question.route.name());
            kinds.entry(kind).or_default().push(format!("    {question}\n      {detail}\n"));
        }
    }
    let describe = |(kind, examples): (&String, &Vec<String>)| {
        let shown = examples.iter().step_by(examples.len().div_ceil(EXAMPLES_OF_EACH_KIND));
        let shown = String::from_iter(shown.map(String::as_str));
        format!("{stage}, {} answers differ in {kind}:\n{shown}", examples.len())
    };
    kinds.iter().map(describe).collect()
}

/// The field in which two answers first differ, and what each has there.
fn first_difference(truth: &Value, got: &Value) -> Option<(String, String)> {
    match (truth, got) {
        _ if truth == got => None,
        (Value::Object(truth), Value::Object(got)) if truth.keys().eq(got.keys()) => {
            truth.iter().find_map(|(key, truth)| {
                let (place, detail) = first_difference(truth, &got[key])?;
                Some((format!(".{key}{place}"), detail))
            })
        }
        (Value::Array(truth), Value::Array(got)) if truth.len() == got.len() => {
            truth.iter().zip(got).find_map(|(truth, got)| first_difference(truth, got))
        }
        (Value::Array(truth), Value::Array(got)) => {
            let only = |these: &[Value], those: &[Value]| {
                Value::from_iter(these.iter().filter(|item| !those.contains(item)).cloned())
            };
            let (lost, added) = (only(truth, got).to_string(), only(got, truth).to_string());
            Some((".length".into(), format!("lost {lost:.300}, added {added:.300}")))
        }
        _ => {
            let (truth, got) = (truth.to_string(), got.to_string());
            Some((String::new(), format!("the hub said {truth:.300}, and Tessera {got:.300}")))
        }
    }
}
