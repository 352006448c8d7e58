//! Cells that answer wrongly, damage what they are sent, or refuse writes. No file is lost to them.

use anyhow::{Context, Result, ensure};
use lab_cluster::{Node, NodeOptions};
use lab_driver::{Protocol, Repository};
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};

use crate::damage::{DAMAGED, damaged_files};
use crate::{PATH, Site, ensure_caught, push_scattered};

const NOT_WHOLE: &str = "a file is no longer whole";

/// Two files in two repositories, which use the two ends of one pack and nothing else of it.
struct Neighbours {
    key: String,
    front: (Repository, Vec<u8>),
    back: (Repository, Vec<u8>),
}

impl Neighbours {
    async fn on(site: &Site, cell: &S3) -> Result<Self> {
        let shared = noise(1, 6 * MIB);
        let (first, pointer) = site.model_with("first", &shared).await?;
        let key = cell.packs().into_keys().next().context("no pack")?;
        let front = [&shared[..2 * MIB], &noise(2, MIB)].concat();
        let back = [&noise(3, MIB), &shared[3 * MIB..]].concat();
        let front = (site.model_with("front", &front).await?.0, front);
        let back = (site.model_with("back", &back).await?.0, back);
        first.purge(&pointer.sha256).await?;
        Ok(Self { key, front, back })
    }

    async fn ensure_whole(&self) -> Result<()> {
        ensure_file(&self.front.0, "main", PATH, &self.front.1).await.context(NOT_WHOLE)?;
        ensure_file(&self.back.0, "main", PATH, &self.back.1).await.context(NOT_WHOLE)
    }
}

/// One file of a pack rots and is uploaded again, while the first whole GETs of the pack go wrong.
async fn heal_under(fault: Fault, mut times: u32, options: NodeOptions) -> Result<()> {
    let cell = S3::start().await?;
    let (mut site, _config) = Site::on_cells_with(&[&cell], options).await?;
    let files = Neighbours::on(&site, &cell).await?;
    cell.rot(&files.key, MIB);
    assert_eq!(damaged_files(&site, &["--read-data"]).await?, ["models/ada/front weights.bin"]);

    let key = files.key.clone();
    cell.misbehave(move |request| {
        let is_struck = request.key == key && !request.is_ranged && times > 0;
        times -= u32::from(is_struck);
        is_struck.then_some(fault)
    });
    files.front.0.push(Protocol::WholeFile, "main", PATH, &files.front.1[..]).await?;
    ensure!(cell.faults() > 0, "nothing tried to heal the pack");
    cell.behave();

    // No check has run, so the trash has had no chance to make up for a mistake.
    site.node.process.restart().await?;
    files.ensure_whole().await?;
    site.collect().await?;
    site.check().await
}

#[tokio::test]
async fn healing_one_file_never_costs_its_neighbour_whatever_the_cell_answers() -> Result<()> {
    for fault in [Fault::NotFound, Fault::Empty, Fault::Short, Fault::Denied] {
        heal_under(fault, u32::MAX, Node::options()).await.context(format!("{fault:?}"))?;
    }
    for fault in [Fault::NotFound, Fault::Short, Fault::FlipBit] {
        heal_under(fault, 1, Node::options()).await.context(format!("{fault:?}, once"))?;
    }
    let planted = Node::options().plant("BUG_UNREAD_IS_LOST");
    ensure_caught(heal_under(Fault::Short, u32::MAX, planted).await, NOT_WHOLE)
}

/// Runbook: TesseraDataDamaged
#[tokio::test]
async fn a_cell_that_finds_nothing_for_a_while_loses_nothing_and_its_damage_ends() -> Result<()> {
    for operator_checks_again in [true, false] {
        let cell = S3::start().await?;
        let (mut site, _config) = Site::on_cells(&[&cell]).await?;
        let files = Neighbours::on(&site, &cell).await?;
        let scattered = site.model("scattered").await?;
        let (_, scattered_bytes) = push_scattered(&scattered, 1).await?;
        let before = cell.packs();

        cell.misbehave(|request| request.is_for_pack(Verb::Get).then_some(Fault::NotFound));
        assert_eq!(damaged_files(&site, &["--read-data"]).await?.len(), 3);
        // An operator who believes the check uploads a file again, and then tries to free space.
        files.front.0.push(Protocol::WholeFile, "main", PATH, &files.front.1[..]).await.ok();
        assert_eq!(site.exit_code(&["gc", "run", "--grace", "0s"]).await?, DAMAGED);
        ensure!(before.keys().all(|key| cell.packs().contains_key(key)), "an object was deleted");

        cell.behave();
        let command: &[_] = if operator_checks_again { &["check"] } else { &["gc", "run"] };
        site.node.operator.run(command).await?;
        assert_eq!(site.node.operator.status().await?["damaged_packs"], 0);
        assert_eq!(site.node.operator.json(&["scrub", "status"]).await?["damage"]["count"], 0);
        site.collect().await?;
        site.node.process.restart().await?;
        files.ensure_whole().await?;
        ensure_file(&scattered, "main", PATH, &scattered_bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn one_bad_answer_is_not_taken_for_damage_by_a_check_or_a_mark() -> Result<()> {
    let cell = S3::start().await?;
    let (site, _config) = Site::on_cells(&[&cell]).await?;
    Neighbours::on(&site, &cell).await?;
    push_scattered(&site.model("scattered").await?, 1).await?;
    for fault in [Fault::NotFound, Fault::Empty, Fault::Short, Fault::FlipBit] {
        for command in [&["check", "--read-data"][..], &["gc", "run", "--grace", "0s"]] {
            let mut struck = std::collections::BTreeSet::new();
            cell.misbehave(move |request| {
                (request.is_for_pack(Verb::Get) && struck.insert(request.key.clone()))
                    .then_some(fault)
            });
            site.node.operator.run(command).await?;
            assert_eq!(site.node.operator.status().await?["damaged_packs"], 0, "{fault:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_upload_that_is_damaged_on_its_way_to_the_cell_is_sent_again() -> Result<()> {
    let cell = S3::start().await?;
    let (site, _config) = Site::on_cells(&[&cell]).await?;
    let mut fault = Some(Fault::FlipBit);
    cell.misbehave(move |request| fault.take_if(|_| request.is_for_pack(Verb::Put)));
    site.model_with("model", &noise(1, MIB)).await?;
    assert_eq!(cell.faults(), 1);
    site.check().await?;
    let puts = cell.requests().into_iter().filter(|(request, _)| request.verb == Verb::Put);
    ensure!(puts.into_iter().all(|(request, _)| request.has_signed_md5), "a PUT had no checksum");
    Ok(())
}

/// A pack is compacted while every PUT goes wrong.
async fn compact_under(fault: Fault, options: NodeOptions) -> Result<()> {
    let cell = S3::start().await?;
    let (mut site, _config) = Site::on_cells_with(&[&cell], options).await?;
    let files = Neighbours::on(&site, &cell).await?;
    cell.misbehave(move |request| request.is_for_pack(Verb::Put).then_some(fault));
    site.exit_code(&["gc", "run", "--grace", "0s"]).await?;
    ensure!(cell.faults() > 0, "nothing was compacted");
    cell.behave();
    site.node.process.restart().await?;
    files.ensure_whole().await?;

    assert_eq!(site.collect().await?["compacted_packs"], 1);
    ensure!(!cell.packs().contains_key(&files.key), "the old object was kept");
    site.check().await
}

#[tokio::test]
async fn a_compaction_that_the_cell_damages_or_drops_replaces_nothing() -> Result<()> {
    for fault in [Fault::FlipBit, Fault::StoreFlipped, Fault::Ignore] {
        compact_under(fault, Node::options()).await.context(format!("{fault:?}"))?;
    }
    let planted = Node::options().plant("BUG_NO_READ_BACK");
    ensure_caught(compact_under(Fault::StoreFlipped, planted).await, NOT_WHOLE)
}

/// Runbook: TesseraCellFailing
#[tokio::test]
async fn a_cell_that_refuses_writes_or_everything_does_not_stop_collection_in_another() -> Result<()>
{
    for refuses_reads in [false, true] {
        let (failing, sound) = (S3::start().await?, S3::start().await?);
        let (mut site, config) = Site::on_cells(&[&failing, &sound]).await?;
        let (garbage, kept) = (site.model("garbage").await?, site.model("kept").await?);
        for seed in 1.. {
            garbage.push(Protocol::WholeFile, "main", PATH, noise(seed, 100_000)).await?;
            if failing.packs().len().min(sound.packs().len()) >= 20 {
                break;
            }
        }
        garbage.delete().await?;
        let left = failing.packs();

        failing.misbehave(move |request| match request.verb {
            Verb::Put | Verb::Delete => Some(Fault::Denied),
            Verb::Get | Verb::List => refuses_reads.then_some(Fault::Denied),
        });
        let bytes = noise(0, MIB);
        kept.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?;
        // While the settings say that the cell is writable, its failure fails the run, at the end.
        assert_ne!(site.exit_code(&["gc", "run", "--grace", "0s"]).await?, Some(0));
        assert_eq!(sound.packs().len(), 1);
        let status = site.node.operator.json(&["gc", "status"]).await?;
        ensure!(status["last_run"]["error"].to_string().contains("cell 0 was skipped"), "{status}");

        if !refuses_reads {
            config.rewrite("write_cells = [1]", &[&failing, &sound])?;
            site.node.process.restart().await?;
            assert_eq!(site.collect().await?["skipped_cells"], serde_json::json!([0]));
            ensure_file(&kept, "main", PATH, &bytes).await?;
        }
        assert_eq!(failing.packs(), left);
        failing.behave();
        assert_eq!(site.collect().await?["trash_bytes"], 0);
        assert_eq!(failing.packs().len(), 0);
        site.node.operator.run(&["check"]).await?;
    }
    Ok(())
}

/// Runbook: TesseraStoreFull
#[tokio::test]
async fn pushes_to_a_full_cell_resume_when_another_is_appended() -> Result<()> {
    let (full, appended) = (S3::start().await?, S3::start().await?);
    let (mut site, config) = Site::on_cells(&[&full]).await?;
    let (old, new) = (noise(1, MIB), noise(2, MIB));
    let (model, _) = site.model_with("model", &old).await?;
    full.misbehave(|request| request.is_for_pack(Verb::Put).then_some(Fault::Full));
    let refused = model.push(Protocol::WholeFile, "main", "new.bin", &new[..]).await;
    ensure!(refused.is_err_and(|error| error.status() == Some(507)));
    ensure_file(&model, "main", PATH, &old).await?;

    // The configuration guide's two steps: first every node can read the cell, and then write to it.
    for settings in ["write_cells = [0]", ""] {
        config.rewrite(settings, &[&full, &appended])?;
        site.node.process.restart().await?;
    }
    model.push(Protocol::WholeFile, "main", "new.bin", &new[..]).await?;
    ensure_file(&model, "main", "new.bin", &new).await?;
    ensure_file(&model, "main", PATH, &old).await
}

#[tokio::test]
async fn what_a_bucket_keeps_as_old_versions_is_not_counted_as_freed() -> Result<()> {
    let cell = S3::start().await?;
    let (site, _config) = Site::on_cells(&[&cell]).await?;
    for is_versioned in [true, false] {
        cell.misbehave(move |_| is_versioned.then_some(Fault::Versioned));
        site.model_with("model", &noise(1, MIB)).await?.0.delete().await?;
        let bytes: usize = cell.packs().values().map(|pack| pack.len()).sum();
        let (freed, kept) = if is_versioned { (0, bytes) } else { (bytes, 0) };
        for report in [site.collect_with(&["--dry-run"]).await?, site.collect().await?] {
            assert_eq!(report["freed_bytes"], freed);
            assert_eq!(report["versioned_bytes"], kept);
        }
        let said = site.node.operator.run(&["gc", "status"]).await?;
        assert_eq!(said.contains("versioning"), is_versioned, "{said}");
    }
    Ok(())
}

#[tokio::test]
async fn a_check_names_the_file_of_an_object_that_fails_while_others_answer() -> Result<()> {
    let cell = S3::start().await?;
    let (site, _config) = Site::on_cells(&[&cell]).await?;
    site.model_with("failing", &noise(1, MIB)).await?;
    let key = cell.packs().into_keys().next().context("no pack")?;
    site.model_with("sound", &noise(2, MIB)).await?;
    cell.misbehave(move |request| (request.key == key).then_some(Fault::Internal));
    assert_eq!(damaged_files(&site, &["--read-data"]).await?, ["models/ada/failing weights.bin"]);
    cell.behave();
    site.check().await
}

#[tokio::test]
async fn a_cell_that_fails_every_pack_for_a_while_is_waited_for_and_not_called_damaged()
-> Result<()> {
    let cell = S3::start().await?;
    let (site, _config) = Site::on_cells(&[&cell]).await?;
    site.model_with("first", &noise(1, MIB)).await?;
    site.model_with("second", &noise(2, MIB)).await?;
    // It outlasts the half minute after which one failing object counts as damaged.
    let began = std::time::Instant::now();
    cell.misbehave(move |request| {
        (request.is_for_pack(Verb::Get) && began.elapsed().as_secs() < 36)
            .then_some(Fault::Internal)
    });
    assert_eq!(site.node.operator.json(&["check", "--read-data"]).await?["damaged_packs"], 0);
    Ok(())
}
