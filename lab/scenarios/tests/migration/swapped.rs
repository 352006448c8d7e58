//! A name that the legacy hub gives to another repository before `migrate start`, unknown to the
//! gateways. A read must show the purges of the repository that has the name now, and no others.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Node};
use lab_driver::{Client, Content, Protocol, Repository};
use lab_legacy_hub::{GitBackedHub, Quirks};
use lab_scenarios::old_purges::purge_as_of_old;

use crate::world::{ADA, NOTE, WEIGHTS, texts, weights};

const TEXT: &[u8] = b"a password";

/// Any of these may be the first request after the swap.
#[derive(Clone, Copy, Debug)]
enum Read {
    Large,
    Inline,
    ByHash,
    Listing,
    Preupload,
}

impl Read {
    const ALL: [Self; 5] =
        [Self::Large, Self::Inline, Self::ByHash, Self::Listing, Self::Preupload];

    /// Whether it finds the file that it asks about.
    async fn finds(self, model: &Repository) -> Result<bool> {
        let content = Content::from(weights(0));
        let found = match self {
            Self::Large => model.pull(Protocol::WholeFile, "main", WEIGHTS).await.map(drop),
            Self::Inline => model.pull(Protocol::WholeFile, "main", NOTE).await.map(drop),
            Self::ByHash => model.batch_download(&content.pointer().await).await.map(drop),
            Self::Listing => {
                let paths = texts(&model.tree("main").await?.into(), "path");
                return Ok(paths.contains(&WEIGHTS.to_owned()));
            }
            Self::Preupload => {
                let placed = model.preupload("main", WEIGHTS, &content).await?;
                return Ok(placed.to_string().contains("\"oid\":\""));
            }
        };
        match found {
            Err(error) if error.status() != Some(404) => Err(error.into()),
            found => Ok(found.is_ok()),
        }
    }
}

#[tokio::test]
async fn purges_follow_two_repositories_that_swap_their_names() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::real_hub())?;
    let node = Node::options().legacy(&hub.url).start().await?;
    let ada = Client::new(&node.url).token(ADA);
    let name_of = |read: Read, name: &str| format!("ada/{name}-{read:?}");
    for name in ["other", "one"] {
        for id in Read::ALL.map(|read| name_of(read, name)) {
            let git = hub.create(&id)?;
            git.commit("main")
                .large(WEIGHTS, &weights(0))
                .text(NOTE, TEXT)
                .text(name, "")
                .make()?;
            ada.model(&id).large_files().await?;
        }
        // The hub's dates are whole seconds, and the repository without purges is the older one.
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let mut wrong = Vec::new();
    for read in Read::ALL {
        let (one, other) = (name_of(read, "one"), name_of(read, "other"));
        for bytes in [weights(0), TEXT.to_vec()] {
            purge_as_of_old(&node, &ada.model(&one), &Content::from(bytes).pointer().await.sha256)
                .await?;
        }
        for (from, to) in [(&*one, "ada/spare"), (&other, &one), ("ada/spare", &other)] {
            hub.rename(from, to)?;
        }
        let finds = async |id| read.finds(&ada.model(id)).await.context(format!("{read:?}"));
        if finds(&other).await? {
            wrong.push(format!("{read:?} found a purged file"));
        }
        if !finds(&one).await? {
            wrong.push(format!("{read:?} missed a file that was purged elsewhere"));
        }
    }
    ensure!(wrong.is_empty(), "{wrong:?}");
    Ok(())
}
