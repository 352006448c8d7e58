//! What has been stored once is not stored again, and a chunking client does not send it again.

use anyhow::{Context, Result, ensure};
use lab_scenarios::files::{MIB, ensure_same, next_checkpoint, noise};
use lab_scenarios::{Deployment, Direction, Kind, RealClient, Relay, User};
use lab_tools::python::{XET_1_1_10, XET_1_2, XET_1_4, XET_1_5};
use serde_json::json;

const CHECKPOINT_BYTES: usize = 32 * MIB;
/// An eighth is new. The rest allows for the chunks at the edges of each edit, and for metadata.
const NEW_BYTES_ALLOWED: u64 = (CHECKPOINT_BYTES / 8 + MIB) as u64;

async fn stored_bytes(on: &Deployment) -> Result<u64> {
    on.operator.status().await?["stored_bytes"].as_u64().context("status has no stored_bytes")
}

/// Uploads from an empty cache, and expects no more than a new checkpoint's share to be stored, or
/// to be sent by a client that can tell.
async fn upload_next(
    on: &Deployment,
    (user, kind): (&User, Kind),
    (repository, path): (&str, &str),
    bytes: &[u8],
) -> Result<()> {
    let relay = Relay::to(&user.endpoint).await?;
    let before = stored_bytes(on).await?;
    RealClient::new(kind, &user.through(&relay.url))?.upload(repository, &[(path, bytes)]).await?;
    let (sent, stored) = (relay.count(Direction::Sent), stored_bytes(on).await? - before);
    ensure!(!kind.sends_chunks() || sent < NEW_BYTES_ALLOWED, "{kind} sent {sent} bytes");
    ensure!(stored < NEW_BYTES_ALLOWED, "{stored} bytes were stored for {kind}");
    ensure!(stored > CHECKPOINT_BYTES as u64 / 8, "status counts only {stored} of the new bytes");
    let reader = RealClient::new(if kind.sends_chunks() { Kind::Curl } else { Kind::NEW }, user)?;
    ensure_same(&reader.download(repository, path).await?, bytes)
}

pub(crate) async fn each_kind_of_client_deduplicates_against_the_other(
    on: &Deployment,
) -> Result<()> {
    let user = on.user().await?;
    let repository = user.create_repository("chain").await?;
    let mut bytes = noise(30, CHECKPOINT_BYTES);
    RealClient::new(Kind::OLD, &user)?.upload(&repository, &[("step-0.bin", &bytes)]).await?;
    let branched = next_checkpoint(&bytes, 50);
    let [a, b, c, d] = [XET_1_1_10, XET_1_2, XET_1_4, XET_1_5].map(Kind::Python);
    for (step, kind) in (1..).zip([Kind::NEW, Kind::GitLfs, a, b, Kind::OLD, c, d]) {
        bytes = next_checkpoint(&bytes, 30 + step as u64);
        let (user, path) = (user.through(on.gateway(step)), format!("step-{step}.bin"));
        upload_next(on, (&user, kind), (&repository, &path), &bytes).await?;
    }
    let fork = user.create_repository("fork-of-the-oldest").await?;
    upload_next(on, (&user, Kind::NEW), (&fork, "model.bin"), &branched).await
}

pub(crate) async fn a_copy_in_another_repository_is_stored_once(on: &Deployment) -> Result<()> {
    let (author, other) = (on.user().await?, on.user().await?);
    let base = noise(40, CHECKPOINT_BYTES);
    let original = author.create_repository("base").await?;
    RealClient::new(Kind::NEW, &author)?.upload(&original, &[("model.bin", &base)]).await?;

    // A chunking client finds its owner's other repository by the first chunk.
    let mut tuned = base.clone();
    tuned[8 * MIB..12 * MIB].copy_from_slice(&noise(41, 4 * MIB));
    tuned[20 * MIB] ^= 1;
    let repository = author.create_repository("tuned").await?;
    upload_next(on, (&author, Kind::NEW), (&repository, "model.bin"), &tuned).await?;

    // Someone who may not read the original sends every byte, and the hub finds what they share.
    let repository = other.create_repository("tuned").await?;
    upload_next(on, (&other, Kind::OLD), (&repository, "model.bin"), &next_checkpoint(&base, 42))
        .await
}

async fn run_with_a_kept_pass(program: &str, migrates: bool) -> Result<()> {
    for on in [Deployment::embedded().await?, Deployment::before_migration().await?] {
        let user = on.user().await?;
        let arguments = json!({ "id": user.create_repository("model").await? });
        if migrates && on.legacy.is_some() {
            on.operator.run(&["migrate", "start"]).await?;
        }
        RealClient::new(Kind::Python(XET_1_4), &user)?.python(program, arguments).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_library_that_keeps_its_pass_is_refused_only_once_after_a_purge() -> Result<()> {
    const PROGRAM: &str = "\
import io, random
id, frozen = arguments['id'], random.Random(0).randbytes(4 << 20)
step = lambda number: frozen + random.Random(number).randbytes(1 << 20)
save = lambda content, path: api.upload_file(path_or_fileobj=content, path_in_repo=path, repo_id=id)
# A stream is sent whole, so the next upload is offered its chunks.
save(io.BufferedReader(io.BytesIO(step(1))), '1.bin')
first = list(api.list_lfs_files(id))
save(step(2), '2.bin')
api.permanently_delete_lfs_files(id, first)
try:
    save(step(3), '3.bin')
except Exception:
    save(step(3), '3.bin')
else:
    raise AssertionError('the library has remembered no offer, so this test shows nothing')
save(step(4), '4.bin')
for number in (3, 4):
    assert open(hub.hf_hub_download(id, f'{number}.bin'), 'rb').read() == step(number)
";
    run_with_a_kept_pass(PROGRAM, true).await
}

#[tokio::test]
async fn a_library_that_keeps_its_pass_is_refused_only_once_by_a_remade_repository() -> Result<()> {
    const PROGRAM: &str = "\
import subprocess, sys
id = arguments['id']
save = lambda content: api.upload_file(path_or_fileobj=content, path_in_repo='a.bin', repo_id=id)
save(bytes(1000))
remake = f'import huggingface_hub as hub; hub.delete_repo({id!r}); hub.create_repo({id!r})'
subprocess.check_call([sys.executable, '-c', remake])
try:
    save(bytes(2000))
except Exception:
    save(bytes(2000))
assert open(hub.hf_hub_download(id, 'a.bin'), 'rb').read() == bytes(2000)
";
    run_with_a_kept_pass(PROGRAM, false).await
}
