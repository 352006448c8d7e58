//! Whatever one client writes, every other reads, whole and by range.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab_scenarios::files::{MIB, ensure_same, mixture, noise};
use lab_scenarios::{Deployment, Direction, Kind, RealClient, Relay, User};
use lab_tools::python::{HUB_0_16, HUB_0_25, XET_1_1_10, XET_1_4};

/// Runs `work` for each client, a few at a time. It also gets the client's place in the list.
pub(crate) async fn for_each(
    kinds: impl IntoIterator<Item = Kind>,
    work: impl AsyncFn(usize, Kind) -> Result<()>,
) -> Result<()> {
    let work = &work;
    stream::iter(kinds.into_iter().enumerate())
        .map(async |(index, kind)| work(index, kind).await.with_context(|| format!("with {kind}")))
        .buffer_unordered(4)
        .try_collect()
        .await
}

/// One repository to which every client has written.
struct Written {
    user: User,
    repository: String,
    files: Vec<File>,
}

struct File {
    writer: Kind,
    path: String,
    bytes: Vec<u8>,
    is_large: bool,
}

impl Written {
    async fn by_every_client(
        deployment: &Deployment,
        user: &User,
        repository: String,
    ) -> Result<Self> {
        let mut files = Vec::new();
        for (index, writer) in Kind::all().into_iter().enumerate() {
            let mut add = |name: &str, bytes: Vec<u8>, is_large: bool| {
                files.push(File { writer, path: format!("{writer}/{name}"), bytes, is_large });
            };
            let seed = repository.bytes().map(u64::from).sum::<u64>() * 100 + index as u64;
            add("model.safetensors", mixture(seed, 3 * MIB + index), true);
            if writer.release().is_some() {
                add("notes, día 1.txt", format!("Written by {writer}.\n").into(), false);
            }
            if [Kind::OLD, Kind::NEW].contains(&writer) {
                add("one byte.bin", vec![index as u8], true);
                add("empty.txt", Vec::new(), false);
            }
        }
        for_each(Kind::all(), async |index, kind| {
            let own = files.iter().filter(|file| file.writer == kind);
            let own: Vec<_> = own.map(|file| (&*file.path, &*file.bytes)).collect();
            let client = RealClient::new(kind, &user.through(deployment.gateway(index)))?;
            client.upload(&repository, &own).await
        })
        .await?;
        Ok(Self { user: user.clone(), repository, files })
    }

    async fn read_with_every_client(&self, deployment: &Deployment) -> Result<()> {
        for_each(Kind::all(), async |index, kind| {
            let client = RealClient::new(kind, &self.user.through(deployment.gateway(index + 1)))?;
            self.read_whole(&client).await?;
            match kind {
                Kind::GitLfs => self.resume(&client).await,
                Kind::Curl | Kind::Wget => {
                    self.resume(&client).await?;
                    self.read_ranges(&client).await
                }
                _ => self.read_ranges(&client).await,
            }
        })
        .await
    }

    async fn read_whole(&self, client: &RealClient) -> Result<()> {
        let can_read = |file: &&File| client.kind != Kind::GitLfs || file.is_large;
        let files: Vec<&File> = self.files.iter().filter(can_read).collect();
        let paths: Vec<&str> = files.iter().map(|file| &*file.path).collect();
        let folder = client.download_all(&self.repository, &paths).await?;
        for file in files {
            let got = std::fs::read(folder.path().join(&file.path))?;
            ensure_same(&got, &file.bytes).context(file.path.clone())?;
        }
        Ok(())
    }

    async fn read_ranges(&self, client: &RealClient) -> Result<()> {
        let mut wanted: Vec<(&File, Range<usize>)> = Vec::new();
        for file in self.files.iter().filter(|file| file.bytes.len() > 1) {
            let length = file.bytes.len();
            wanted.extend([(file, length / 5..length / 2), (file, length - 1..length)]);
        }
        let ranges: Vec<_> = wanted.iter().map(|(file, at)| (&*file.path, at.clone())).collect();
        let answers = client.read_ranges(&self.repository, &ranges).await?;
        for ((file, range), got) in wanted.into_iter().zip(answers) {
            let place = format!("{range:?} of {}", file.path);
            ensure_same(&got, &file.bytes[range]).context(place)?;
        }
        Ok(())
    }

    async fn resume(&self, client: &RealClient) -> Result<()> {
        let relay = Relay::to(&client.user.endpoint).await?;
        let client = RealClient::new(client.kind, &client.user.through(&relay.url))?;
        for file in self.files.iter().filter(|file| file.bytes.len() > 3 * MIB) {
            let before = relay.count(Direction::Received);
            let got =
                client.resume(&self.repository, &file.path, &file.bytes[..2 * MIB + 7]).await?;
            ensure_same(&got, &file.bytes).context(file.path.clone())?;
            let received = relay.count(Direction::Received) - before;
            let rest = (file.bytes.len() - 2 * MIB) as u64;
            ensure!(received < rest + 10_000, "it started again, and received {received} bytes");
        }
        Ok(())
    }
}

pub(crate) async fn whatever_one_client_writes_every_other_reads(on: &Deployment) -> Result<()> {
    let user = on.user().await?;
    let repository = user.create_repository("all").await?;
    Written::by_every_client(on, &user, repository).await?.read_with_every_client(on).await
}

/// Also the only size at which `hf_transfer` takes over from 0.25.
pub(crate) async fn a_file_of_several_packs_passes_between_the_protocols(
    on: &Deployment,
) -> Result<()> {
    let user = on.user().await?;
    let repository = user.create_repository("model").await?;
    let with_transfer = [HUB_0_16, HUB_0_25].map(Kind::PythonWithTransfer);
    let with_xet = [Kind::Python(XET_1_1_10), Kind::Python(XET_1_4), Kind::NEW];
    for (seed, writer, readers) in
        [(1, with_transfer[1], &with_xet[..]), (2, Kind::NEW, &with_transfer)]
    {
        let bytes = [noise(seed, 66 * MIB), mixture(seed + 2, 5 * MIB)].concat();
        RealClient::new(writer, &user)?.upload(&repository, &[("model.bin", &bytes)]).await?;
        for_each(readers.iter().copied(), async |index, kind| {
            let client = RealClient::new(kind, &user.through(on.gateway(index)))?;
            ensure_same(&client.download(&repository, "model.bin").await?, &bytes)
        })
        .await?;
    }
    Ok(())
}

/// The legacy hub's own files, and every client's writes during the move, outlive the legacy hub.
pub(crate) async fn across_a_migration(on: &mut Deployment) -> Result<()> {
    let user = on.user().await?;
    let direct = user.through(&on.legacy.as_ref().context("there is no legacy hub")?.url);
    let repository = direct.create_repository("old").await?;
    let mut files = Vec::new();
    for (seed, writer) in [(1, Kind::OLD), (2, Kind::GitLfs)] {
        let (path, bytes) = (format!("{writer}.bin"), mixture(seed, 4 * MIB));
        RealClient::new(writer, &direct)?.upload(&repository, &[(&path, &bytes)]).await?;
        files.push(File { writer, path, bytes, is_large: true });
    }
    let old = Written { user: user.clone(), repository, files };
    old.read_with_every_client(on).await.context("before the migration")?;

    // It is created by the legacy hub, so that it too has to be moved.
    let repository = direct.create_repository("busy").await?;
    let (busy, ()) =
        tokio::try_join!(Written::by_every_client(on, &user, repository.clone()), async {
            let has_begun = async || {
                let path = format!("{}/model.safetensors", Kind::OLD);
                Ok(user.model(&repository).resolve("main", &path).await.is_ok())
            };
            lab_scenarios::eventually("the writes have begun", has_begun).await?;
            on.operator.run(&["migrate", "start"]).await?;
            on.operator.run(&["migrate", "wait"]).await.map(drop)
        })?;
    on.operator.run(&["migrate", "verify"]).await?;
    on.legacy = None;

    old.read_with_every_client(on).await.context("after the migration")?;
    busy.read_with_every_client(on).await.context("after the migration")?;
    on.operator.run(&["check", "--read-data"]).await.map(drop)
}
