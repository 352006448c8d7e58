//! One etcd member whose database has a flipped bit.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, future, stream};
use lab_cluster::{Cluster, Options};
use lab_driver::{Client, Protocol};
use lab_s3::S3;
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use tempfile::TempDir;
use tessera_etcd_guard::Disk;
use tessera_metadata::{Error, EtcdEngine, Key, Metadata, Partition, Transaction};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::regroup::naming;
use crate::{MEMBERS, Note, Notebook, ONE_ETCD_GROUP, etcdctl, node_on};

const NAME: &str = "precious";

/// A text in a database, and a distance from its start.
type Spot = (&'static str, usize);

const IN_THE_KEY: Spot = ("note/", 1);
const IN_THE_VERSION: Spot = ("note/", 24);
const IN_THE_VALUE: Spot = ("note/", 39);
const IN_THE_KEY_OF_A_ROOT: Spot = ("root/", 1);
const IN_THE_NUMBER_OF_A_FENCE: Spot = ("fences/", 36);

/// etcd takes every entry up to this index for one that it has already applied.
const IN_THE_APPLIED_INDEX: Spot = ("consistent_index", 19);
const AT_THE_END_OF_THE_APPLIED_INDEX: Spot = ("consistent_index", 23);

/// More than etcd keeps behind a snapshot, so a member that misses them is sent a whole database.
const ENTRIES_BEYOND_THE_LOG: usize = 5500;

/// Fewer than that, but enough for a guard to take a member that misses them for far behind.
const ENTRIES_WITHIN_THE_LOG: usize = 1500;

/// Enough that the damaged member is all but certain to be some client's first choice.
const CLIENTS: usize = 30;

/// A group in which the first member, now restarted, has a flipped bit in the key of a note.
async fn group_with_a_damaged_member(options: Options) -> Result<(Cluster, Vec<String>)> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    Notebook::open(&cluster).await?.write(NAME).await?;
    let urls = cluster.etcd_config().groups.remove(0);
    flush(&cluster, 0)?;
    cluster.kill(MEMBERS[0]).await?;
    flip(&cluster, 0, IN_THE_KEY)?;
    cluster.start(MEMBERS[0]).await?;
    Ok((cluster, urls))
}

/// The read makes a member apply all writes, and the snapshot makes it write its database.
fn flush(cluster: &Cluster, member: usize) -> Result<()> {
    let url = &cluster.etcd_config().groups[0][member..=member];
    etcdctl(url, &["get", "label"])?;
    etcdctl(url, &["snapshot", "save", &cluster.data("snapshot").to_string_lossy()]).map(drop)
}

/// Flips a bit in a member's database, this far after the start of each copy of the text.
fn flip(cluster: &Cluster, member: usize, spot: Spot) -> Result<()> {
    flip_bits(cluster, member, spot, 1)
}

fn flip_bits(cluster: &Cluster, member: usize, (text, offset): Spot, bits: u8) -> Result<()> {
    let path = cluster.data(MEMBERS[member]).join("etcd/member/snap/db");
    let (bytes, file) = (fs::read(&path)?, fs::File::options().write(true).open(path)?);
    let starts = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(text.as_bytes()));
    let places: Vec<_> = starts.map(|start| start + offset).collect();
    ensure!(!places.is_empty());
    Ok(places.into_iter().try_for_each(|at| file.write_all_at(&[bytes[at] ^ bits], at as u64))?)
}

/// A group that takes snapshots often, and whose leader has been damaged while it runs. The places
/// of its members are returned too, the leader's first.
async fn group_with_a_damaged_leader(spot: Spot) -> Result<(Cluster, [usize; 3])> {
    damage_the_leader(spot, Options::default()).await
}

async fn damage_the_leader(spot: Spot, options: Options) -> Result<(Cluster, [usize; 3])> {
    let options = Options { etcd_flags: vec!["--snapshot-count=10".into()], ..options };
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    Notebook::open(&cluster).await?.write(NAME).await?;
    lengthen_log(&cluster.etcd_config().groups[0][0], 50).await?;
    let name = cluster.etcd_leader(0).await?;
    let leader = MEMBERS.iter().position(|member| *member == name).expect("it is a member");
    flush(&cluster, leader)?;
    flip(&cluster, leader, spot)?;
    Ok((cluster, [0, 1, 2].map(|step| (leader + step) % 3)))
}

/// A write that an election has dropped does not count.
async fn lengthen_log(url: &str, entries: usize) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    let delete = |_| http.post(format!("{url}/v3/kv/deleterange")).body(r#"{"key":"AA=="}"#).send();
    let mut replies = stream::iter(0..).map(delete).buffer_unordered(50);
    let mut written = 0;
    while written < entries
        && let Some(reply) = replies.try_next().await?
    {
        written += usize::from(reply.status().is_success());
    }
    Ok(())
}

/// Whether the note is in this member's own copy.
fn holds_the_note(cluster: &Cluster, member: usize) -> bool {
    let url = &cluster.etcd_config().groups[0][member..=member];
    let own_keys = etcdctl(url, &["get", "p", "q", "--keys-only", "--consistency=s"]);
    own_keys.is_ok_and(|keys| keys.contains("note/"))
}

async fn restart(cluster: &Cluster, member: usize) -> Result<()> {
    cluster.kill(MEMBERS[member]).await?;
    cluster.start(MEMBERS[member]).await
}

/// Restarts a follower so slowly that it must be sent a whole database.
async fn leave_behind(cluster: &Cluster, follower: usize, leader: usize) -> Result<()> {
    cluster.kill(MEMBERS[follower]).await?;
    lengthen_log(&cluster.etcd_config().groups[0][leader], ENTRIES_BEYOND_THE_LOG).await?;
    cluster.start(MEMBERS[follower]).await
}

/// The same as if the bit had flipped after the guard's comparison.
fn guards_that_do_not_compare() -> Options {
    let environment = [("TESSERA_PLANT".into(), "BUG_SKIP_COMPARISON".into())].into();
    Options { environment, ..Options::default() }
}

async fn clients(cluster: &Cluster) -> Result<Vec<Notebook>> {
    let mut clients = Vec::new();
    for first in 0..CLIENTS {
        let mut settings = cluster.etcd_config();
        settings.groups[0].rotate_left(first % 3);
        clients.push(Notebook(Metadata::new(EtcdEngine::connect(settings).await?, 1)));
    }
    Ok(clients)
}

async fn scan(notebook: &Notebook) -> Result<usize, Error> {
    Ok(notebook.0.scan(&Key::<Note>::new(Partition(0)), None, 10).await?.len())
}

/// It ends by following `TesseraMetadataUnsound` in `docs/operate/runbooks.md`.
#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn a_damaged_member_hides_nothing_is_named_and_stops_collection_until_it_is_replaced()
-> Result<()> {
    let (cluster, urls) = group_with_a_damaged_member(guards_that_do_not_compare()).await?;
    let clients = clients(&cluster).await?;
    for (number, client) in clients.iter().enumerate() {
        ensure!(if number % 2 == 0 { client.has(NAME).await? } else { scan(client).await? == 1 });
    }
    let client = &clients[0];
    eventually("the member is named", async || {
        ensure!(client.has(NAME).await?);
        Ok(client.0.problems().await.concat().contains(&format!("one is {}, ", urls[0])))
    })
    .await?;
    assert!(matches!(client.0.confirm_current().await, Err(Error::MembersDisagree { .. })));

    // With one sound member against the damaged one, there is no answer.
    cluster.kill(MEMBERS[2]).await?;
    assert!(matches!(scan(client).await, Err(Error::MembersDisagree { .. })));
    let undecided = Notebook::open(&cluster).await?;
    assert!(matches!(undecided.has(NAME).await, Err(error) if error.to_string().contains(" or ")));
    cluster.start(MEMBERS[2]).await?;
    eventually("one member is named, and not two", async || {
        ensure!(undecided.has(NAME).await?);
        let problems = undecided.0.problems().await;
        Ok(matches!(&problems[..], [only] if only.contains(&format!("one is {}, ", urls[0]))))
    })
    .await?;

    cluster.kill(MEMBERS[0]).await?;
    cluster.empty_disk(MEMBERS[0])?;
    cluster.start(MEMBERS[0]).await?;
    eventually("the alarm ends", async || Ok(client.0.problems().await.is_empty())).await?;
    client.0.confirm_current().await?;
    cluster.kill(MEMBERS[1]).await?;
    ensure!(client.has(NAME).await?);
    Ok(())
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn without_a_second_members_confirmation_the_same_damage_hides_the_record() -> Result<()> {
    let (cluster, _) = group_with_a_damaged_member(guards_that_do_not_compare()).await?;
    let mut misses = 0;
    for client in clients(&cluster).await? {
        let _planted = tessera_runtime::simulation::enter(0, Some("BUG_ONE_MEMBER_IS_BELIEVED"));
        misses += usize::from(!client.has(NAME).await?);
    }
    assert!(misses > 0);
    Ok(())
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn a_write_that_two_sound_members_refuse_is_not_acknowledged() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, guards_that_do_not_compare()).await?;
    // The damaged member makes a note again whoever answers, so each can be misjudged only once.
    let names: Vec<_> = (0..CLIENTS).map(|number| format!("{NAME}{number}")).collect();
    let notebook = Notebook::open(&cluster).await?;
    future::try_join_all(names.iter().map(|name| notebook.write(name))).await?;
    flush(&cluster, 0)?;
    cluster.kill(MEMBERS[0]).await?;
    flip(&cluster, 0, IN_THE_KEY)?;
    cluster.start(MEMBERS[0]).await?;
    for (client, name) in clients(&cluster).await?.iter().zip(&names) {
        ensure!(client.write(name).await.is_err(), "the damaged member was believed");
    }
    Ok(())
}

#[tokio::test]
async fn a_write_that_two_sound_members_take_is_not_called_a_conflict() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (writers, mut writes) = (clients(&cluster).await?, Vec::new());
    for (number, writer) in writers.iter().enumerate() {
        let key = Key::new(Partition(0)).with(&format!("{number:08}")[..]);
        let mut transaction = Transaction::new(Partition(0));
        transaction.put(&key, &Note);
        let version = writer.0.commit(transaction).await?.version();
        let mut transaction = Transaction::new(Partition(0));
        transaction.require(&key, version);
        transaction.put(&key, &Note);
        writes.push(writer.0.commit(transaction));
    }
    flush(&cluster, 0)?;
    flip(&cluster, 0, IN_THE_VERSION)?;
    for outcome in future::try_join_all(writes).await? {
        ensure!(outcome.is_committed(), "the damaged member was believed");
    }
    Ok(())
}

#[tokio::test]
async fn the_guard_replaces_a_member_whose_records_differ_from_the_other_twos() -> Result<()> {
    let (_cluster, urls) = group_with_a_damaged_member(Options::default()).await?;
    let own_keys = ["get", "p", "q", "--keys-only", "--consistency=s"];
    let is_mended =
        async || Ok(etcdctl(&urls[..1], &own_keys).is_ok_and(|it| it.contains("note/")));
    eventually("the member has the note again", is_mended).await
}

#[tokio::test]
async fn a_rolling_restart_beside_a_damaged_leader_replaces_only_that_leader() -> Result<()> {
    let (cluster, [damaged, one, other]) = group_with_a_damaged_leader(IN_THE_KEY).await?;
    let urls = cluster.etcd_config().groups.remove(0);
    let members = etcdctl(&urls, &["member", "list"])?;
    for healthy in [one, other] {
        restart(&cluster, healthy).await?;
        assert_eq!(etcdctl(&urls, &["member", "list"])?, members, "a healthy member was replaced");
    }
    restart(&cluster, damaged).await?;
    eventually("it has the note again", async || Ok(holds_the_note(&cluster, damaged))).await
}

#[tokio::test]
async fn a_member_that_was_long_stopped_is_not_filled_from_a_damaged_leader() -> Result<()> {
    let (cluster, [leader, follower, _]) = group_with_a_damaged_leader(IN_THE_KEY).await?;
    leave_behind(&cluster, follower, leader).await?;
    ensure!(holds_the_note(&cluster, follower));
    Ok(())
}

/// Pauses a follower for more writes than etcd keeps, and wakes it once `sound` leads.
async fn pause_until_led_by(cluster: &Cluster, follower: usize, sound: usize) -> Result<()> {
    let url = &cluster.etcd_config().groups[0][sound..=sound];
    cluster.pause(MEMBERS[follower])?;
    lengthen_log(&url[0], ENTRIES_BEYOND_THE_LOG).await?;
    let leads = async || Ok(etcdctl(url, &["endpoint", "status"])?.contains(", true, "));
    eventually("the sound member leads", leads).await?;
    cluster.resume(MEMBERS[follower])?;
    // After it is sent a database, etcd refuses writes until it has applied one from another member.
    let catches_up = async || Ok(takes_a_write(cluster, sound) && takes_a_write(cluster, follower));
    eventually("the follower catches up", catches_up).await
}

pub(crate) async fn give_the_lead_to(cluster: &Cluster, member: usize) -> Result<()> {
    let urls = cluster.etcd_config().groups.remove(0);
    let give = || {
        let status = etcdctl(&urls[member..=member], &["endpoint", "status"])?;
        etcdctl(&urls, &["move-leader", status.split(", ").nth(1).unwrap_or_default()])
    };
    eventually("it leads", async || Ok(give().is_ok())).await
}

fn takes_a_write(cluster: &Cluster, member: usize) -> bool {
    etcdctl(&cluster.etcd_config().groups[0][member..=member], &["del", "never"]).is_ok()
}

#[tokio::test]
async fn a_damaged_leader_gives_way_while_a_follower_is_paused_and_is_then_replaced() -> Result<()>
{
    let (cluster, [damaged, paused, sound]) = group_with_a_damaged_leader(IN_THE_KEY).await?;
    pause_until_led_by(&cluster, paused, sound).await?;
    ensure!(holds_the_note(&cluster, paused));
    eventually("it has the note again", async || Ok(holds_the_note(&cluster, damaged))).await
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn a_damaged_leader_is_replaced_although_its_guard_has_missed_a_followers_absence()
-> Result<()> {
    let options = Options { etcd_flags: vec!["--snapshot-count=10".into()], ..Options::default() };
    let mut cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    Notebook::open(&cluster).await?.write(NAME).await?;
    let [damaged, paused, sound] = [0, 1, 2];
    let (held, gates) = guards_held_at(&["guard.look"])?;
    cluster.set_environment(held.environment);
    restart(&cluster, damaged).await?;
    let is_held = async || Ok(gates.path().join("guard.look.reached").exists());
    eventually("its guard stands still", is_held).await?;
    give_the_lead_to(&cluster, damaged).await?;
    flush(&cluster, damaged)?;
    flip(&cluster, damaged, IN_THE_KEY)?;

    pause_until_led_by(&cluster, paused, sound).await?;
    ensure!(!holds_the_note(&cluster, damaged));
    fs::remove_file(gates.path().join("guard.look"))?;
    eventually("it has the note again", async || Ok(holds_the_note(&cluster, damaged))).await
}

/// Guards that never get past these gates, which are closed for as long as the folder lasts.
pub(crate) fn guards_held_at(gates: &[&str]) -> Result<(Options, TempDir)> {
    let folder = TempDir::new()?;
    gates.iter().try_for_each(|gate| fs::write(folder.path().join(gate), ""))?;
    let environment = [("TESSERA_GATES".into(), folder.path().display().to_string())].into();
    Ok((Options { environment, ..Options::default() }, folder))
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn a_damaged_leader_loses_the_lead_although_its_own_guard_stands_still() -> Result<()> {
    let (options, _gates) = guards_held_at(&["guard.read_own"])?;
    let (cluster, [_, paused, sound]) = damage_the_leader(IN_THE_KEY, options).await?;
    pause_until_led_by(&cluster, paused, sound).await?;
    ensure!(holds_the_note(&cluster, paused));
    Ok(())
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn a_member_takes_no_damaged_database_although_every_guard_stands_still() -> Result<()> {
    let gates = ["guard.read_own", "guard.read_leader", "guard.read_sent"];
    let (options, gates) = guards_held_at(&gates)?;
    let (cluster, [leader, paused, sound]) = damage_the_leader(IN_THE_KEY, options).await?;
    cluster.pause(MEMBERS[paused])?;
    lengthen_log(&cluster.etcd_config().groups[0][leader], 2 * ENTRIES_BEYOND_THE_LOG).await?;
    cluster.resume(MEMBERS[paused])?;
    let folder = cluster.data(MEMBERS[paused]).join("etcd/member");
    let is_sent = async || {
        let inode = |name| folder.join(name).metadata().map(|it| it.ino());
        let mut names = fs::read_dir(folder.join("snap"))?.flatten().map(|it| it.file_name());
        let has_arrived = names.any(|name| name.to_string_lossy().ends_with(".snap.db"));
        Ok(has_arrived || inode("snap/db")? != inode("own.db")?)
    };
    eventually("it is sent a database", is_sent).await?;
    let catches_up = async || Ok(takes_a_write(&cluster, sound) && takes_a_write(&cluster, paused));
    ensure!(!catches_up().await?, "it went on without its guard");

    fs::remove_file(gates.path().join("guard.read_sent"))?;
    eventually("it catches up", catches_up).await?;
    ensure!(holds_the_note(&cluster, paused));
    Ok(())
}

/// Restarts a follower, which falls far behind only after its guard has looked at the other two.
async fn leave_behind_as_it_starts(
    cluster: &Cluster,
    gates: &TempDir,
    [leader, follower, _]: [usize; 3],
) -> Result<()> {
    let gate = gates.path().join("guard.start");
    fs::write(&gate, "")?;
    let fall_behind = async {
        let is_held = async || Ok(gates.path().join("guard.start.reached").exists());
        eventually("its guard is about to start it", is_held).await?;
        lengthen_log(&cluster.etcd_config().groups[0][leader], ENTRIES_BEYOND_THE_LOG).await?;
        Ok(fs::remove_file(&gate)?)
    };
    future::try_join(restart(cluster, follower), fall_behind).await.map(drop)
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn a_member_that_is_starting_takes_no_damaged_database() -> Result<()> {
    let (options, gates) = guards_held_at(&["guard.read_own", "guard.read_leader"])?;
    let (cluster, places @ [_, starting, sound]) = damage_the_leader(IN_THE_KEY, options).await?;
    leave_behind_as_it_starts(&cluster, &gates, places).await?;
    let catches_up =
        async || Ok(takes_a_write(&cluster, sound) && takes_a_write(&cluster, starting));
    eventually("it catches up", catches_up).await?;
    ensure!(holds_the_note(&cluster, starting));
    Ok(())
}

/// Whether a signal has stopped this member's etcd.
fn is_stopped(cluster: &Cluster, member: usize) -> Result<bool> {
    let flag = format!("--data-dir={}\0", cluster.data(MEMBERS[member]).join("etcd").display());
    Ok(fs::read_dir("/proc")?.flatten().any(|process| {
        let read = |name| fs::read_to_string(process.path().join(name)).unwrap_or_default();
        read("cmdline").contains(&flag) && read("status").contains("T (stopped)")
    }))
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn a_database_waits_for_a_guard_that_has_stood_still_since_it_started_etcd() -> Result<()> {
    let (options, gates) = guards_held_at(&[])?;
    let options = Options { etcd_flags: vec!["--snapshot-count=10".into()], ..options };
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let gate = gates.path().join("guard.watch");
    fs::write(&gate, "")?;
    let waits = async {
        eventually("it waits for its guard", async || is_stopped(&cluster, 0)).await?;
        Ok(fs::remove_file(&gate)?)
    };
    cluster.kill(MEMBERS[0]).await?;
    lengthen_log(&cluster.etcd_config().groups[0][1], ENTRIES_BEYOND_THE_LOG).await?;
    future::try_join(cluster.start(MEMBERS[0]), waits).await?;
    // Only a guard that has taken the file for new lets etcd go on.
    eventually("it catches up", async || Ok(takes_a_write(&cluster, 0))).await
}

/// The member that is returned is the only sound one. It is stopped, and far behind.
async fn group_that_has_left_its_good_copy_behind() -> Result<(Cluster, TempDir, usize)> {
    let (options, gates) = guards_held_at(&["guard.read_own", "guard.read_leader"])?;
    let (cluster, [leader, follower, good]) = damage_the_leader(IN_THE_KEY, options).await?;
    flush(&cluster, follower)?;
    flip(&cluster, follower, IN_THE_KEY)?;
    flush(&cluster, good)?;
    cluster.kill(MEMBERS[good]).await?;
    lengthen_log(&cluster.etcd_config().groups[0][leader], ENTRIES_BEYOND_THE_LOG).await?;
    Ok((cluster, gates, good))
}

/// It ends by following "Members hold different records" in `docs/operate/runbooks.md`.
#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn the_last_good_copy_is_given_up_only_on_an_operators_word() -> Result<()> {
    let (cluster, _gates, good) = group_that_has_left_its_good_copy_behind().await?;
    let (disk, log) = (Disk(cluster.data(MEMBERS[good])), cluster.log_file(MEMBERS[good]));
    let database = || disk.0.join("etcd/member/snap/db").metadata().map(|it| it.ino());
    let own = database()?;
    // This word is given before anyone knows of the damage.
    disk.vouch()?;
    let complaints =
        || fs::read_to_string(&log).map(|it| it.matches("is sent no sound database").count());
    let refuses = async || {
        ensure!(database()? == own, "it has taken a damaged database");
        Ok(complaints()? > 0)
    };
    tokio::select! {
        Err(error) = cluster.start(MEMBERS[good]) => return Err(error),
        refused = eventually("it stays out", refuses) => refused?,
    }

    // A word is lost if it is given just as the member starts on another ground.
    let mut answered = 0;
    let gives_way = async || {
        if complaints()? > answered {
            answered = complaints()?;
            disk.vouch()?;
        }
        Ok(database()? != own)
    };
    eventually("it takes what it is sent", gives_way).await
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn an_empty_member_is_filled_although_both_others_are_damaged() -> Result<()> {
    let (cluster, _gates, emptied) = group_that_has_left_its_good_copy_behind().await?;
    cluster.empty_disk(MEMBERS[emptied])?;
    cluster.start(MEMBERS[emptied]).await?;
    eventually("it serves", async || Ok(takes_a_write(&cluster, emptied))).await
}

#[tokio::test]
async fn an_empty_member_is_filled_although_the_leaders_history_is_damaged() -> Result<()> {
    let (cluster, [leader, emptied, _]) = group_with_a_damaged_leader(IN_THE_KEY).await?;
    let url = &cluster.etcd_config().groups[0][leader..=leader];
    etcdctl(url, &["del", "p", "q"])?;
    lengthen_log(&url[0], ENTRIES_BEYOND_THE_LOG).await?;
    cluster.kill(MEMBERS[emptied]).await?;
    cluster.empty_disk(MEMBERS[emptied])?;
    cluster.start(MEMBERS[emptied]).await?;
    eventually("it serves", async || Ok(takes_a_write(&cluster, emptied))).await
}

#[tokio::test]
async fn a_member_starts_although_etcd_sets_a_broken_file_aside() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    cluster.kill(MEMBERS[0]).await?;
    let file = cluster.data(MEMBERS[0]).join("etcd/member/snap/0000000000000009-0000000000000099");
    fs::write(file.with_extension("snap"), "")?;
    cluster.start(MEMBERS[0]).await?;
    eventually("it serves", async || Ok(takes_a_write(&cluster, 0))).await?;
    ensure!(file.with_extension("snap.broken").exists());
    Ok(())
}

#[tokio::test]
async fn a_member_takes_a_sound_database_without_a_restart() -> Result<()> {
    let options = Options { etcd_flags: vec!["--snapshot-count=10".into()], ..Options::default() };
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let (notebook, name) = (Notebook::open(&cluster).await?, cluster.etcd_leader(0).await?);
    // Notes of many sizes give the database branches, and leaves of several pages.
    let names: Vec<_> = (0..300).map(|it| format!("{it}-{}", "x".repeat(10 * it))).collect();
    future::try_join_all(names.iter().map(|name| notebook.write(name))).await?;
    notebook.0.delete_all(Key::<Note>::new(Partition(0)).with(&names[7][..])).await?;
    let leader = MEMBERS.iter().position(|member| *member == name).expect("it is a member");
    let paused = (leader + 1) % 3;
    cluster.pause(MEMBERS[paused])?;
    lengthen_log(&cluster.etcd_config().groups[0][leader], 2 * ENTRIES_BEYOND_THE_LOG).await?;
    cluster.resume(MEMBERS[paused])?;
    let log = || fs::read_to_string(cluster.log_file(MEMBERS[paused]));
    eventually("it takes it", async || Ok(log()?.contains("has a new database"))).await?;
    ensure!(log()?.matches("starting etcd").count() == 1);
    Ok(())
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn the_last_good_copy_is_not_left_behind_however_long_the_guards_take_to_read() -> Result<()>
{
    let (options, _gates) = guards_held_at(&["guard.read_own", "guard.read_leader"])?;
    let (cluster, [leader, filled, good]) = damage_the_leader(IN_THE_KEY, options).await?;
    let url = &cluster.etcd_config().groups[0][leader];
    let has_said =
        |words| anyhow::Ok(fs::read_to_string(cluster.log_file(MEMBERS[filled]))?.contains(words));
    flush(&cluster, filled)?;
    cluster.pause(MEMBERS[filled])?;
    // What was on its way to the paused member must not bring it back within the log.
    lengthen_log(url, 2 * ENTRIES_BEYOND_THE_LOG).await?;
    cluster.resume(MEMBERS[filled])?;
    eventually("it is sent a database", async || has_said("has a new database")).await?;
    let kept = fs::read(cluster.data(MEMBERS[filled]).join("etcd/member/own.db"))?;
    ensure!(kept.windows(5).any(|text| text == b"note/"), "it has not kept its own");

    cluster.pause(MEMBERS[good])?;
    tokio::select! {
        _ = lengthen_log(url, ENTRIES_WITHIN_THE_LOG) => {}
        stopped = eventually("the member stops", async || has_said("waits for it")) => stopped?,
    }
    eventually("the group takes no more writes", async || Ok(!takes_a_write(&cluster, leader)))
        .await?;
    cluster.resume(MEMBERS[good])?;
    eventually("all are back", async || Ok((0..3).all(|it| takes_a_write(&cluster, it)))).await?;
    ensure!(holds_the_note(&cluster, good));
    Ok(())
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn a_guard_does_not_rest_until_it_has_read_a_new_database() -> Result<()> {
    let (options, gates) = guards_held_at(&["guard.read_own", "guard.rest"])?;
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let has_said =
        |words| anyhow::Ok(fs::read_to_string(cluster.log_file(MEMBERS[0]))?.contains(words));
    let url = &cluster.etcd_config().groups[0][..1];
    eventually("it is defragmented", async || Ok(etcdctl(url, &["defrag"]).is_ok())).await?;
    eventually("the guard sees that", async || has_said("has a new database")).await?;

    MEMBERS[1..].iter().try_for_each(|member| cluster.pause(member))?;
    // A process stops only some time after its signal.
    eventually("they have stopped", async || Ok(etcdctl(url, &["del", "never"]).is_err())).await?;
    fs::remove_file(gates.path().join("guard.read_own"))?;
    eventually("a first reading fails", async || has_said("cannot be read yet")).await?;
    MEMBERS[1..].iter().try_for_each(|member| cluster.resume(member))?;
    eventually("a later one passes", async || has_said("has passed its checksums")).await
}

#[tokio::test]
async fn two_damaged_members_do_not_leave_the_only_good_copy_behind() -> Result<()> {
    let (cluster, [leader, follower, good]) = group_with_a_damaged_leader(IN_THE_KEY).await?;
    flush(&cluster, follower)?;
    flip(&cluster, follower, IN_THE_KEY)?;
    let has_said =
        |words| anyhow::Ok(fs::read_to_string(cluster.log_file(MEMBERS[leader]))?.contains(words));
    // Few enough writes that the follower keeps its own database.
    cluster.pause(MEMBERS[follower])?;
    let urls = cluster.etcd_config().groups.remove(0);
    lengthen_log(&urls[good], ENTRIES_WITHIN_THE_LOG).await?;
    eventually("the leader finds its damage", async || has_said("fail their checksums")).await?;
    cluster.resume(MEMBERS[follower])?;
    eventually("it finds the other's", async || has_said("only one member is sound")).await?;

    cluster.pause(MEMBERS[good])?;
    tokio::select! {
        _ = lengthen_log(&urls[follower], ENTRIES_WITHIN_THE_LOG) => {}
        stopped = eventually("the leader stops", async || has_said("waits for it")) => stopped?,
    }
    eventually("the group takes no more writes", async || Ok(!takes_a_write(&cluster, follower)))
        .await?;
    cluster.resume(MEMBERS[good])?;
    eventually("all are back", async || Ok((0..3).all(|it| takes_a_write(&cluster, it)))).await?;
    ensure!(holds_the_note(&cluster, good));
    Ok(())
}

/// The first two members that are returned have the same damage, as if no guard had been in time.
async fn group_whose_leader_has_passed_damage_on(spot: Spot) -> Result<(Cluster, [usize; 3])> {
    let (mut cluster, places @ [leader, follower, _]) =
        damage_the_leader(spot, guards_that_do_not_compare()).await?;
    leave_behind(&cluster, follower, leader).await?;
    cluster.set_environment(Options::default().environment);
    Ok((cluster, places))
}

/// It ends by following "Members hold different records" in `docs/operate/runbooks.md`.
#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn two_members_with_the_same_damage_do_not_outvote_the_good_copy() -> Result<()> {
    for spot in [IN_THE_KEY, IN_THE_VALUE] {
        let (cluster, [leader, follower, good]) =
            group_whose_leader_has_passed_damage_on(spot).await?;
        let (client, urls) = (Notebook::open(&cluster).await?, &cluster.etcd_config().groups[0]);
        ensure!(client.has(NAME).await?);
        let problems = client.0.problems().await.concat();
        ensure!(!problems.contains(&format!("{},", urls[good])), "{problems}");

        for damaged in [follower, leader] {
            cluster.kill(MEMBERS[damaged]).await?;
            cluster.empty_disk(MEMBERS[damaged])?;
            cluster.start(MEMBERS[damaged]).await?;
        }
        let client = Notebook::open(&cluster).await?;
        ensure!(client.has(NAME).await? && client.0.problems().await.is_empty());
    }
    Ok(())
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn the_guard_keeps_the_good_copy_although_the_other_two_agree() -> Result<()> {
    let (cluster, [.., good]) = group_whose_leader_has_passed_damage_on(IN_THE_KEY).await?;
    restart(&cluster, good).await?;
    ensure!(holds_the_note(&cluster, good));
    Ok(())
}

#[tokio::test]
async fn a_key_that_is_damaged_in_every_copy_stops_collection() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let cell = S3::start().await?;
    let (node, _config) = node_on(&cluster, &cell).await?;
    let model = Client::new(&node.url).token(&node.operator.token).model("ada/model");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "weights.bin", noise(1, MIB)).await?;
    (0..3).try_for_each(|member| flush(&cluster, member))?;
    cluster.down().await?;
    (0..3).try_for_each(|member| flip(&cluster, member, IN_THE_KEY_OF_A_ROOT))?;
    cluster.up().await?;

    let packs = cell.packs();
    let outcome = node.operator.run(&["gc", "run", "--grace", "0s"]).await;
    ensure!(cell.packs() == packs, "the file's chunks were deleted");
    ensure!(outcome.is_err_and(|error| format!("{error:#}").contains("fail their checksums")));
    Ok(())
}

/// Has each writer put a note of its own, on no condition.
async fn each_puts(writers: &[Notebook], name: &str) -> Result<()> {
    let puts = writers.iter().enumerate().map(|(number, writer)| async move {
        writer.0.put(&Key::new(Partition(0)).with(&format!("{name}{number}")[..]), &Note).await
    });
    Ok(future::try_join_all(puts).await.map(drop)?)
}

/// Writers that have each put one note, and whose fences are too high in the first member's copy.
async fn writers_with_damaged_fences() -> Result<(Cluster, Vec<Notebook>)> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let urls = cluster.etcd_config().groups.remove(0);
    let writers = future::try_join_all((0..CLIENTS).map(|_| Notebook::open(&cluster))).await?;
    each_puts(&writers, "first").await?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    for run in etcdctl(&urls, &["get", "--prefix", "batches/", "--keys-only"])?.split_whitespace() {
        let key = BASE64_STANDARD.encode(run.replace("batches", "fences"));
        let fence = serde_json::json!({"key": key, "value": BASE64_STANDARD.encode([0; 8])});
        let put = http.post(format!("{}/v3/kv/put", urls[0])).body(fence.to_string());
        put.send().await?.error_for_status()?;
    }
    flush(&cluster, 0)?;
    flip(&cluster, 0, IN_THE_NUMBER_OF_A_FENCE)?;
    Ok((cluster, writers))
}

#[tokio::test]
async fn a_member_whose_fence_is_damaged_has_no_applied_write_called_a_conflict() -> Result<()> {
    let (_cluster, writers) = writers_with_damaged_fences().await?;
    // Each writer's commits are spread over many batches, so that one ends the round of others.
    let writes = writers.iter().enumerate().flat_map(|(number, writer)| {
        (0..20).map(move |note| async move {
            tokio::time::sleep(std::time::Duration::from_millis(note)).await;
            writer.write(&format!("second{number}-{note}")).await
        })
    });
    future::try_join_all(writes).await.map(drop)
}

#[tokio::test]
async fn a_member_whose_fence_is_damaged_has_no_write_sent_without_end() -> Result<()> {
    let (cluster, writers) = writers_with_damaged_fences().await?;
    each_puts(&writers, "second").await?;
    let urls = cluster.etcd_config().groups.remove(0);
    let fields = etcdctl(&urls[1..2], &["get", "p", "q", "--keys-only", "--write-out=fields"])?;
    let puts: Vec<_> = fields.lines().filter_map(|it| it.strip_prefix("\"Version\" : ")).collect();
    // After any unknown outcome, `Metadata::commit` may send a write up to eight times.
    let is_within_limit = |times: &&str| times.parse::<u32>().is_ok_and(|times| times <= 8);
    ensure!(puts.len() == 2 * CLIENTS && puts.iter().all(is_within_limit), "{puts:?}");
    Ok(())
}

#[tokio::test]
async fn a_key_that_another_program_has_put_does_not_stop_collection() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write(NAME).await?;
    for key in ["p", "ping", "probe/health"] {
        etcdctl(
            &cluster.etcd_config().groups[0],
            &["put", key, "a value of some length, in words"],
        )?;
    }
    Ok(notebook.0.check_replicas().await?)
}

#[tokio::test]
async fn the_guard_replaces_a_member_that_votes_and_applies_nothing() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    flush(&cluster, 0)?;
    cluster.kill(MEMBERS[0]).await?;
    flip(&cluster, 0, IN_THE_APPLIED_INDEX)?;
    notebook.write(NAME).await?;
    cluster.start(MEMBERS[0]).await?;
    ensure!(holds_the_note(&cluster, 0));
    Ok(())
}

#[tokio::test]
async fn the_guard_replaces_a_member_that_has_skipped_the_latest_writes() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    flush(&cluster, 0)?;
    cluster.kill(MEMBERS[0]).await?;
    flip_bits(&cluster, 0, AT_THE_END_OF_THE_APPLIED_INDEX, 0x80)?;
    notebook.write(NAME).await?;
    drop(notebook);
    lengthen_log(&cluster.etcd_config().groups[0][1], 200).await?;
    cluster.start(MEMBERS[0]).await?;
    ensure!(holds_the_note(&cluster, 0));
    Ok(())
}

#[tokio::test]
async fn a_glance_at_a_damaged_copy_is_answered_by_the_other_two() -> Result<()> {
    let (cluster, _) = group_with_a_damaged_leader(IN_THE_VALUE).await?;
    let key = Key::<Note>::new(Partition(0)).with(NAME);
    for client in clients(&cluster).await? {
        client.0.glance().get(&key).await?;
    }
    Ok(())
}

#[tokio::test]
async fn one_members_false_count_of_progress_does_not_stop_the_group() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    Notebook::open(&cluster).await?.write(NAME).await?;
    cluster.kill(MEMBERS[2]).await?;
    flush(&cluster, 0)?;
    // After the key come two revisions and the count, each of one byte behind its tag.
    flip_bits(&cluster, 0, ("\x05quota", 11), 0x40)?;
    for (number, client) in clients(&cluster).await?.iter().enumerate() {
        client.write(&number.to_string()).await?;
        ensure!(client.has(NAME).await?);
    }
    Ok(())
}

/// The URL of a proxy whose answers come some milliseconds late.
async fn slightly_slower(url: &str) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (ours, theirs) = (listener.local_addr()?, url.replace("http://", ""));
    tokio::spawn(async move {
        while let (Ok((client, _)), Ok(member)) =
            (listener.accept().await, TcpStream::connect(&theirs).await)
        {
            let [(mut from_client, mut to_client), (mut from_member, mut to_member)] =
                [client, member].map(|it| {
                    it.set_nodelay(true).ok();
                    it.into_split()
                });
            tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_member).await });
            tokio::spawn(async move {
                let mut bytes = vec![0; 1 << 16];
                while from_member.peek(&mut bytes).await? > 0 {
                    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
                    let length = from_member.read(&mut bytes).await?;
                    to_client.write_all(&bytes[..length]).await?;
                }
                anyhow::Ok(())
            });
        }
    });
    Ok(format!("http://{ours}"))
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn a_record_that_the_two_quicker_members_lack_is_found_in_the_third() -> Result<()> {
    let (cluster, mut urls) = group_with_a_damaged_member(guards_that_do_not_compare()).await?;
    flush(&cluster, 1)?;
    cluster.kill(MEMBERS[1]).await?;
    flip(&cluster, 1, IN_THE_KEY)?;
    cluster.start(MEMBERS[1]).await?;
    urls[2] = slightly_slower(&urls[2]).await?;
    let mut found = 0;
    eventually("ten new clients have found it", async || {
        let client = Notebook(Metadata::new(EtcdEngine::connect(naming([urls.clone()])).await?, 1));
        let (began, has_it) = (std::time::Instant::now(), client.has(NAME).await?);
        // On a busy machine the third member may miss its grace.
        ensure!(has_it || began.elapsed().as_millis() >= 25, "the third member was not awaited");
        found += usize::from(has_it);
        Ok(found == 10)
    })
    .await
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn a_record_that_two_members_lack_is_found_although_the_third_had_vouched_for_its_absence()
-> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, guards_that_do_not_compare()).await?;
    let mut urls = cluster.etcd_config().groups.remove(0);
    urls[2] = slightly_slower(&urls[2]).await?;
    let client = Notebook(Metadata::new(EtcdEngine::connect(naming([urls])).await?, 1));
    for _ in 0..50 {
        ensure!(!client.has(NAME).await?);
    }
    Notebook::open(&cluster).await?.write(NAME).await?;
    for member in [0, 1] {
        flush(&cluster, member)?;
        cluster.kill(MEMBERS[member]).await?;
        flip(&cluster, member, IN_THE_KEY)?;
        cluster.start(MEMBERS[member]).await?;
    }
    // A read over a new connection is not answered by a pair.
    for _ in 0..20 {
        ensure!(!client.has("another").await?);
    }
    eventually("it is found", async || Ok(client.has(NAME).await?)).await
}

#[tokio::test]
#[should_panic = "known issue"]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
async fn known_issue_two_damaged_members_are_believed() {
    let read = async {
        let (cluster, urls) = group_with_a_damaged_member(guards_that_do_not_compare()).await?;
        flush(&cluster, 1)?;
        cluster.kill(MEMBERS[1]).await?;
        flip(&cluster, 1, IN_THE_KEY)?;
        cluster.start(MEMBERS[1]).await?;
        let client = Notebook(Metadata::new(EtcdEngine::connect(naming([urls])).await?, 1));
        cluster.kill(MEMBERS[2]).await?;
        let denies = async || Ok(client.has(NAME).await.is_ok_and(|has_it| !has_it));
        anyhow::Ok(eventually("the record is denied", denies).await)
    };
    assert!(read.await.unwrap().is_err(), "known issue");
}
