//! The takeover of a real MinIO's bucket. Most scenarios are functions of `taking_over.py`.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_cluster::{DiskServers, Minio, Node};
use tessera_catalog::{Catalog, RepositoryName};
use tessera_metadata::{Metadata, Record, SqliteEngine};
use tessera_objects::Objects;
use tessera_store::Store;

use crate::Site;
use crate::clients::{CLIENTS, read, write};

/// A MinIO with the bucket `weights`, and a site that stands in front of it.
async fn in_front_of_minio(depth: u8) -> Result<(Minio, Site)> {
    let minio = Minio::start(&["weights"]).await?;
    let site = Site::in_front_of(&minio, &format!("weights:{depth}"), Node::options()).await?;
    Ok((minio, site))
}

/// Each client writes under a prefix that begins with `when`, and then each reads all of `written`.
async fn write_and_read(site: &Site, when: &str, written: &mut Vec<(String, &str)>) -> Result<()> {
    let new = CLIENTS.map(|writer| (format!("{when}-{writer}"), writer));
    futures::future::try_join_all(new.iter().map(|(prefix, it)| write(site, (prefix, it)))).await?;
    written.extend(new);
    // Every pair of clients meets in every phase, and every folder is read in every later phase.
    for (number, (prefix, writer)) in written.iter().enumerate() {
        let is_new = prefix.starts_with(when) || prefix.starts_with("old");
        let readers = if is_new { &CLIENTS[..] } else { &CLIENTS[number / 2 % 5..][..1] };
        futures::future::try_join_all(readers.iter().map(|it| read(site, it, (prefix, writer))))
            .await?;
    }
    Ok(())
}

#[tokio::test]
async fn five_clients_read_what_the_others_wrote_before_during_and_after() -> Result<()> {
    let (mut minio, mut site) = in_front_of_minio(0).await?;
    let ours = std::mem::replace(&mut site.endpoint, minio.url.clone());
    // With one attempt, botocore fails on MinIO itself, in the request that follows an empty PUT.
    let mut written =
        Vec::from(["rclone", "s5cmd"].map(|writer| (format!("old-{writer}"), writer)));
    futures::future::try_join_all(written.iter().map(|(prefix, it)| write(&site, (prefix, it))))
        .await?;
    site.endpoint = ours;
    write_and_read(&site, "before", &mut written).await?;

    let (frozen, operator) = (site.node.gates.close("bucket-frozen")?, &site.node.operator);
    operator.run(&["migrate", "start"]).await?;
    frozen.reached().await?;
    write_and_read(&site, "during", &mut written).await?;
    frozen.open();

    operator.migrate().await?;
    minio.process.kill();
    write_and_read(&site, "after", &mut written).await?;
    operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_switched_bucket_with_versions_needs_its_old_server_only_under_markers() -> Result<()> {
    for depth in [0, 1] {
        let (mut minio, site) = in_front_of_minio(depth).await?;
        site.call("missed_keys", "switch_with_a_delete_marker").await?;
        minio.process.kill();
        site.call("missed_keys", "read_the_folders_without_a_marker").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_bucket_is_taken_over_onto_own_disks() -> Result<()> {
    let (mut minio, disks) = (Minio::start(&["weights"]).await?, DiskServers::start(3).await?);
    let mut site = Site::in_front_of(&minio, "weights:0", disks.node()).await?;
    let (old, new) = (("old", "rclone"), ("new", "s5cmd"));
    let ours = std::mem::replace(&mut site.endpoint, minio.url.clone());
    write(&site, old).await?;
    site.endpoint = ours;
    write(&site, new).await?;
    site.node.operator.migrate().await?;
    minio.process.kill();
    read(&site, "s5cmd", old).await?;
    read(&site, "rclone", new).await?;
    ensure!(disks.pack_files()? >= 6);
    site.node.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_node_needs_the_buckets_settings_until_it_is_verified() -> Result<()> {
    let (mut minio, site) = in_front_of_minio(1).await?;
    site.call("taking_over", "write_to_both_sides").await?;
    let beside = || Node::options().beside(&site.node);
    let other = Minio::start(&["weights"]).await?;
    for (server, bucket, words) in
        [(&minio, "weights:2", "its depth is 1"), (&minio, "absent", "NoSuchBucket")]
    {
        let refusal = Site::in_front_of(server, bucket, beside()).await.err();
        ensure!(refusal.is_some_and(|it| format!("{it:#}").contains(words)), "{bucket}");
    }
    // A second address shows the same keys, and another server does not.
    let alias = minio.url.replace("127.0.0.1", "localhost");
    beside().legacy_s3(&alias, "weights:1").start().await?;
    let refusal = Site::in_front_of(&other, "weights:1", beside()).await.err();
    ensure!(refusal.is_some_and(|it| format!("{it:#}").contains("nothing shows")));

    let without =
        async || anyhow::Ok(Site { key: site.key.clone(), ..Site::with(beside()).await? });
    without().await?.call("taking_over", "find_nothing_served").await?;
    site.node.operator.migrate().await?;
    minio.process.kill();
    without().await?.call("taking_over", "find_both_sides_served").await
}

#[tokio::test]
async fn a_legacy_key_that_has_been_replaced_ends() -> Result<()> {
    let (mut minio, mut site) = in_front_of_minio(0).await?;
    site.call("steps", "write_three_keys").await?;
    let key = ["second-key", "second-secret"];
    minio.process.kill();
    let launch = Minio::launch(minio.address, site.home.path(), site.home.path().join("log"))?;
    let launch = launch.env("MINIO_ROOT_USER", key[0]).env("MINIO_ROOT_PASSWORD", key[1]);
    let _minio = launch.arg(minio.data()).start().await?;
    let options = Node::options().beside(&site.node).legacy_s3(&minio.url, "weights:0");
    let options = options.env("TESSERA_LEGACY_ACCESS_KEY_ID", key[0]);
    let second = Site::with(options.env("TESSERA_LEGACY_SECRET_ACCESS_KEY", key[1])).await?;
    site.endpoint = second.endpoint.clone();
    let is_refused = async || {
        let refusal = site.call("site_under_test", "keys").await.err();
        Ok(refusal.is_some_and(|it| it.to_string().contains("InvalidAccessKeyId")))
    };
    lab_scenarios::eventually("the first key is refused", is_refused).await?;
    Site { key: key.map(String::from), ..second }.call("site_under_test", "keys").await
}

#[tokio::test]
async fn a_legacy_key_is_replaced_beside_another_bucket_and_hands_its_limit_on() -> Result<()> {
    let mut minio = Minio::start(&["weights", "other"]).await?;
    let mut site = Site::in_front_of(&minio, "weights:0", Node::options()).await?;
    site.call("steps", "write_three_keys").await?;
    let listed = site.node.operator.json(&["key", "list"]).await?;
    let first = listed.as_array().into_iter().flatten().find(|it| it["user"] == "legacy");
    let first = first.and_then(|it| it["access_key_id"].as_str()).context("no key")?;
    site.node.operator.run(&["key", "limit", first, "--read-only"]).await?;
    let is_noted = async || {
        let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
        let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
        Ok(futures::StreamExt::count(metadata.scan_table::<KeysBuckets>()).await > 0)
    };
    lab_scenarios::eventually("its bucket is on record", is_noted).await?;

    let key = ["second-key", "second-secret"];
    minio.process.kill();
    let launch = Minio::launch(minio.address, site.home.path(), site.home.path().join("log"))?;
    let launch = launch.env("MINIO_ROOT_USER", key[0]).env("MINIO_ROOT_PASSWORD", key[1]);
    let _minio = launch.arg(minio.data()).start().await?;
    let in_front_of = |bucket, roles| {
        let options =
            Node::options().beside(&site.node).legacy_s3(&minio.url, bucket).args(&[roles]);
        options
            .env("TESSERA_LEGACY_ACCESS_KEY_ID", key[0])
            .env("TESSERA_LEGACY_SECRET_ACCESS_KEY", key[1])
    };
    let both = in_front_of("weights:0", "--roles=gateway").args(&["--legacy-bucket=other:0"]);
    let _with_another_bucket = both.start().await?;
    let second = Site::with(in_front_of("weights:0", "--roles=gateway,worker")).await?;
    site.endpoint = second.endpoint.clone();
    let is_refused = async || {
        let refusal = site.call("site_under_test", "keys").await.err();
        Ok(refusal.is_some_and(|it| it.to_string().contains("InvalidAccessKeyId")))
    };
    lab_scenarios::eventually("the first key is refused", is_refused).await?;
    let second = Site { key: key.map(String::from), ..second };
    let refusal =
        second.call("steps", "write_three_keys").await.err().context("the new key writes")?;
    ensure!(refusal.to_string().contains("AccessDenied"), "{refusal}");
    Ok(())
}

#[derive(serde::Serialize, serde::Deserialize)]
struct KeysBuckets(Vec<String>);

impl Record for KeysBuckets {
    const TABLE: &'static str = "s3-legacy-key-buckets";
}

#[tokio::test]
async fn a_change_of_the_legacy_key_can_be_rolled_back() -> Result<()> {
    let (mut minio, mut site) = in_front_of_minio(0).await?;
    site.call("steps", "write_three_keys").await?;
    minio.process.kill();
    let keys =
        [(["second-key", "second-secret"].map(String::from), false), (site.key.clone(), true)];
    let mut nodes = Vec::new();
    for ([id, secret], is_first) in keys {
        let log = site.home.path().join(format!("log-{is_first}"));
        let launch = Minio::launch(minio.address, site.home.path(), log)?;
        let launch = launch.env("MINIO_ROOT_USER", &id).env("MINIO_ROOT_PASSWORD", &secret);
        let mut server = launch.arg(minio.data()).start().await?;
        let options = Node::options().beside(&site.node).legacy_s3(&minio.url, "weights:0");
        let options = options.env("TESSERA_LEGACY_ACCESS_KEY_ID", &id);
        let next = Site::with(options.env("TESSERA_LEGACY_SECRET_ACCESS_KEY", &secret)).await?;
        site.endpoint = next.endpoint.clone();
        let is_settled = async || {
            Ok(match site.call("site_under_test", "keys").await {
                Ok(()) => is_first,
                Err(error) => !is_first && error.to_string().contains("InvalidAccessKeyId"),
            })
        };
        lab_scenarios::eventually("the first key follows the server", is_settled).await?;
        server.kill();
        nodes.push(next);
    }
    Ok(())
}

/// What release 0.4 stores of a legacy bucket.
#[derive(serde::Serialize, serde::Deserialize)]
struct Attached(Vec<String>, Vec<(String, String)>, bool, bool);

impl Record for Attached {
    const TABLE: &'static str = "s3-attached";
}

#[tokio::test]
async fn an_earlier_releases_verdict_is_withdrawn_while_the_server_is_on() -> Result<()> {
    let (minio, site) = in_front_of_minio(1).await?;
    site.call("taking_over", "write_to_both_sides").await?;
    site.node.operator.migrate().await?;
    let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
    let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
    let key = tessera_metadata::Key::<Attached>::new(tessera_migration::HOME).with("weights");
    let read = async || anyhow::Ok(metadata.get(&key).await?.context("no record")?.value);
    let released = read().await?;
    ensure!(released.2);
    metadata.put(&key, &released).await?;
    let _node =
        Node::options().beside(&site.node).legacy_s3(&minio.url, "weights:1").start().await?;
    lab_scenarios::eventually("it is withdrawn", async || Ok(!read().await?.2)).await?;
    site.node.operator.run(&["migrate", "verify"]).await?;
    ensure!(read().await?.2);
    Ok(())
}

#[tokio::test]
async fn verify_passes_after_writes_by_a_node_whose_clock_is_behind() -> Result<()> {
    let minio = Minio::start(&["weights"]).await?;
    let site = Site::in_front_of(&minio, "weights:0", Node::options().clock("-10m")?).await?;
    site.call("legacy_answers", "old_objects_are_no_direct_writes").await
}

#[tokio::test]
async fn verify_finds_a_direct_write_behind_a_node_whose_clock_is_ahead() -> Result<()> {
    let minio = Minio::start(&["weights"]).await?;
    let site = Site::in_front_of(&minio, "weights:0", Node::options().clock("+10m")?).await?;
    site.call("legacy_answers", "a_direct_write_just_after_the_freeze_is_found").await
}

/// Another node of the store, which stands in front of `logs` as well as `weights`.
async fn with_logs_too(minio: &Minio, site: &Site) -> Result<Node> {
    let options = Node::options().beside(&site.node).legacy_s3(&minio.url, "weights:0");
    options.args(&["--legacy-bucket", "logs:1"]).start().await
}

#[tokio::test]
async fn verify_releases_no_server_while_the_store_needs_another_bucket() -> Result<()> {
    let minio = Minio::start(&["weights", "logs"]).await?;
    let site = Site::in_front_of(&minio, "weights:0", Node::options()).await?;
    drop(with_logs_too(&minio, &site).await?);
    let operator = &site.node.operator;
    operator.run(&["migrate", "start"]).await?;
    operator.run(&["migrate", "wait"]).await?;
    let refusal = operator.run(&["migrate", "verify"]).await.err().context("it passed")?;
    ensure!(format!("{refusal:#}").contains("needs the bucket logs"), "{refusal:#}");
    ensure!(operator.run(&["migrate", "status"]).await?.contains("needs the bucket logs"));
    operator.run(&["migrate", "waive", "models/legacy/weights.s3", "other-bucket"]).await?;
    operator.migrate().await
}

#[tokio::test]
async fn an_earlier_start_switches_no_bucket_that_was_added_later() -> Result<()> {
    let minio = Minio::start(&["weights", "logs"]).await?;
    let site = Site::in_front_of(&minio, "weights:0", Node::options()).await?;
    site.node.operator.migrate().await?;
    let node = with_logs_too(&minio, &site).await?;
    let (operator, logs) = (&node.operator, "models/legacy/logs.s3");
    let try_one = ["migrate", "start", "--no-switch", "--repository", logs];
    let refusal = operator.run(&try_one).await.err().context("it was started")?;
    ensure!(format!("{refusal:#}").contains("would switch the rest"), "{refusal:#}");
    for verb in ["start", "wait"] {
        operator.run(&["migrate", verb, "--repository", "models/legacy/weights.s3"]).await?;
    }
    ensure!(operator.json(&["migrate", "status"]).await?["phase"] == "idle");

    operator.run(&try_one[..3]).await?;
    operator.run(&try_one).await?;
    operator.run(&["migrate", "wait"]).await?;
    ensure!(operator.json(&["migrate", "status", logs]).await?["authority"] == "legacy");
    Ok(())
}

/// Stops the node, runs a command of `tessera backup`, and returns what that said.
async fn backup(site: &mut Site, command: &str) -> Result<String> {
    site.node.process.kill();
    let (file, data) = (site.home.path().join("backup"), site.node.data());
    let arguments = ["backup", command, &file.to_string_lossy(), "--data", &data.to_string_lossy()];
    let output = site.node.operator.command(&arguments)?.output().await?;
    let words = String::from_utf8(output.stderr)?;
    ensure!(output.status.success(), "{words}");
    Ok(words)
}

/// Loses the metadata, and starts the node from the backup, which needs the legacy bucket.
async fn restore(site: &mut Site) -> Result<()> {
    site.node.process.kill();
    for entry in std::fs::read_dir(site.node.data())?.collect::<Result<Vec<_>, _>>()? {
        if entry.file_name().to_string_lossy().starts_with("metadata") {
            std::fs::remove_file(entry.path())?;
        }
    }
    let words = backup(site, "restore").await?;
    ensure!(words.contains("Keep the legacy bucket weights"), "{words}");
    site.node.process.restart().await
}

#[tokio::test]
async fn a_restore_forgets_no_hidden_key() -> Result<()> {
    let (_minio, mut site) = in_front_of_minio(1).await?;
    backup(&mut site, "create").await?;
    site.node.process.restart().await?;
    site.call("missed_keys", "meet_hidden_keys").await?;
    restore(&mut site).await?;
    site.call("missed_keys", "find_the_hidden_keys_kept").await
}

#[tokio::test]
async fn a_hidden_key_that_is_named_after_the_switch_is_fetched() -> Result<()> {
    let (mut minio, site) = in_front_of_minio(1).await?;
    site.call("missed_keys", "name_hidden_keys_after_the_switch").await?;
    minio.process.kill();
    site.call("missed_keys", "find_the_named_keys_kept").await
}

#[tokio::test]
async fn a_hidden_key_that_is_deleted_while_minio_is_off_stays_deleted() -> Result<()> {
    let (mut minio, site) = in_front_of_minio(1).await?;
    site.call("missed_keys", "hide_a_key_and_switch").await?;
    minio.process.kill();
    site.call("missed_keys", "delete_the_hidden_key").await?;
    minio.process.restart().await?;
    site.call("missed_keys", "find_the_hidden_key_deleted").await
}

#[tokio::test]
async fn a_deletion_takes_only_the_spelling_that_it_names() -> Result<()> {
    let (_minio, site) = switched_without::<Spelling>().await?;
    site.call("legacy_answers", "write_both_spellings").await?;
    site.call("legacy_answers", "delete_the_longer_spellings").await
}

#[tokio::test]
async fn two_spellings_stay_apart_until_the_operator_has_picked_one() -> Result<()> {
    let (_minio, site) = switched_without::<Spelling>().await?;
    site.call("legacy_answers", "write_both_spellings").await?;
    site.call("legacy_answers", "settle_the_longer_spellings").await
}

#[tokio::test]
async fn a_key_whose_deletion_may_have_left_no_record_is_fetched_only_by_name() -> Result<()> {
    let (_minio, site) = switched_without::<Marked>().await?;
    site.call("missed_keys", "fetch_only_the_keys_that_are_picked").await
}

#[tokio::test]
async fn no_listing_brings_back_a_key_whose_deletion_may_have_left_no_record() -> Result<()> {
    let (_minio, site) = switched_at_depth_without::<Marked>(3).await?;
    site.call("missed_keys", "list_a_hidden_folder_above_doubtful_keys").await
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Spelling(bool);

impl Record for Spelling {
    const TABLE: &'static str = "s3-spelling";
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Marked;

impl Record for Marked {
    const TABLE: &'static str = "s3-marked";
}

/// A switched bucket whose root lacks a record that version 0.2 did not write.
async fn switched_without<R: Record>() -> Result<(Minio, Site)> {
    switched_at_depth_without::<R>(1).await
}

async fn switched_at_depth_without<R: Record>(depth: u8) -> Result<(Minio, Site)> {
    let (minio, mut site) = in_front_of_minio(depth).await?;
    for verb in ["start", "wait"] {
        site.node.operator.run(&["migrate", verb]).await?;
    }
    {
        let (metadata, catalog) = stop_and_open(&mut site).await?;
        let root = catalog.lookup(&RepositoryName::of_bucket("legacy", "weights")?).await?;
        metadata.delete(&root.context("it has no record")?.id.key::<R>()).await?;
    }
    site.node.process.restart().await?;
    Ok((minio, site))
}

async fn stop_and_open(site: &mut Site) -> Result<(Metadata, Catalog)> {
    site.node.process.kill();
    let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
    let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
    let store = Store::new(metadata.clone(), Objects::in_memory(), Default::default());
    Ok((metadata, Catalog::new(store)))
}

#[tokio::test]
async fn deleting_an_absent_key_after_the_switch_makes_no_repository() -> Result<()> {
    let (mut minio, site) = in_front_of_minio(1).await?;
    site.node.operator.migrate().await?;
    site.call("missed_keys", "delete_absent_keys").await?;
    minio.process.kill();
    site.call("missed_keys", "delete_absent_keys").await
}

/// A backup copies each partition at another moment. Here the index and the jobs are from after the
/// switch, and one repository is from before it was made.
#[tokio::test]
async fn a_restore_puts_the_takeover_back_in_step() -> Result<()> {
    let (_minio, mut site) = in_front_of_minio(1).await?;
    site.call("taking_over", "write_to_both_sides").await?;
    let operator = site.node.operator.clone();
    operator.migrate().await?;
    {
        let (metadata, catalog) = stop_and_open(&mut site).await?;
        let name = RepositoryName::of_bucket("legacy", "weights")?.of_prefix("a/");
        let keys = catalog.keys(catalog.lookup(&name).await?.context("it has no record")?.id);
        keys.clear().await?;
        metadata.delete(&keys.custody_key()).await?;
        metadata.delete(&catalog.name_key(&name)).await?;
    }
    backup(&mut site, "create").await?;
    restore(&mut site).await?;
    ensure!(operator.json(&["migrate", "status"]).await?["phase"] != "verified");
    site.call("taking_over", "find_both_sides_served").await?;
    operator.migrate().await
}

/// The import's first fetch comes after its second page, and MinIO forgets the token of the third.
#[tokio::test]
async fn a_restart_of_minio_cuts_no_import_short() -> Result<()> {
    let mut minio = Minio::start(&["weights"]).await?;
    let options = Node::options().args(&["--migration-jobs", "4"]);
    let site = Site::in_front_of(&minio, "weights:0", options).await?;
    site.call("missed_keys", "fill_two_folders").await?;
    let (gates, operator) = (&site.node.gates, &site.node.operator);
    let (frozen, fetched) = (gates.close("bucket-frozen")?, gates.close("bucket-key-fetched")?);
    operator.run(&["migrate", "start"]).await?;
    frozen.reached().await?;
    site.call("missed_keys", "delete_the_first_page").await?;
    frozen.open();
    fetched.reached().await?;
    minio.process.restart().await?;
    fetched.open();
    operator.run(&["migrate", "wait"]).await?;
    site.call("missed_keys", "find_the_other_pages").await
}

#[tokio::test]
async fn an_upload_that_minio_no_longer_lists_keeps_it_on_and_can_be_saved() -> Result<()> {
    let (mut minio, site) = in_front_of_minio(1).await?;
    site.call("missed_keys", "open_an_upload_there").await?;
    minio.process.restart().await?;
    site.call("missed_keys", "find_the_forgotten_upload_keeping_minio_on").await
}

#[tokio::test]
async fn a_start_needs_no_server_that_verify_has_released() -> Result<()> {
    let (mut minio, site) = in_front_of_minio(1).await?;
    site.call("taking_over", "write_to_both_sides").await?;
    let operator = &site.node.operator;
    operator.migrate().await?;
    minio.process.kill();
    operator.run(&["migrate", "start"]).await?;
    ensure!(operator.json(&["migrate", "wait"]).await?["phase"] == "verified");
    Ok(())
}

#[tokio::test]
async fn minio_is_released_only_once_the_keys_that_its_disk_shows_are_imported() -> Result<()> {
    for depth in [0, 1] {
        let (minio, site) = in_front_of_minio(depth).await?;
        std::os::unix::fs::symlink(minio.data(), site.home.path().join("drive"))?;
        site.call("missed_keys", "keys_that_were_hidden_directly_are_kept").await?;
    }
    Ok(())
}

#[tokio::test]
#[should_panic(expected = "AssertionError: known issue")]
async fn known_issue_a_part_in_doubt_stops_its_completion() {
    let (_minio, site) = in_front_of_minio(0).await.unwrap();
    site.call("legacy_answers", "one_of_a_parts_two_sendings_completes_its_upload").await.unwrap();
}

/// A test for each of these functions, at its depth.
macro_rules! python_tests {
    ($($name:ident: $module:ident.$function:ident at $depth:literal,)*) => {$(
        #[tokio::test]
        async fn $name() -> Result<()> {
            let (_minio, site) = in_front_of_minio($depth).await?;
            site.call(stringify!($module), stringify!($function)).await
        }
    )*};
}

python_tests! {
    listings_agree_in_every_state_with_one_repository: taking_over.listings_agree at 0,
    listings_agree_in_every_state_at_depth_one: taking_over.listings_agree at 1,
    listings_agree_in_every_state_at_depth_two: taking_over.listings_agree at 2,
    random_listings_are_whole_with_one_repository: missed_keys.random_listings_are_whole at 0,
    random_listings_are_whole_at_depth_two: missed_keys.random_listings_are_whole at 2,
    a_second_start_makes_its_own_index: missed_keys.going_back_loses_no_prefix at 2,
    a_forwarded_write_that_is_never_listed_is_kept: missed_keys.unlisted_writes_are_kept at 0,
    a_start_fetches_missed_keys_and_undoes_no_write: missed_keys.missed_keys_are_fetched at 1,
    a_start_undoes_no_deletion_of_a_batch: missed_keys.a_batch_deletes_missed_keys_for_good at 1,
    keys_that_a_forwarded_write_hides_are_kept: missed_keys.hidden_keys_are_kept at 2,
    so_are_those_that_a_key_with_a_leading_slash_hides: missed_keys.a_leading_slash_hides_no_key at 0,
    a_waiver_of_direct_writes_gives_up_no_named_key: missed_keys.a_waiver_of_direct_writes_gives_up_no_named_key at 0,
    keys_under_a_delete_marker_are_kept: missed_keys.keys_under_a_delete_marker_are_kept at 0,
    inner_folders_of_a_key_are_listed_with_one_repository: missed_keys.inner_folders_of_a_key_are_listed at 0,
    inner_folders_of_a_key_are_listed_at_depth_three: missed_keys.inner_folders_of_a_key_are_listed at 3,
    long_conditional_puts_are_judged: before_the_freeze.long_conditional_puts_are_judged at 0,
    conditions_that_minio_ignores_are_judged: before_the_freeze.conditions_are_judged at 0,
    no_write_comes_between_a_judgement_and_its_deletion:
        before_the_freeze.no_write_comes_between_a_judgement_and_its_deletion at 0,
    a_long_conditional_put_gives_way_to_a_deletion: before_the_freeze.a_long_conditional_put_gives_way_to_a_deletion at 0,
    a_poll_for_a_lock_takes_no_turn: before_the_freeze.a_poll_for_a_lock_takes_no_turn at 0,
    copies_keep_their_tags_or_are_refused: before_the_freeze.copies_keep_their_tags at 0,
    waived_tags_refuse_no_completion: before_the_freeze.waived_tags_refuse_no_completion at 0,
    a_batch_goes_on_past_a_refused_key: before_the_freeze.a_batch_goes_on_past_a_refused_key at 0,
    a_condition_finds_a_hidden_key: missed_keys.conditions_find_hidden_keys at 2,
    verify_names_the_tags_of_a_hidden_key: missed_keys.verify_names_the_tags_of_a_hidden_key at 0,
    a_block_holds_before_the_import: legacy_answers.blocks_hold_for_keys_that_are_only_there at 0,
    an_expired_upload_is_not_acknowledged: legacy_answers.an_expired_upload_is_not_taken_for_completed at 0,
    a_header_that_is_not_utf_8_blocks: legacy_answers.a_header_that_cannot_be_kept_blocks at 0,
    a_refused_write_blocks_no_switch: missed_keys.refused_writes_block_nothing at 0,
    a_forwarded_copy_keeps_expires: legacy_answers.a_copy_keeps_its_expiry at 0,
    a_forwarded_copy_keeps_its_checksum: legacy_answers.a_copy_keeps_its_checksum at 0,
    a_large_forwarded_copy_keeps_its_checksum: legacy_answers.a_large_copy_keeps_its_checksum at 0,
    forwarded_writes_share_the_quota: legacy_answers.forwarded_writes_share_the_quota at 1,
    a_copy_does_not_pass_for_a_file_of_its_size: legacy_answers.a_copy_does_not_pass_for_a_file_of_its_size at 1,
    a_forwarded_overwrite_has_the_room_that_it_frees:
        legacy_answers.a_forwarded_overwrite_has_the_room_that_it_frees at 1,
    a_forwarded_copy_keeps_its_file_counted: legacy_answers.a_forwarded_copy_keeps_its_file_counted at 1,
    a_forwarded_write_that_loses_a_race_is_counted:
        legacy_answers.a_forwarded_write_that_loses_a_race_is_counted at 1,
    a_put_that_overtakes_a_deletion_is_counted: legacy_answers.a_put_that_overtakes_a_deletion_is_counted at 1,
    overlapping_puts_count_until_the_switch: legacy_answers.overlapping_puts_count_until_the_switch at 1,
    a_forwarded_copy_frees_the_room_of_what_it_replaces:
        legacy_answers.a_forwarded_copy_frees_the_room_of_what_it_replaces at 0,
    a_forwarded_copy_onto_itself_adds_its_checksum: legacy_answers.a_copy_onto_itself_adds_its_checksum at 0,
    no_repository_takes_a_prefixs_name: legacy_answers.no_repository_takes_a_prefixs_name at 1,
    status_says_when_the_way_back_ends: taking_over.status_says_when_the_way_back_ends at 0,
    a_leading_slash_is_dropped_for_good: legacy_answers.a_leading_slash_means_the_same_in_every_state at 1,
    a_leading_slash_needs_no_use_before_the_switch: legacy_answers.a_leading_slash_needs_no_use_before_the_switch at 0,
    verify_finds_a_direct_write_to_a_key_that_has_changed_here:
        legacy_answers.a_direct_write_is_found_although_the_key_has_changed_here at 0,
    verify_finds_a_direct_write_of_the_old_bytes: legacy_answers.a_direct_write_of_the_old_bytes_is_found at 0,
    a_copy_under_a_quota_is_made_by_the_old_server: legacy_answers.a_counted_copy_is_not_uploaded at 1,
    a_quota_stops_a_forwarded_copy_and_no_import: legacy_answers.a_quota_stops_a_copy_and_no_import at 1,
    a_commit_puts_no_key_where_s3_does_not_look: legacy_answers.a_commit_puts_no_key_where_s3_does_not_look at 1,
    an_object_is_the_same_in_every_state: taking_over.objects_stay_the_same at 1,
    conditions_and_copies_work_in_every_state: taking_over.conditions_and_copies_work at 1,
    a_false_body_reaches_no_bucket: objects.a_body_that_is_not_as_stated_changes_nothing at 0,
    what_the_legacy_bucket_refuses_leaves_nothing_here:
        forwarding.what_the_legacy_bucket_refuses_leaves_nothing_here at 0,
    a_part_that_the_legacy_bucket_refuses_replaces_none:
        forwarding.a_part_that_the_legacy_bucket_refuses_replaces_none at 0,
    a_forwarded_copy_brings_back_no_older_metadata:
        forwarding.a_forwarded_copy_brings_back_no_older_metadata at 0,
    a_purge_waits_for_the_switch: purges.a_purge_waits_for_the_switch at 0,
    a_long_false_body_reaches_no_bucket: taking_over.long_bodies_are_checked at 0,
    an_upload_in_parts_outlasts_the_freeze: taking_over.uploads_outlast_the_freeze at 1,
    a_write_that_the_freeze_overtakes_is_never_acknowledged: taking_over.writes_meet_the_freeze at 0,
    what_would_be_lost_is_named_and_blocks: taking_over.losses_are_named at 1,
    verify_finds_what_was_written_past_the_gateways: taking_over.direct_writes_are_found at 1,
    without_a_switch_the_bucket_stays_complete: taking_over.copying_leaves_the_way_back at 1,
    like_files_under_hashes_share_their_chunks: taking_over.like_files_take_turns at 1,
    chunk_clients_get_a_repository_at_its_switch: taking_over.chunk_clients_wait at 0,
}
