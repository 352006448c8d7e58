//! The guard, against the ways in which a bare etcd group loses what it has acknowledged.

use std::cell::Cell;
use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use lab_cluster::{Cluster, Options, binary};
use lab_scenarios::eventually;
use tempfile::TempDir;
use tessera_etcd_guard::Disk;
use tessera_metadata::Error;
use tokio::time::timeout;

use crate::{MEMBERS, Notebook, ONE_ETCD_GROUP, copy_disk};

const A: &str = MEMBERS[0];
const B: &str = MEMBERS[1];
const C: &str = MEMBERS[2];

/// Several elections. A group that was going to answer wrongly would have done so.
const ELECTIONS: Duration = Duration::from_secs(6);

pub(crate) async fn keep_copy(cluster: &Cluster, member: &str) -> Result<TempDir> {
    let copy = TempDir::new()?;
    cluster.kill(member).await?;
    copy_disk(&cluster.data(member), copy.path())?;
    cluster.start(member).await.map(|()| copy)
}

pub(crate) async fn swap_disk(
    cluster: &Cluster,
    member: &str,
    old: Option<&TempDir>,
) -> Result<()> {
    cluster.kill(member).await?;
    cluster.empty_disk(member)?;
    old.map_or(Ok(()), |old| copy_disk(old.path(), &cluster.data(member)))
}

/// A and B acknowledge a write that C misses. Then A is frozen, B forgets, and B and C return.
async fn outvote_the_only_witness(
    options: Options,
    keep_old_disk: bool,
) -> Result<(Cluster, Notebook)> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let notebook = Notebook::open(&cluster).await?;
    let old = keep_copy(&cluster, B).await?;
    cluster.kill(C).await?;
    notebook.write("acknowledged").await?;
    cluster.pause(A)?;
    swap_disk(&cluster, B, keep_old_disk.then_some(&old)).await?;
    tokio::try_join!(cluster.start(B), cluster.start(C))?;
    Ok((cluster, notebook))
}

async fn the_write_is_kept(keep_old_disk: bool) -> Result<()> {
    let (cluster, notebook) = outvote_the_only_witness(Options::default(), keep_old_disk).await?;
    ensure_the_write_is_kept(&cluster, &notebook).await
}

async fn ensure_the_write_is_kept(cluster: &Cluster, notebook: &Notebook) -> Result<()> {
    let answer = timeout(ELECTIONS, notebook.has("acknowledged")).await;
    assert!(answer.is_err(), "B and C answered without A: {answer:?}");

    cluster.resume(A)?;
    cluster.up().await?;
    cluster.kill(A).await?;
    assert!(notebook.has("acknowledged").await?);
    Ok(())
}

#[tokio::test]
async fn an_old_disk_cannot_outvote_the_only_witness() -> Result<()> {
    the_write_is_kept(true).await
}

#[tokio::test]
async fn an_empty_disk_cannot_outvote_the_only_witness() -> Result<()> {
    the_write_is_kept(false).await
}

#[tokio::test]
async fn an_image_from_before_the_first_start_cannot_outvote_the_only_witness() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    // C is frozen, and so needs no guard's leave to vote when it wakes.
    cluster.pause(C)?;
    for number in 0..100 {
        notebook.write(&format!("{number:010000}")).await?;
    }
    cluster.kill(A).await?;
    swap_disk(&cluster, B, None).await?;
    Disk(cluster.data(B)).mark_new()?;
    cluster.start(B).await?;
    assert!(!Disk(cluster.data(B)).holds_a_member(), "B founded the group again");

    cluster.resume(C)?;
    cluster.up().await?;
    assert!(notebook.has(&format!("{:010000}", 99)).await?);
    Ok(())
}

/// As `docs/operate/deploy.md` says to upgrade and to defragment.
#[tokio::test]
async fn each_member_in_turn_is_stopped_defragmented_and_started_while_calls_go_on() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    for member in MEMBERS {
        cluster.kill(member).await?;
        notebook.write(member).await?;
        let data = cluster.data(member).join("etcd");
        crate::etcdctl(&[], &["defrag", "--data-dir", &data.to_string_lossy()])?;
        cluster.start(member).await?;
    }
    for member in MEMBERS {
        assert!(notebook.has(member).await?);
    }
    assert_eq!(notebook.0.problems().await, [""; 0]);
    Ok(())
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn without_the_guard_the_same_faults_lose_the_write() -> Result<()> {
    let environment = [("TESSERA_PLANT".into(), "BUG_SKIP_GUARD".into())].into();
    let (cluster, notebook) =
        outvote_the_only_witness(Options { environment, ..Options::default() }, true).await?;
    assert!(!Notebook::open(&cluster).await?.has("acknowledged").await?);
    // The client that made the write remembers how far the group had come.
    let noticed = notebook.has("acknowledged").await.unwrap_err();
    assert!(matches!(noticed.downcast_ref(), Some(Error::WentBack { .. })), "{noticed}");
    Ok(())
}

#[tokio::test]
async fn after_all_three_stop_an_old_disk_waits_for_the_one_that_remembers() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    // C stops first, so the old disk is not even the one furthest behind.
    cluster.kill(C).await?;
    notebook.write("earlier").await?;
    let old = keep_copy_while_running(&cluster, B)?;
    notebook.write("acknowledged").await?;
    cluster.down().await?;
    swap_disk(&cluster, B, Some(&old)).await?;

    tokio::try_join!(cluster.start(B), cluster.start(C))?;
    assert!(timeout(ELECTIONS, notebook.has("acknowledged")).await.is_err());
    cluster.up().await?;
    assert!(notebook.has("acknowledged").await?);
    Ok(())
}

fn keep_copy_while_running(cluster: &Cluster, member: &str) -> Result<TempDir> {
    let copy = TempDir::new()?;
    cluster.pause(member)?;
    copy_disk(&cluster.data(member), copy.path())?;
    cluster.resume(member).map(|()| copy)
}

#[tokio::test]
async fn each_disk_in_turn_can_be_old_or_damaged_in_a_running_group() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    let old = keep_copy(&cluster, A).await?;
    notebook.write("acknowledged").await?;
    // The second time, the disk may even belong to a member that has been replaced.
    for _ in 0..2 {
        swap_disk(&cluster, A, Some(&old)).await?;
        cluster.start(A).await?;
    }

    cluster.kill(B).await?;
    fs::write(cluster.data(B).join("etcd/member/snap/db"), [0x5a; 1 << 16])?;
    cluster.start(B).await?;

    cluster.kill(C).await?;
    assert!(notebook.has("acknowledged").await?);
    Ok(())
}

#[tokio::test]
async fn with_one_member_gone_for_good_a_second_needs_an_operators_word() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write("acknowledged").await?;
    cluster.kill(C).await?;
    cluster.kill(B).await?;
    cluster.start(B).await?;
    assert!(timeout(ELECTIONS, notebook.has("acknowledged")).await.is_err());

    lab_tools::run(
        Command::new(binary("tessera")?).args(["etcd", "vouch", "--data"]).arg(cluster.data(B)),
    )?;
    eventually("the group answers", async || Ok(notebook.has("acknowledged").await.is_ok()))
        .await?;
    assert!(notebook.has("acknowledged").await?);
    Ok(())
}

/// The member's next start is on the disk that was vouched for, or else on an image from just before that.
async fn an_image_brings_back_no_word(starts_on_that_disk: bool) -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    cluster.kill(B).await?;
    lab_tools::run(
        Command::new(binary("tessera")?).args(["etcd", "vouch", "--data"]).arg(cluster.data(B)),
    )?;
    let old = TempDir::new()?;
    copy_disk(&cluster.data(B), old.path())?;
    if !starts_on_that_disk {
        fs::remove_file(cluster.data(B).join("vouched-for"))?;
    }
    cluster.start(B).await?;
    cluster.up().await?;

    cluster.kill(C).await?;
    notebook.write("acknowledged").await?;
    cluster.pause(A)?;
    // C starts once it hears that B has no log, and then lacks only B's vote.
    swap_disk(&cluster, B, None).await?;
    tokio::try_join!(cluster.start(B), cluster.start(C))?;
    assert!(timeout(ELECTIONS, notebook.has("acknowledged")).await.is_err());
    swap_disk(&cluster, B, Some(&old)).await?;
    cluster.start(B).await?;
    ensure_the_write_is_kept(&cluster, &notebook).await
}

#[tokio::test]
async fn an_image_of_a_disk_does_not_bring_back_an_operators_word() -> Result<()> {
    an_image_brings_back_no_word(true).await
}

#[tokio::test]
async fn an_operators_word_ends_with_a_start_on_another_disk_too() -> Result<()> {
    an_image_brings_back_no_word(false).await
}

#[tokio::test]
async fn with_tls_a_plain_peer_url_is_refused() -> Result<()> {
    let folder = TempDir::new()?;
    let members =
        ["a", "b", "c"].map(|it| format!("--member={it}=https://localhost:1,http://localhost:2"));
    let mut guard = Command::new(binary("tessera")?);
    guard.args(["etcd", "run", "--group=g", "--name=a", "--data"]).arg(folder.path()).args(members);
    let output = guard.args(["--tls-ca=ca", "--tls-certificate=ours", "--tls-key=key"]).output()?;
    assert!(String::from_utf8(output.stderr)?.contains("peer URL must begin with https://"));
    Ok(())
}

#[tokio::test]
async fn a_member_that_has_panicked_still_counts_as_a_witness() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let old = keep_copy(&cluster, A).await?;
    cluster.kill(C).await?;
    Notebook::open(&cluster).await?.write("acknowledged").await?;

    // etcd 3.4 panics when it is asked to sort by something that it does not know.
    let url = format!("{}/v3/kv/range", cluster.etcd_config().groups[0][1]);
    let read = r#"{"key":"AA==","range_end":"AA==","sort_order":1,"sort_target":99}"#;
    reqwest::Client::builder().no_proxy().build()?.post(url).body(read).send().await.ok();
    let log = cluster.log_file(B);
    eventually("B panics", async || Ok(fs::read_to_string(&log)?.contains("panic:"))).await?;

    swap_disk(&cluster, A, Some(&old)).await?;
    cluster.up().await?;
    assert!(Notebook::open(&cluster).await?.has("acknowledged").await?);
    Ok(())
}

#[tokio::test]
async fn a_group_returns_from_a_blackout_that_ruined_the_database_with_the_longest_log()
-> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    cluster.kill(A).await?;
    notebook.write("acknowledged").await?;
    cluster.down().await?;
    fs::write(cluster.data(C).join("etcd/member/snap/db"), [0x5a; 1 << 16])?;
    cluster.up().await?;
    assert!(notebook.has("acknowledged").await?);
    Ok(())
}

#[tokio::test]
async fn a_member_can_restart_while_another_is_being_filled() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write("acknowledged").await?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    let list = format!("{}/v3/cluster/member/list", cluster.etcd_config().groups[0][0]);
    // On a busy machine the learner can come and go between two looks, and that shows nothing.
    let mut has_restarted = false;
    while !has_restarted {
        swap_disk(&cluster, C, None).await?;
        let is_filled = Cell::new(false);
        let fill = async { cluster.start(C).await.inspect(|()| is_filled.set(true)) };
        let restart = async {
            while !http.post(&list).body("{}").send().await?.text().await?.contains("isLearner") {
                if is_filled.get() {
                    return Ok(false);
                }
            }
            cluster.kill(B).await?;
            cluster.start(B).await.map(|()| true)
        };
        ((), has_restarted) = tokio::try_join!(fill, restart)?;
    }
    assert!(notebook.has("acknowledged").await?);
    Ok(())
}

/// To anyone but root this shows nothing.
#[test]
fn a_database_that_root_has_defragmented_is_named() -> Result<()> {
    use std::os::unix::fs::{PermissionsExt, chown};
    let folder = TempDir::new()?;
    let database = folder.path().join("etcd/member/snap/db");
    fs::create_dir_all(folder.path().join("etcd/member/snap"))?;
    fs::write(&database, "")?;
    fs::set_permissions(&database, fs::Permissions::from_mode(0o600))?;
    if chown(folder.path(), Some(4321), None).is_err() {
        return Ok(());
    }
    let members =
        ["a", "b", "c"].map(|it| format!("--member={it}=http://127.0.0.1:0,http://127.0.0.1:0"));
    let mut guard = Command::new("timeout");
    guard.arg("60").arg(binary("tessera")?).args(["etcd", "run", "--group=g", "--name=a"]);
    let output = guard.arg("--data").arg(folder.path()).args(members).output()?;
    assert!(String::from_utf8(output.stderr)?.contains("chown -R"));
    Ok(())
}

#[tokio::test]
async fn a_password_for_etcd_is_refused_in_words() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let mut settings = cluster.etcd_config();
    crate::etcdctl(&settings.groups[0], &["user", "add", "root:secret"])?;
    crate::etcdctl(&settings.groups[0], &["auth", "enable"])?;
    let refusal = Notebook::open(&cluster).await.err().map(|it| it.to_string());
    assert!(refusal.as_ref().is_some_and(|it| it.contains("auth disable")), "{refusal:?}");

    settings.groups[0][0] = settings.groups[0][0].replace("//", "//root:secret@");
    let refusal = settings.check().unwrap_err().to_string();
    assert!(refusal.contains("password") && !refusal.contains("secret"), "{refusal}");
    Ok(())
}
