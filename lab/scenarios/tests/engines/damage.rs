//! One etcd member whose database has a flipped bit.

use std::fs;

use anyhow::{Result, ensure};
use lab_cluster::{Cluster, Options};
use lab_scenarios::eventually;
use tessera_metadata::{Error, EtcdEngine, Key, Metadata, Partition};

use crate::{MEMBERS, Note, Notebook, ONE_ETCD_GROUP, etcdctl};

const NAME: &str = "precious";

/// Enough that the damaged member is all but certain to be some client's first choice.
const CLIENTS: usize = 30;

/// A group in which the first member, now restarted, has a flipped bit in the key of a note.
async fn group_with_a_damaged_member(options: Options) -> Result<(Cluster, Vec<String>)> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    Notebook::open(&cluster).await?.write(NAME).await?;
    let urls = cluster.etcd_config().groups.remove(0);
    // The read makes the member apply the note, and the snapshot makes it write its database.
    etcdctl(&urls[..1], &["get", "label"])?;
    etcdctl(&urls[..1], &["snapshot", "save", &cluster.data("snapshot").to_string_lossy()])?;
    cluster.kill(MEMBERS[0]).await?;

    let file = cluster.data(MEMBERS[0]).join("etcd/member/snap/db");
    let mut bytes = fs::read(&file)?;
    let places: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"note/")).collect();
    ensure!(!places.is_empty());
    places.into_iter().for_each(|place| bytes[place + 1] ^= 1);
    fs::write(file, bytes)?;
    cluster.start(MEMBERS[0]).await?;
    Ok((cluster, urls))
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

/// It ends by following `TesseraMetadataUnsound` in `docs/runbooks.md`.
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
async fn the_guard_replaces_a_member_whose_records_differ_from_the_other_twos() -> Result<()> {
    let (_cluster, urls) = group_with_a_damaged_member(Options::default()).await?;
    let own_keys = ["get", "p", "q", "--keys-only", "--consistency=s"];
    let is_mended =
        async || Ok(etcdctl(&urls[..1], &own_keys).is_ok_and(|it| it.contains("note/")));
    eventually("the member has the note again", is_mended).await
}
