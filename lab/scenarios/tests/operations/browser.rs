//! Real Chromium, driven through WebDriver.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use lab_cluster::free_address;
use lab_scenarios::eventually;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;

pub(crate) const ENTER: &str = "\u{e007}";

pub(crate) struct Browser {
    session: String,
    driver: Child,
    _home: TempDir,
}

impl Browser {
    pub(crate) async fn start() -> Result<Self> {
        let (packages, home, address) = (lab_tools::chromium()?, TempDir::new()?, free_address()?);
        let fonts = home.path().join("fonts.conf");
        let (folder, cache) = (packages.root().join("usr/share/fonts"), home.path().display());
        let settings = format!("<dir>{}</dir><cachedir>{cache}</cachedir>", folder.display());
        std::fs::write(&fonts, format!("<fontconfig>{settings}</fontconfig>"))?;
        let driver = packages
            .command("chromedriver")
            .arg(format!("--port={}", address.port()))
            .envs([("FONTCONFIG_FILE", &*fonts), ("HOME", home.path()), ("TMPDIR", home.path())])
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()?;
        let mut browser = Self { session: format!("http://{address}"), driver, _home: home };
        eventually(
            "the driver listens",
            async || Ok(std::net::TcpStream::connect(address).is_ok()),
        )
        .await?;

        let options = json!({
            "binary": packages.program("usr/lib/chromium/chromium"),
            "args": ["--headless", "--no-sandbox", "--disable-gpu", "--hide-scrollbars"],
        });
        let wanted =
            json!({"goog:chromeOptions": options, "goog:loggingPrefs": {"browser": "ALL"}});
        let opened =
            browser.call("session", json!({"capabilities": {"alwaysMatch": wanted}})).await?;
        browser.session +=
            &format!("/session/{}", opened["sessionId"].as_str().context("no session")?);
        browser.resize(1440, 900).await?;
        Ok(browser)
    }

    pub(crate) async fn open(&self, url: &str) -> Result<()> {
        self.call("url", json!({ "url": url })).await.map(drop)
    }

    pub(crate) async fn evaluate(&self, expression: &str) -> Result<Value> {
        self.call("execute/sync", json!({"script": format!("return {expression}"), "args": []}))
            .await
    }

    /// Waits until something that `selector` matches is visible and has `text`.
    pub(crate) async fn sees(&self, selector: &str, text: &str) -> Result<()> {
        let check = format!(
            "[...document.querySelectorAll({selector:?})]
                .some(each => each.checkVisibility() && each.innerText.includes({text:?}))"
        );
        let seen = eventually(&format!("{selector} shows {text:?}"), async || {
            Ok(self.evaluate(&check).await? == true)
        })
        .await;
        let page = self.evaluate("document.body.innerText").await?;
        seen.with_context(|| format!("the page says {page}"))
    }

    pub(crate) async fn click(&self, selector: &str) -> Result<()> {
        self.act(selector, "click", json!({})).await
    }

    pub(crate) async fn type_into(&self, selector: &str, text: &str) -> Result<()> {
        self.act(selector, "value", json!({ "text": text })).await
    }

    /// Fails on exceptions and breaches of the page's policy. A refused request is neither.
    pub(crate) async fn ensure_no_complaints(&self) -> Result<()> {
        let mut log: Vec<Value> =
            serde_json::from_value(self.call("se/log", json!({"type": "browser"})).await?)?;
        log.retain(|entry| entry["level"] == "SEVERE" && entry["source"] != "network");
        ensure!(log.is_empty(), "the browser complained: {log:#?}");
        Ok(())
    }

    /// Saves the whole page as a PNG.
    pub(crate) async fn screenshot(&self, path: &Path) -> Result<()> {
        let height = self.evaluate("document.body.scrollHeight").await?;
        self.resize(1440, height.as_u64().context("no height")?).await?;
        let image = self.devtools("Page.captureScreenshot", json!({})).await?;
        let encoded = image["data"].as_str().context("no image")?;
        Ok(std::fs::write(path, base64::engine::general_purpose::STANDARD.decode(encoded)?)?)
    }

    pub(crate) async fn resize(&self, width: u64, height: u64) -> Result<()> {
        let size =
            json!({"width": width, "height": height, "deviceScaleFactor": 1.5, "mobile": false});
        self.devtools("Emulation.setDeviceMetricsOverride", size).await.map(drop)
    }

    async fn devtools(&self, command: &str, parameters: Value) -> Result<Value> {
        self.call("goog/cdp/execute", json!({"cmd": command, "params": parameters})).await
    }

    async fn act(&self, selector: &str, action: &str, body: Value) -> Result<()> {
        let found =
            self.call("element", json!({"using": "css selector", "value": selector})).await?;
        let id = found.as_object().and_then(|found| found.values().next()?.as_str());
        self.call(&format!("element/{}/{action}", id.context("no element")?), body).await.map(drop)
    }

    async fn call(&self, path: &str, body: Value) -> Result<Value> {
        let request = reqwest::Client::new().post(format!("{}/{path}", self.session)).json(&body);
        let response = request.send().await?;
        let (status, mut answer) = (response.status(), response.json::<Value>().await?);
        ensure!(status.is_success(), "{path} {body}: {}", answer["value"]["message"]);
        Ok(answer["value"].take())
    }
}

impl Drop for Browser {
    /// The browser's processes are all in the driver's group.
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.driver), Signal::KILL);
        let _ = self.driver.wait();
    }
}
