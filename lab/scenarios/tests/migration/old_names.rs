//! An old name leads where the legacy hub last sent it, however often it has been used.

use anyhow::{Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Liar, Lie};
use lab_legacy_hub::{GitBackedHub, Quirks};
use reqwest::Method;

use crate::git::rename;
use crate::real_hub::{ID, Site, redirect};
use crate::salvage::legacy_id;
use crate::world::{ensure_refused, texts};

impl Site {
    /// A site that has switched, and on which `ID` was used as an old name of `ada/new` before that.
    async fn renamed(meanwhile: impl FnOnce(&Self) -> Result<()>) -> Result<(Self, Liar)> {
        let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::default())?;
        let liar = Liar::in_front_of(&hub.url).await?;
        let site = Self::through(&liar.url, hub).await?;
        site.publish(ID, "ada/new")?;
        site.ensure_leads(ID, Some("ada/new")).await?;
        meanwhile(&site)?;
        site.migrate(&["start"]).await?;
        site.migrate(&["wait", "--timeout=3m"]).await?;
        Ok((site, liar))
    }

    /// Makes a repository on the hub, and renames it.
    fn publish(&self, first_name: &str, name: &str) -> Result<()> {
        self.hub.create(first_name)?.commit("main").text("version", name).make()?;
        self.hub.rename(first_name, name)
    }

    async fn ensure_leads(&self, old: &str, to: Option<&str>) -> Result<()> {
        let found = redirect(&self.ada, Method::GET, &format!("/api/models/{old}")).await?;
        ensure!(found == to.map(|to| format!("/api/models/{to}")), "{old} leads to {found:?}");
        Ok(())
    }
}

#[tokio::test]
async fn a_name_that_is_renamed_away_twice_leads_to_the_second_repository() -> Result<()> {
    for quirks in [Quirks::default(), Quirks::real_hub()] {
        let (mut site, _) = Site::start(quirks).await?;
        for name in ["ada/busy", "ada/idle"] {
            site.hub.create(name)?.commit("main").make()?;
            site.ada.model(name).info("main").await?;
            site.hub.rename(name, &format!("{name}-1"))?;
            site.ensure_leads(name, Some(&format!("{name}-1"))).await?;
            site.publish(name, &format!("{name}-2"))?;
        }
        site.before_and_after(async |site| site.ensure_leads("ada/busy", Some("ada/busy-2")).await)
            .await?;
        site.ensure_leads("ada/idle", Some("ada/idle-2")).await?;
        let set_aside = site.migrate(&["set-aside"]).await?;
        ensure!(texts(&set_aside, "cause") == ["renamed"; 2], "{set_aside}");
    }
    Ok(())
}

#[tokio::test]
async fn an_old_name_that_is_used_again_and_deleted_leads_nowhere() -> Result<()> {
    for quirks in [Quirks::default(), Quirks::real_hub()] {
        let (mut site, git) = Site::start(quirks).await?;
        git.commit("main").make()?;
        let names = ["ada/early", "ada/unseen", "ada/switched", "ada/late", "ada/copy"];
        for name in names {
            site.publish(name, &format!("{name}-1"))?;
            site.ensure_leads(name, Some(&format!("{name}-1"))).await?;
        }
        let [early, unseen, switched, late, copy] = names.map(|name| site.ada.model(name));
        for model in [early, unseen.at(&site.hub.url)] {
            model.create(false).await?;
            model.delete().await?;
        }
        site.ensure_leads("ada/early", None).await?;
        switched.create(false).await?;

        site.migrate(&["start"]).await?;
        site.migrate(&["wait", "--timeout=3m"]).await?;
        late.create(false).await?;
        site.model.duplicate("ada/copy").await?;
        for (name, model) in names[2..].iter().zip([switched, late, copy]) {
            model.delete().await?;
            site.ensure_leads(name, None).await?;
        }
        site.finish_migrating().await?;
        for name in names {
            site.ensure_leads(name, None).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_old_name_outlasts_the_reuse_of_the_name_that_it_led_to() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").make()?;
    site.publish("ada/first", "ada/second")?;
    site.ensure_leads("ada/first", Some("ada/second")).await?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    let (there, back) = (("ada/second", "ada/third"), ("ada/third", "ada/second"));
    for (from, to) in [there, back, there] {
        ensure!(rename(&site.ada, from, to).await == 200);
        site.ensure_leads("ada/first", Some(to)).await?;
        site.ensure_leads("ada/Second", Some(to)).await?;
    }
    site.ada.model("ada/second").create(false).await?;
    site.ensure_leads("ada/first", Some("ada/third")).await?;
    site.ensure_leads("ada/Second", None).await?;
    site.finish_migrating().await?;
    site.ensure_leads("ada/first", Some("ada/third")).await?;
    site.ada.model("ada/second").delete().await?;
    site.ensure_leads("ada/first", Some("ada/third")).await?;
    site.ensure_leads("ada/second", None).await?;
    site.ada.model("ada/third").delete().await?;
    site.ensure_leads("ada/first", None).await
}

#[tokio::test]
async fn a_false_denial_does_not_cost_an_old_name() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::default())?;
    let liar = Liar::in_front_of(&hub.url).await?;
    let mut site = Site::through(&liar.url, hub).await?;
    site.publish(ID, "ada/new")?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    site.ensure_leads(ID, Some("ada/new")).await?;

    let [old, new] = [ID, "ada/new"].map(|id| liar.tell(Lie::no_repository(id)));
    site.ensure_leads(ID, Some("ada/new")).await?;
    // The hub is now believed, but only for as long as it says so.
    new.end();
    site.ensure_leads(ID, None).await?;
    old.end();
    site.finish_migrating().await?;
    site.ensure_leads(ID, Some("ada/new")).await
}

#[tokio::test]
async fn verify_does_not_pass_while_the_hub_denies_an_old_name() -> Result<()> {
    let (mut site, liar) = Site::renamed(|_| Ok(())).await?;
    let lying = liar.tell(Lie::no_repository(ID));
    ensure_refused(site.migrate(&["verify"]).await, &[ID, "denied: ", "old name"])?;
    site.migrate(&["waive", ID, "denied"]).await?;
    site.migrate(&["verify"]).await?;
    lying.end();
    site.finish_migrating().await?;
    site.ensure_leads(ID, Some("ada/new")).await
}

#[tokio::test]
async fn deleting_the_successor_ends_an_old_name_whatever_the_hub_says() -> Result<()> {
    let (site, liar) = Site::renamed(|site| site.hub.create(ID).map(drop)).await?;
    site.model.delete().await?;
    let _lying = liar.tell(Lie::no_repository("ada/new"));
    site.ensure_leads(ID, None).await
}

#[tokio::test]
async fn an_old_name_and_another_spelling_outlast_a_salvage() -> Result<()> {
    let quirks = Quirks { redirect_wrong_case: true, ..Quirks::default() };
    let hub = GitBackedHub::start(LEGACY_TOKEN, quirks)?;
    let mut site = Site::through(&hub.url.clone(), hub).await?;
    site.hub.create("ada/other")?.commit("main").make()?;
    site.publish(ID, "ada/new")?;
    site.ensure_leads(ID, Some("ada/new")).await?;
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    let direct = site.ada.model("ada/new").at(&site.hub.url);
    let id = legacy_id(&direct).await?;
    direct.delete().await?;
    site.migrate(&["salvage", "ada/new", &id]).await?;
    site.before_and_after(async |site| {
        site.ensure_leads(ID, Some("ada/new")).await?;
        site.ensure_leads("ada/NEW", Some("ada/new")).await
    })
    .await
}
