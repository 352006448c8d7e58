//! Real clients through the recipes in `deploy/`, with TLS, on real nginx and Traefik.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use lab_cluster::{Launch, Node, Process, Ready, free_address};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Kind, RealClient, User, eventually};
use serde_json::json;
use tempfile::TempDir;

const PROGRAM: &str = r"
import os
os.environ['SSL_CERT_FILE'] = os.environ['REQUESTS_CA_BUNDLE'] = arguments['certificate']
repository, path, data = api.create_repo(arguments['name']).repo_id, 'a b/50%;#?.bin', os.urandom(3_000_000)
api.create_branch(repository, branch='run/7')
api.upload_file(path_or_fileobj=data, path_in_repo=path, repo_id=repository, revision='run/7')
assert api.list_repo_files(repository, revision='run/7') == [path]
assert open(hub.hf_hub_download(repository, path, revision='run/7'), 'rb').read() == data
";

struct Edge {
    _proxy: Process,
    node: Node,
    address: SocketAddr,
    folder: TempDir,
    http: reqwest::Client,
}

impl Edge {
    /// Fills a recipe in as its operator would, and has `launch` start its proxy in that folder.
    async fn start(
        recipe: &str,
        file: &str,
        launch: impl FnOnce(&TempDir) -> Result<Launch>,
    ) -> Result<Self> {
        let node = Node::options()
            .args(&["--public-cache-time=1h", "--trusted-proxies=127.0.0.1"])
            .start()
            .await?;
        let (folder, address) = (TempDir::new()?, free_address()?);
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        std::fs::write(folder.path().join("hub.pem"), made.cert.pem())?;
        std::fs::write(folder.path().join("hub.key"), made.signing_key.serialize_pem())?;
        let path = folder.path().to_string_lossy();
        let recipe = (recipe.replace("/etc/tessera", &path).replace("/var/cache/nginx", &path))
            .replace("gateway.internal:8080", &node.address.to_string())
            .replace("listen 443", &format!("listen {address}"))
            .replace("\":443\"", &format!("\"{address}\""));
        std::fs::write(folder.path().join(file), recipe)?;
        let proxy = launch(&folder)?.ready_when(Ready::Listening(address)).start().await?;
        let trusted = [reqwest::Certificate::from_der(made.cert.der())?];
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(trusted).build()?;
        let ready = || http.get(format!("https://{address}/health/ready")).send();
        eventually("the proxy has its routes", async || {
            Ok(ready().await.is_ok_and(|it| it.status() == 200))
        })
        .await?;
        Ok(Self { _proxy: proxy, node, address, folder, http })
    }

    async fn ada(&self) -> Result<User> {
        let token = self.node.operator.create_token("ada").await?;
        Ok(User { endpoint: self.node.url.clone(), name: "ada".into(), token })
    }

    async fn serves_both_protocols(&self) -> Result<()> {
        let user = self.ada().await?.through(&format!("https://{}", self.address));
        for kind in [Kind::OLD, Kind::NEW] {
            let arguments = json!({ "name": format!("ada/{kind}"), "certificate": self.folder.path().join("hub.pem") });
            RealClient::new(kind, &user)?.python(PROGRAM, arguments).await?;
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_recipe_for_nginx_works_and_keeps_public_files() -> Result<()> {
    let edge = Edge::start(include_str!("../../../../deploy/nginx.conf"), "hub.conf", |folder| {
        let (packages, folder) = (lab_tools::nginx_and_wrk()?, folder.path());
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).concat();
        let main = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {temporary} include hub.conf; }}"
        );
        std::fs::write(folder.join("nginx.conf"), main)?;
        let launch = Launch::new("nginx", packages.program("nginx"), folder.join("log"));
        Ok(launch.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(folder).envs(packages.environment()))
    })
    .await?;
    edge.serves_both_protocols().await?;

    let (user, bytes) = (edge.ada().await?, noise(1, 8 * MIB));
    let model = user.model(&format!("{}/public", user.name));
    model.create(false).await?;
    model.push(lab_driver::Protocol::WholeFile, "main", "weights", bytes.clone()).await?;
    let url = format!("https://{}/{}/resolve/main/weights", edge.address, model.id());
    let sent = async || edge.node.operator.counter("tessera_http_sent_bytes_total").await;
    let before = sent().await?;
    for _ in 0..8 {
        ensure!(edge.http.get(&url).send().await?.bytes().await? == bytes);
    }
    let copies = (sent().await? - before) / bytes.len() as u64;
    ensure!(copies == 1, "eight downloads cost {copies} copies");
    ensure!(
        edge.http.get(&url).header("range", "bytes=5-9").send().await?.bytes().await?
            == bytes[5..10]
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_recipe_for_traefik_works() -> Result<()> {
    let edge =
        Edge::start(include_str!("../../../../deploy/traefik.yaml"), "traefik.yaml", |folder| {
            let launch = Launch::new("traefik", lab_tools::traefik()?, folder.path().join("log"));
            Ok(launch.arg("--configFile").arg(folder.path().join("traefik.yaml")))
        })
        .await?;
    edge.serves_both_protocols().await
}
