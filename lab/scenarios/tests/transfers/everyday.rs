//! When nothing goes wrong.

use anyhow::Result;
use lab_scenarios::files::{MIB, ensure_same, mixture, next_checkpoint, noise, weights};
use lab_scenarios::{Deployment, Kind, RealClient};
use serde_json::{Value, json};

use crate::Desk;

fn column(rows: &Value, field: &str) -> Value {
    rows.as_array().into_iter().flatten().map(|row| row[field].clone()).collect()
}

async fn a_folder_goes_there_and_back(desk: Desk) -> Result<()> {
    let files = [
        ("config.json", b"{}".to_vec()),
        ("empty", Vec::new()),
        ("weights/a b%#?é.bin", mixture(1, 9 * MIB)),
        ("weights/copy.bin", mixture(1, 9 * MIB)),
        ("weights/small.bin", noise(2, 5_000)),
        ("weights/zeros.bin", vec![0; 40 * MIB]),
    ];
    for (path, bytes) in &files {
        desk.write(&format!("out/{path}"), bytes)?;
    }
    desk.write("out/.git/HEAD", b"not ours")?;
    let pushed = desk.run("push out -m First").await?;
    assert!(pushed.sent < 9 * MIB, "{}", pushed.sent);

    assert_eq!(desk.run("pull --to in").await?.result["commit"], pushed.result["commit"]);
    files.iter().try_for_each(|(path, bytes)| desk.holds(&format!("in/{path}"), bytes))?;
    // The legacy hub starts every repository with a `.gitattributes`.
    let top = column(&desk.run("ls").await?.result, "path").to_string();
    assert_eq!(top.replace(r#"".gitattributes","#, ""), r#"["config.json","empty","weights"]"#);
    assert_eq!(column(&desk.run("ls weights/small.bin").await?.result, "size"), json!([5_000]));

    for again in ["push out", "pull --to in"] {
        let done = desk.run(again).await?;
        assert_eq!(done.result["unchanged_files"], done.result["files"], "{again}");
        assert!(done.sent + done.received < MIB, "{again}");
    }
    desk.write("out/config.json", b"[]")?;
    desk.run("push out").await?;
    assert_eq!(
        column(&desk.run("log -n 2").await?.result, "title"),
        json!(["Push config.json", "First"])
    );
    let first = pushed.result["commit"].as_str().unwrap_or_default();
    desk.run(&format!("pull config.json --to out --revision {first}")).await?;
    desk.holds("out/config.json", b"{}")
}

#[tokio::test]
async fn a_folder_goes_there_and_back_after_the_switch() -> Result<()> {
    a_folder_goes_there_and_back(Desk::new().await?).await
}

#[tokio::test]
async fn a_folder_goes_there_and_back_before_the_switch() -> Result<()> {
    a_folder_goes_there_and_back(Desk::at(Deployment::before_migration().await?).await?).await
}

#[tokio::test]
async fn only_the_changes_of_the_next_checkpoint_move_either_way() -> Result<()> {
    let desk = Desk::new().await?;
    let first = noise(3, 80 * MIB);
    let second = next_checkpoint(&first, 4);
    let changed = 10 * MIB..11 * MIB;

    desk.user.create_repository("model").await?;
    let old_client = RealClient::new(Kind::OLD, &desk.user)?;
    old_client.upload(&desk.repository, &[("step-1/model.bin", &first)]).await?;
    desk.write("model.bin", &second)?;
    assert!(changed.contains(&desk.run("push model.bin step-2/").await?.sent));
    for reader in [Kind::OLD, Kind::NEW] {
        let reader = RealClient::new(reader, &desk.user)?;
        ensure_same(&reader.download(&desk.repository, "step-2/model.bin").await?, &second)?;
    }

    // The first is beside the second, in its place, or somewhere that the user names.
    desk.run("pull step-1 --to beside").await?;
    desk.write("over/step-2/model.bin", &first)?;
    for (folder, more) in [("beside", ""), ("over", ""), ("elsewhere", " --like beside/step-1")] {
        let received = desk.run(&format!("pull step-2 --to {folder}{more}")).await?.received;
        assert!(changed.contains(&received), "{folder}: {received}");
        desk.holds(&format!("{folder}/step-2/model.bin"), &second)?;
    }
    // Or the two come in one pull.
    let received = desk.run("pull --to together").await?.received;
    assert!(changed.contains(&(received - first.len())), "together: {received}");
    desk.holds("together/step-2/model.bin", &second)?;
    desk.holds("beside/step-1/model.bin", &first)
}

#[tokio::test]
async fn each_mistake_has_its_exit_code_and_its_fix() -> Result<()> {
    let mut desk = Desk::new().await?;
    desk.fails("pull", 3, "404").await?;
    desk.fails("push absent", 3, "absent").await?;
    desk.write("a.txt", b"a")?;
    desk.fails("push a.txt ../a.txt", 2, "relative").await?;
    desk.run("push a.txt").await?;
    desk.fails("pull b.txt", 3, "b.txt").await?;
    desk.fails("push a.txt --branch refs/heads/absent", 3, "absent").await?;
    let nowhere = lab_cluster::free_address()?;
    desk.fails(&format!("ls --attempts 2 --url http://{nowhere}"), 8, "--url").await?;
    desk.user.token = "wrong".into();
    desk.fails("log", 4, "401").await
}

#[tokio::test]
async fn a_pull_receives_weights_as_they_are_stored() -> Result<()> {
    let (desk, bytes) = (Desk::new().await?, weights(1, 20 * MIB));
    desk.write("model.bin", &bytes)?;
    desk.run("push model.bin").await?;
    let received = desk.run("pull --to in").await?.received;
    assert!(received < bytes.len() * 7 / 10, "{received}");
    desk.holds("in/model.bin", &bytes)
}

#[tokio::test]
async fn a_finished_push_keeps_nothing_that_it_was_offered_from_being_collected() -> Result<()> {
    let first = noise(1, 4 * MIB);
    let desk = Desk::new().await?;
    for (name, bytes) in [("a.bin", &first[..]), ("b.bin", &first[..2 * MIB])] {
        desk.write(name, bytes)?;
        desk.run(&format!("push {name}")).await?;
    }
    let sha256 = tessera_chunking::Sha256::of(&first).to_string();
    desk.user.model(&desk.repository).purge(&sha256).await?;
    let operator = &desk.deployment.operator;
    operator.run(&["gc", "run", "--grace", "0s"]).await?;
    let stored = operator.status().await?["stored_bytes"].as_u64();
    assert!(stored.is_some_and(|bytes| bytes < 3 * MIB as u64), "{stored:?}");
    Ok(())
}

#[tokio::test]
async fn a_large_file_is_hashed_while_it_is_pushed() -> Result<()> {
    let (desk, file) = (Desk::new().await?, noise(1, 200 * MIB));
    desk.write("out/model.bin", &file)?;
    let shard = desk.deployment.node().expect("it is embedded").gates.close("after-pin")?;
    let hashed = async || desk.deployment.operator.counter("tessera_store_read_bytes_total").await;
    let before_the_shard = async {
        shard.reached().await?;
        let bytes = hashed().await;
        drop(shard);
        bytes
    };
    // With two streams, packs arrive one at a time.
    let (_, ahead) = tokio::try_join!(desk.run("push out --streams 2"), before_the_shard)?;
    assert!(ahead > 0, "nothing was hashed ahead");
    assert_eq!(hashed().await?, file.len() as u64, "each byte is hashed once");
    desk.run("pull --to in").await?;
    desk.holds("in/model.bin", &file)
}

#[tokio::test]
async fn many_small_files_go_in_batches_that_may_use_each_others_packs() -> Result<()> {
    const FILES: u64 = 1100;
    let desk = Desk::new().await?;
    // Neighbours are alike, and are dealt to different packers.
    let (path, bytes) = (|number| format!("{number:04}.bin"), |number| noise(number / 2, 3000));
    (0..FILES).try_for_each(|it| desk.write(&format!("out/{}", path(it)), &bytes(it)))?;
    desk.run("push out").await?;
    let metrics = desk.deployment.operator.metrics().await?;
    let is_of_packs =
        |line: &&str| line.starts_with("tessera_http_requests_total") && line.contains("/xorbs/");
    let counts = metrics.lines().filter(is_of_packs).filter_map(|line| line.rsplit(' ').next());
    let packs = counts.map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    assert!((1..=8).contains(&packs), "{packs}");
    desk.run("pull --to in").await?;
    (0..FILES).try_for_each(|it| desk.holds(&format!("in/{}", path(it)), &bytes(it)))
}
