//! Real clients, each reading what the others wrote.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use lab_cluster::{Cluster, Node, Options, Shape};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Kind, RealClient, User};
use lab_tools::python::XET_1_8;
use lab_tools::s3;
use serde_json::json;

use crate::Site;

pub(crate) const CLIENTS: [&str; 5] = ["boto3", "aws", "rclone", "s5cmd", "s3fs"];
/// Each client is set to send the first in parts.
const FILES: [(&str, usize); 3] = [("large.bin", 17 * MIB), ("a b/é+1.txt", 900), ("empty", 0)];

const BOTO3: &str = "\
import boto3, pathlib, sys
verb, prefix, folder = sys.argv[1:]
bucket, folder = boto3.resource('s3').Bucket('weights'), pathlib.Path(folder)
if verb == 'put':
    for path in filter(pathlib.Path.is_file, folder.rglob('*')):
        bucket.upload_file(path, f'{prefix}/{path.relative_to(folder)}')
else:
    for entry in bucket.objects.filter(Prefix=prefix + '/'):
        path = folder / entry.key.removeprefix(prefix + '/')
        path.parent.mkdir(parents=True, exist_ok=True)
        bucket.download_file(entry.key, path)
";

const S3FS: &str = "\
import s3fs, sys
verb, source, target = sys.argv[1:]
options = {'chunksize': 5 << 20} if verb == 'put' else {}
getattr(s3fs.S3FileSystem(), verb)(source, target, recursive=True, **options)
";

/// Has a client `put` a local folder under a prefix, or `get` it from there.
async fn transfer(site: &Site, client: &str, verb: &str, prefix: &str, folder: &str) -> Result<()> {
    let scheme = if client == "rclone" { ":s3:" } else { "s3://" };
    let (local, remote) = (&format!("{folder}/"), &format!("{scheme}weights/{prefix}/"));
    let (from, to) = if verb == "put" { (local, remote) } else { (remote, local) };
    let done = match client {
        "boto3" => site.run(s3::boto3()?.python(), &["-c", BOTO3, verb, prefix, folder]).await,
        "aws" => site.run(s3::boto3()?.command("aws"), &["s3", "sync", from, to]).await,
        "s3fs" => site.run(s3::s3fs()?.python(), &["-c", S3FS, verb, from, to]).await,
        "rclone" => {
            let mut rclone = s3::rclone()?.command("rclone");
            rclone.args(["--s3-provider=Other", "--s3-env-auth", "--s3-upload-cutoff=5M"]);
            site.run(rclone, &["--s3-endpoint", &site.endpoint, "copy", from, to]).await
        }
        _ => {
            let from = &format!("{from}*");
            let arguments = ["--endpoint-url", &site.endpoint, "cp", "--part-size=5", from, to];
            site.run(Command::new(s3::s5cmd()?), &arguments).await
        }
    };
    done.map(drop).with_context(|| format!("{client} could not {verb} {prefix}"))
}

fn content(writer: &str, size: usize) -> Vec<u8> {
    noise(writer.bytes().map(u64::from).sum(), size)
}

pub(crate) async fn write(site: &Site, (prefix, writer): (&str, &str)) -> Result<()> {
    let folder = site.home.path().join(format!("by-{writer}"));
    fs::create_dir_all(folder.join("a b"))?;
    for (name, size) in FILES {
        fs::write(folder.join(name), content(writer, size))?;
    }
    transfer(site, writer, "put", prefix, &folder.to_string_lossy()).await
}

pub(crate) async fn read(site: &Site, reader: &str, (prefix, writer): (&str, &str)) -> Result<()> {
    let folder = tempfile::tempdir()?;
    transfer(site, reader, "get", prefix, &folder.path().to_string_lossy()).await?;
    FILES.into_iter().try_for_each(|(name, size)| {
        let compare = || ensure_same(&fs::read(folder.path().join(name))?, &content(writer, size));
        compare().with_context(|| format!("{reader} read {prefix}/{name}"))
    })
}

/// Clients write through one site, and read through the other.
async fn each_reads_what_the_others_wrote(one: &Site, other: &Site) -> Result<()> {
    one.call("steps", "make_the_bucket").await?;
    try_join_all(CLIENTS.map(|writer| write(one, (writer, writer)))).await?;
    for writer in CLIENTS {
        try_join_all(CLIENTS.map(|reader| read(other, reader, (writer, writer)))).await?;
    }
    // This copies the large file part by part.
    let arguments = ["s3", "mv", "--recursive", "s3://weights/rclone", "s3://weights/moved"];
    other.run(s3::boto3()?.command("aws"), &arguments).await?;
    read(one, "rclone", ("moved", "rclone")).await?;
    one.node.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn five_clients_read_what_the_others_wrote() -> Result<()> {
    let site = Site::start().await?;
    each_reads_what_the_others_wrote(&site, &site).await
}

#[tokio::test]
async fn five_clients_read_what_the_others_wrote_on_the_cluster() -> Result<()> {
    let cluster = Cluster::temporary(Shape::default(), Options::default()).await?;
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, cluster.node_configuration(vec![cluster.s3_config(0)])?)?;
    let join = || Site::with(Node::options().args(&["--config", &file.path().to_string_lossy()]));
    let (one, other) = tokio::try_join!(join(), join())?;
    each_reads_what_the_others_wrote(&one, &other).await
}

const THROUGH_THE_HUB: &str = "\
import os
repository = 'ada/weights.s3'
assert hub.get_hf_file_metadata(hub.hf_hub_url(repository, 'aws/large.bin')).xet_file_data
folder = hub.snapshot_download(repository)
api.upload_folder(repo_id=repository, folder_path=f'{folder}/aws', path_in_repo='hub')
before = api.repo_info(repository).sha
for text in (b'one', b'two'):
    api.upload_file(repo_id=repository, path_or_fileobj=text, path_in_repo='aws/note.txt')
    assert open(hub.hf_hub_download(repository, 'aws/note.txt'), 'rb').read() == text
api.delete_folder('aws/a b', repository)
assert [it for it in api.list_repo_files(repository) if it < 'b'] == ['aws/empty', 'aws/large.bin', 'aws/note.txt']
for refused in (
    lambda: hub.hf_hub_download(repository, 'aws/note.txt', revision=before),
    lambda: api.delete_file('aws/empty', repository, parent_commit=before),
    lambda: api.create_tag(repository, tag='v1'),
    lambda: api.create_branch(repository, branch='other'),
):
    try:
        refused()
    except hub.errors.HfHubHTTPError as error:
        assert error.response.status_code < 500, error
    else:
        raise AssertionError('it was not refused')
";

#[tokio::test]
async fn hf_xet_reads_what_s3_wrote_and_the_reverse() -> Result<()> {
    let site = Site::start().await?;
    site.call("steps", "make_the_bucket").await?;
    write(&site, ("aws", "aws")).await?;
    let (endpoint, token) = (site.node.url.clone(), site.node.operator.create_token("ada").await?);
    let library =
        RealClient::new(Kind::Python(XET_1_8), &User { endpoint, name: "ada".into(), token })?;
    library.python(THROUGH_THE_HUB, json!({})).await?;
    read(&site, "rclone", ("hub", "aws")).await
}

#[tokio::test]
async fn an_upload_that_awaits_its_commit_outlives_a_key_of_the_same_bytes() -> Result<()> {
    let site = Site::start().await?;
    site.call("steps", "make_the_bucket").await?;
    write(&site, ("aws", "aws")).await?;
    let (endpoint, token) = (site.node.url.clone(), site.node.operator.create_token("ada").await?);
    let (ada, bytes) = (User { endpoint, name: "ada".into(), token }, content("aws", FILES[0].1));
    let url = ada.upload_url("ada/weights.s3", &bytes).await?.context("it must be sent")?;
    reqwest::Client::new().put(url).body(bytes.clone()).send().await?.error_for_status()?;
    site.run(s3::boto3()?.command("aws"), &["s3", "rm", "s3://weights/aws/large.bin"]).await?;
    site.node.operator.run(&["gc", "run", "--grace", "0s"]).await?;
    ada.commit("ada/weights.s3", &[("aws/large.bin", &bytes)]).await?;
    read(&site, "boto3", ("aws", "aws")).await
}

#[tokio::test]
async fn an_overloaded_gateway_holds_only_the_bodies_of_downloads() -> Result<()> {
    const HELD: &str = "\
import boto3, os
s3, data = boto3.client('s3'), os.urandom(3 << 20)
s3.create_bucket(Bucket='weights')
s3.put_object(Bucket='weights', Key='a', Body=data)
assert s3.head_object(Bucket='weights', Key='a')['ContentLength'] == len(data)
body = s3.get_object(Bucket='weights', Key='a')['Body']
# These bytes only keep it waiting.
start = body.read(300)
open('is-waiting', 'w').close()
assert start + body.read() == data
";
    let site = Site::start().await?;
    let gate = site.node.gates.close("admitting-downloads")?;
    let operator = &site.node.operator;
    let is_overloaded = async || Ok(operator.status().await?["nodes"][0]["overloaded"] == true);
    lab_scenarios::eventually("the gateway is overloaded", is_overloaded).await?;
    let release = async {
        let is_waiting = async || Ok(site.home.path().join("is-waiting").exists());
        lab_scenarios::eventually("the download has had a few bytes", is_waiting).await?;
        assert_eq!(operator.counter("tessera_admission_holds_total").await?, 1);
        gate.open();
        Ok(())
    };
    futures::try_join!(site.run(s3::boto3()?.python(), &["-c", HELD]), release).map(drop)
}
