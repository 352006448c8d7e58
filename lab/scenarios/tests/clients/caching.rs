//! A caching proxy is told what it may keep.

use anyhow::{Context, Result};
use lab_cluster::ADMIN_TOKEN;
use lab_driver::Protocol;
use lab_scenarios::Deployment;
use lab_scenarios::files::noise;
use reqwest::redirect::Policy;

#[tokio::test]
async fn every_reply_says_whether_it_may_be_cached() -> Result<()> {
    let on = Deployment::embedded().await?;
    let user = on.user().await?;
    let model = user.model(&user.create_repository("model").await?);
    model.push(Protocol::WholeFile, "main", "weights", noise(1, 1000)).await?;
    let http = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build()?;
    let ask = async |url: &str| {
        let reply = http.get(url).bearer_auth(ADMIN_TOKEN).send().await?;
        let said = reply.headers().get("cache-control").with_context(|| url.to_owned())?;
        anyhow::Ok((reply.status().as_u16(), said.to_str()?.to_owned()))
    };

    let (gateway, admin, id) = (on.gateway(0), &on.operator.admin_url, model.id());
    let content = model.resolve("main", "weights").await?.url;
    assert_eq!(ask(&content).await?, (200, "private, max-age=3600, immutable".into()));
    for (url, status) in [
        (format!("{content}/0/0-1"), 200),
        (format!("{gateway}/api/whoami-v2"), 200),
        (format!("{gateway}/api/models/{id}/tree/main"), 200),
        (format!("{gateway}/api/models/{id}/xet-read-token/main"), 200),
        (format!("{gateway}/{id}/resolve/main/weights"), 302),
        (format!("{gateway}/{id}/resolve/main/absent"), 404),
        (format!("{gateway}/content/forged"), 403),
        (format!("{gateway}/api/repos/create"), 405),
        (format!("{gateway}/absent"), 404),
        (format!("{gateway}/health/ready"), 200),
        (format!("{admin}/api/status"), 200),
        (format!("{admin}/metrics"), 200),
        (format!("{admin}/api/absent"), 404),
    ] {
        assert_eq!(ask(&url).await?, (status, "no-store".into()), "{url}");
    }
    let head = http.head(format!("{gateway}/{id}/resolve/main/weights")).bearer_auth(ADMIN_TOKEN);
    let in_place = head.header("user-agent", "Wget/1.21").send().await?.error_for_status()?;
    assert_eq!(in_place.headers()["cache-control"], "no-store");
    Ok(())
}
