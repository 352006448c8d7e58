//! The tools that training runs use: PyTorch's connector, and version 2 of the aws command.

use std::process::Command;

use anyhow::{Context, Result};
use lab_tools::s3;

use crate::Site;
use crate::clients::{read, write};

const CONNECTOR: &str = "\
import os, random
from s3torchconnectorclient._mountpoint_s3_client import MountpointS3Client
s3 = MountpointS3Client('us-east-1', endpoint=os.environ['AWS_ENDPOINT_URL'], force_path_style=True, max_attempts=1)
sizes = {'.metadata.tmp': 900, '_SUCCESS': 0, '__0_0.distcp': 17 << 20}
files = {'step-1/' + name: random.Random(size).randbytes(size) for name, size in sizes.items()}
for key, data in files.items():
    stream = s3.put_object('weights', key)
    stream.write(data)
    stream.close()
s3.copy_object('weights', 'step-1/.metadata.tmp', 'weights', 'step-1/.metadata')
s3.delete_object('weights', 'step-1/.metadata.tmp')
files['step-1/.metadata'] = files.pop('step-1/.metadata.tmp')
listed = [(it.key, it.size) for page in s3.list_objects('weights', 'step-1/', max_keys=2) for it in page.object_info]
assert listed == sorted((key, len(data)) for key, data in files.items()), listed
for key, data in files.items():
    assert s3.head_object('weights', key).size == len(data)
    assert b''.join(s3.get_object('weights', key)) == data, key
key = 'step-1/__0_0.distcp'
assert b''.join(s3.get_object('weights', key, 5, 9 << 20)) == files[key][5:9 << 20]
";

async fn site_with_a_bucket() -> Result<Site> {
    let site = Site::start().await?;
    site.call("steps", "make_the_bucket").await.map(|()| site)
}

#[tokio::test]
async fn the_client_of_pytorchs_connector_writes_renames_lists_and_reads() -> Result<()> {
    let site = site_with_a_bucket().await?;
    site.run(s3::pytorch_connectors_client()?.python(), &["-c", CONNECTOR]).await.map(drop)
}

#[tokio::test]
#[ignore = "PyTorch takes gigabytes: set TORCH_PYTHON to a Python that has s3torchconnector[dcp]"]
async fn pytorch_saves_a_sharded_checkpoint_and_loads_it_into_other_ranks() -> Result<()> {
    let mut python = Command::new(std::env::var("TORCH_PYTHON").context("set TORCH_PYTHON")?);
    python.env("GLOO_SOCKET_IFNAME", "lo");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/sharded_checkpoint.py");
    let site = site_with_a_bucket().await?;
    site.run(python, &[script]).await?;
    site.node.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn version_2_of_the_aws_command_copies_and_moves_small_and_large_objects() -> Result<()> {
    let site = site_with_a_bucket().await?;
    write(&site, ("first", "s5cmd")).await?;
    for step in [
        "sync by-s5cmd s3://weights/sent",
        "cp --recursive s3://weights/sent s3://weights/copied",
        "mv --recursive --copy-props all s3://weights/copied s3://weights/moved",
    ] {
        let arguments = Vec::from_iter(["s3"].into_iter().chain(step.split(' ')));
        site.run(Command::new(s3::aws_2()?), &arguments).await?;
    }
    read(&site, "s5cmd", ("moved", "s5cmd")).await
}
