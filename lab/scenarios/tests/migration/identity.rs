//! Names that the legacy hub changes, frees and uses again before `migrate start`. What a repository
//! is owed goes with it, and never with its name.

use anyhow::{Result, ensure};
use lab_driver::{Content, Protocol};
use lab_legacy_hub::Quirks;
use lab_scenarios::overtake;

use crate::real_hub::{ID, Site};
use crate::world::{WEIGHTS, ensure_file, first_large_file, weights};

/// Makes two repositories with the same commit, as a clone has, in one second or in two.
async fn clones(site: &Site, in_one_second: bool) -> Result<[String; 2]> {
    let make = async |id: &str| -> Result<_> {
        site.hub.create(id)?.commit("main").date(1000).large(WEIGHTS, &weights(0)).make()?;
        Ok(site.ada.model(id).at(&site.hub.url).info("main").await?["createdAt"].clone())
    };
    let (mut earlier, mut born) = (String::new(), None);
    for id in (0..1000).map(|number| format!("ada/clone-{number}")) {
        let now = make(&id).await?;
        if born.is_some_and(|born| (born == now) == in_one_second) {
            return Ok([earlier, id]);
        }
        (earlier, born) = (id, Some(now));
    }
    anyhow::bail!("the hub's dates are not whole seconds")
}

#[tokio::test]
async fn a_clone_that_takes_a_name_inherits_no_purge() -> Result<()> {
    for in_one_second in [false, true] {
        let (mut site, _) = Site::start(Quirks::real_hub()).await?;
        let [first, second] = clones(&site, in_one_second).await?;
        let model = site.ada.model(&first);
        model.purge(&first_large_file(&model).await?).await?;
        match in_one_second {
            true => site.hub.rename(&first, "ada/old")?,
            false => model.at(&site.hub.url).delete().await?,
        }
        site.hub.rename(&second, &first)?;
        site.before_and_after(async |_| ensure_file(&model, "main", WEIGHTS, &weights(0)).await)
            .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_does_not_reach_the_repository_that_had_the_name_before() -> Result<()> {
    for in_one_second in [false, true] {
        let (mut site, _) = Site::start(Quirks::real_hub()).await?;
        let [first, second] = clones(&site, in_one_second).await?;
        let model = site.ada.model(&first);
        let sha256 = first_large_file(&model).await?;
        site.hub.rename(&first, "ada/old")?;
        site.hub.rename(&second, &first)?;
        model.purge(&sha256).await?;
        model.delete().await?;
        site.hub.rename("ada/old", &first)?;
        site.before_and_after(async |_| ensure_file(&model, "main", WEIGHTS, &weights(0)).await)
            .await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_upload_that_a_rename_keeps_from_the_hub_is_refused() -> Result<()> {
    let cases =
        Protocol::BOTH.into_iter().flat_map(|protocol| [(protocol, false), (protocol, true)]);
    for (protocol, is_name_reused) in cases {
        let (site, git) = Site::start(Quirks::real_hub()).await?;
        git.commit("main").make()?;
        let content = Content::from(weights(0));
        let pointer = content.pointer().await;
        let held = site.node.gates.close("upload-before-legacy")?;
        let upload = site.model.upload(protocol, "main", &pointer, &content);
        let rename = async {
            site.hub.rename(ID, "lab/new")?;
            is_name_reused.then(|| site.hub.create(ID)).transpose()
        };
        let (uploaded, _) = overtake(held, upload, rename).await?;
        ensure!(uploaded.is_err_and(|error| error.status() == Some(503)), "{protocol} lost it");
    }
    Ok(())
}
