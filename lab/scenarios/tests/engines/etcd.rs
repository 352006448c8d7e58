//! The etcd engine, as a client of real groups.

use anyhow::Result;
use futures::future;
use lab_cluster::{Cluster, Options, Shape};
use lab_scenarios::{Relay, eventually};
use tessera_metadata::{
    Error, EtcdEngine, EtcdSettings, EtcdTls, Key, Metadata, Partition, conformance,
};

use crate::{MEMBERS, Note, Notebook, ONE_ETCD_GROUP, etcdctl};

#[tokio::test]
async fn three_groups_conform_and_know_their_places() -> Result<()> {
    let cluster =
        Cluster::temporary(Shape { etcd_groups: 3, ..ONE_ETCD_GROUP }, Options::default()).await?;
    let connect = || EtcdEngine::connect(cluster.etcd_config());
    let (one, other) = tokio::try_join!(connect(), connect())?;
    conformance::run(one.clone(), other).await;
    let metadata = Metadata::new(one, conformance::PARTITIONS);
    assert!(conformance::pages_are_of_one_instant(&metadata, Partition(15)).await > 2);

    let groups = cluster.etcd_config().groups;
    for order in [&[1, 0, 2][..], &[0, 1]] {
        let groups = order.iter().map(|&group| groups[group].clone()).collect();
        let refused = EtcdEngine::connect(EtcdSettings { groups, ..EtcdSettings::default() }).await;
        assert!(matches!(refused, Err(Error::Misconfigured { .. })));
    }
    Ok(())
}

#[tokio::test]
async fn a_bucketed_group_conforms_and_refuses_a_client_that_does_not_bucket() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let config =
        EtcdSettings { bucketed_tables: vec![conformance::TABLE.into()], ..cluster.etcd_config() };
    conformance::run(
        EtcdEngine::connect(config.clone()).await?,
        EtcdEngine::connect(config).await?,
    )
    .await;
    assert!(matches!(
        EtcdEngine::connect(cluster.etcd_config()).await,
        Err(Error::Misconfigured { .. })
    ));
    Ok(())
}

#[tokio::test]
async fn tls_is_demanded_of_both_sides() -> Result<()> {
    let secure = || Cluster::temporary(ONE_ETCD_GROUP, Options { tls: true, ..Options::default() });
    let (cluster, stranger) = tokio::try_join!(secure(), secure())?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write("secret").await?;
    cluster.kill("etcd-0").await?;
    cluster.empty_disk("etcd-0")?;
    cluster.start("etcd-0").await?;
    assert!(notebook.has("secret").await?);

    let (ours, theirs) = (cluster.etcd_config().tls.unwrap(), stranger.etcd_config().tls.unwrap());
    let wrong = [
        EtcdTls { ca: theirs.ca.clone(), ..ours.clone() },
        EtcdTls { ca: ours.ca.clone(), ..theirs },
        EtcdTls { certificate: None, key: None, ..ours },
    ];
    let connect =
        |tls| EtcdEngine::connect(EtcdSettings { tls: Some(tls), ..cluster.etcd_config() });
    assert!(future::join_all(wrong.map(connect)).await.iter().all(Result::is_err));
    Ok(())
}

#[tokio::test]
async fn a_member_that_wakes_far_behind_makes_no_read_stale() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let writer = Notebook::open(&cluster).await?;
    for (member, is_restarted) in [false, true].into_iter().flat_map(|it| MEMBERS.map(|m| (m, it)))
    {
        let (reader, name) = (Notebook::open(&cluster).await?, format!("{member} {is_restarted}"));
        assert!(!reader.has(&name).await?);
        cluster.pause(member)?;
        for number in 0..100 {
            writer.write(&format!("{name} {number}")).await?;
        }
        writer.write(&name).await?;
        let read_on = async {
            loop {
                if !reader.has(&name).await? {
                    anyhow::bail!("{name} is missing");
                }
            }
        };
        let wake = async {
            if is_restarted {
                cluster.kill(member).await?;
                cluster.start(member).await?;
            } else {
                cluster.resume(member)?;
            }
            writer.write(&format!("{name} awake")).await
        };
        tokio::select! {
            biased;
            failed = read_on => return failed,
            woken = wake => woken?,
        }
    }
    Ok(())
}

/// `BUG_ANSWERS_BEFORE_CATCHING_UP` of `reads.pml` would be etcd's, so it is looked for there.
#[tokio::test]
async fn a_restarted_member_has_caught_up_before_its_first_answer() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let writer = Notebook::open(&cluster).await?;
    let urls = cluster.etcd_config().groups.remove(0);
    let http = reqwest::Client::builder().no_proxy().build()?;
    let own_revision = async |url: &str| {
        let own_copy = serde_json::json!({ "key": "AA==", "serializable": true });
        let reply = http.post(format!("{url}/v3/kv/range")).json(&own_copy).send().await.ok()?;
        let reply: serde_json::Value = reply.json().await.ok()?;
        reply["header"]["revision"].as_str()?.parse::<u64>().ok()
    };
    for (member, url) in MEMBERS.into_iter().zip(&urls) {
        cluster.kill(member).await?;
        assert_eq!(own_revision(url).await, None);
        for number in 0..300 {
            writer.write(&format!("{member} {number}")).await?;
        }
        let others = future::join_all(urls.iter().map(|url| own_revision(url))).await;
        let acknowledged = others.into_iter().flatten().max().expect("two members are up");
        let first_answer = async {
            loop {
                if let Some(revision) = own_revision(url).await {
                    return Ok(revision);
                }
            }
        };
        let (first, _) = tokio::try_join!(first_answer, cluster.start(member))?;
        assert!(first >= acknowledged, "{member} answered at {first}, before {acknowledged}");
    }
    Ok(())
}

#[tokio::test]
async fn no_call_fails_while_any_one_member_is_frozen_or_dead() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    let work = async |round: String| {
        let note = async |number| {
            let name = format!("{round} {number}");
            notebook.write(&name).await?;
            anyhow::ensure!(notebook.has(&name).await?, "{name} is missing");
            Ok(())
        };
        future::try_join_all((0..50).map(note)).await
    };
    for member in MEMBERS {
        cluster.pause(member)?;
        work(format!("{member} frozen")).await?;
        cluster.resume(member)?;
        work(format!("{member} awake")).await?;
        cluster.kill(member).await?;
        work(format!("{member} dead")).await?;
        cluster.start(member).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_group_made_anew_under_a_running_client_gives_errors_and_not_absences() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write("precious").await?;

    cluster.down().await?;
    MEMBERS.iter().try_for_each(|member| cluster.empty_disk(member))?;
    cluster.found_etcd_groups()?;
    cluster.up().await?;
    assert!(!Notebook::open(&cluster).await?.has("precious").await?);
    assert!(notebook.has("precious").await.is_err());
    assert!(notebook.write("another").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_group_at_its_quota_says_that_it_is_full_and_still_answers_reads() -> Result<()> {
    let etcd_flags = vec!["--quota-backend-bytes=2000000".into()];
    let cluster =
        Cluster::temporary(ONE_ETCD_GROUP, Options { etcd_flags, ..Options::default() }).await?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write("early").await?;
    let mut refusal = None;
    for number in 0..1000 {
        refusal = notebook.write(&format!("{number:020000}")).await.err();
        if refusal.is_some() {
            break;
        }
    }
    let refusal = refusal.expect("ten times the quota was accepted");
    assert!(matches!(refusal.downcast_ref(), Some(Error::Full)), "{refusal}");
    assert!(notebook.has("early").await?);
    assert!(Notebook::open(&cluster).await?.has("early").await?);
    Ok(())
}

#[tokio::test]
async fn a_glance_finds_an_old_record_whichever_member_is_frozen() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let settings = EtcdSettings { bucketed_tables: vec!["note".into()], ..cluster.etcd_config() };
    let notebook = Notebook(Metadata::new(EtcdEngine::connect(settings).await?, 1));
    let (glance, table) = (notebook.0.glance(), Key::<Note>::new(Partition(0)));
    let key = table.clone().with("old");
    notebook.write("old").await?;
    for member in MEMBERS {
        // A member may lag for any time, but not for ever.
        while glance.get(&key).await?.is_none() {}
        cluster.pause(member)?;
        while glance.scan(&table, None, 2).await?.len() != 1 {}
        cluster.resume(member)?;
    }
    Ok(())
}

#[tokio::test]
async fn an_attempt_that_arrives_after_its_write_was_undone_has_no_effect() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (mut settings, key) = (cluster.etcd_config(), Key::new(Partition(0)).with("undone"));
    let (urls, relay) = (settings.groups[0].clone(), Relay::to(&settings.groups[0][0]).await?);
    settings.groups[0][0] = relay.url.clone();
    let other = Notebook::open(&cluster).await?;
    relay.delay("note/undone");
    // Each client chooses at random the member that takes its writes.
    let mut writers = Vec::new();
    while !relay.has_struck() {
        let writer = Metadata::new(EtcdEngine::connect(settings.clone()).await?, 1);
        writer.put(&key, &Note).await?;
        other.0.delete(&key).await?;
        writers.push(writer);
    }

    let progress = || {
        let fields = etcdctl(&urls[1..2], &["get", "quota", "--write-out=fields"])?;
        anyhow::Ok(fields.lines().find(|line| line.contains("Version")).map(str::to_owned))
    };
    let before = progress()?;
    relay.deliver();
    eventually("the attempt has arrived", async || Ok(progress()? != before)).await?;
    assert!(!other.has("undone").await?);
    Ok(())
}
