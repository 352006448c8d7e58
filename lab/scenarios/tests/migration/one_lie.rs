//! Many like repositories, each with a purged file, are told one lie each, and each at another request.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{ADMIN_TOKEN, Lie};
use lab_driver::{Client, Protocol};
use lab_scenarios::files::noise;
use lab_scenarios::old_purges::purge_as_of_old;
use reqwest::Method;
use serde_json::{Value, json};

use crate::world::{NOTE, Setup, WEIGHTS, World, ensure_file, status, write_note};

const KINDS: [&str; 5] = ["denied", "empty", "stale", "half", "failed"];
const STEPS: usize = 36;
const LISTS: [&str; 3] = ["/commits/", "/tree/", "/lfs-files"];

struct Victim {
    id: String,
    /// Each has the weights of its index, and that as its note.
    commits: [String; 2],
    lies: Vec<Lie>,
}

fn file(seed: u64) -> Vec<u8> {
    noise(seed, 30_000)
}

async fn victim(world: &World, kind: &str, step: usize) -> Result<Victim> {
    let id = format!("ada/{kind}-{step:02}");
    let (model, direct) = (world.model(&id), world.direct(&id));
    direct.create(false).await?;
    let secret = direct.push(Protocol::WholeFile, "main", "secret", file(2)).await?.pointer;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, file(0)).await?;
    let (first, mut old) = (write_note(&direct, "0").await?, Vec::new());
    for route in ["", "/refs", "/revision/main", "/commits/main", "/tree/main", "/lfs-files"] {
        let path = format!("/api/models/{id}{route}");
        old.push((direct.client().get(&path).await?, path));
    }
    model.push(Protocol::WholeFile, "main", WEIGHTS, file(1)).await?;
    let commits = [first, write_note(&model, "1").await?];
    purge_as_of_old(&world.gateway, &model, &secret.sha256).await?;
    Ok(Victim { lies: lies(&id, kind, step, old), id, commits })
}

/// Together they falsify the first answer that they can, after `step` requests about the repository.
fn lies(id: &str, kind: &str, step: usize, old: Vec<(Value, String)>) -> Vec<Lie> {
    let state = Arc::new((id.to_owned(), AtomicUsize::new(0), AtomicBool::new(false)));
    let due = |fits: Box<dyn Fn(&str) -> bool + Send + Sync>| {
        let state = state.clone();
        move |_: &Method, path: &str| {
            let (id, seen, told) = &*state;
            path.contains(id) && seen.load(SeqCst) > step && fits(path) && !told.swap(true, SeqCst)
        }
    };
    let any = || due(Box::new(|_| true));
    let mut lies = match kind {
        "denied" => vec![Lie::refuse(any(), 404, "RepoNotFound")],
        "failed" => vec![Lie::refuse(any(), 500, "")],
        "half" => vec![Lie::halve(any())],
        "empty" => vec![
            Lie::no_refs(id).only(due(Box::new(|path| path.ends_with("/refs")))),
            Lie::edit(due(Box::new(|path| LISTS.iter().any(|it| path.contains(it)))), |list| {
                *list = json!([])
            }),
        ],
        _ => Vec::from_iter(old.into_iter().map(|(answer, route)| {
            Lie::answer("", answer).only(due(Box::new(move |path| path == route)))
        })),
    };
    let count = move |_: &Method, path: &str| {
        state.1.fetch_add(path.contains(&state.0).into(), SeqCst);
        false
    };
    lies.insert(0, Lie::halve(count));
    lies
}

#[tokio::test]
async fn one_false_answer_anywhere_loses_nothing_and_undoes_no_purge() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let plan = KINDS.into_iter().flat_map(|kind| (0..STEPS).map(move |step| (kind, step)));
    let victims = stream::iter(plan).map(|(kind, step)| victim(&world, kind, step));
    let mut victims: Vec<_> = victims.buffered(12).try_collect().await?;
    let lies = victims.iter_mut().flat_map(|victim| victim.lies.drain(..));
    let lying = Vec::from_iter(lies.map(|lie| liar.tell(lie)));
    for victim in &victims {
        world.model(&victim.id).refs().await.ok();
    }
    world.switch_all().await?;
    // The first round may be told a lie.
    if world.turn_off().await.is_err() {
        world.turn_off().await?;
    }
    let told: u64 = lying.iter().map(|lie| lie.times()).sum();
    ensure!(told as usize > victims.len() / 3, "only {told} lies were told");

    for Victim { id, commits, .. } in victims {
        let model = Client::new(&world.gateway.url).token(ADMIN_TOKEN).model(&id);
        for (revision, version) in [(&*commits[0], 0), (&commits[1], 1), ("main", 1)] {
            for (path, bytes) in [(WEIGHTS, file(version)), (NOTE, version.to_string().into())] {
                ensure_file(&model, revision, path, &bytes).await.context(id.clone())?;
            }
        }
        ensure!(status(model.resolve("main", "secret").await) == 404, "it is back in {id}");
    }
    Ok(())
}
