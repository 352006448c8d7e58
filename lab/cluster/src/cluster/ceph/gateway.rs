//! Ceph's S3 gateways. They hold nothing. One of each cell's makes its pools, user and bucket.

use anyhow::Result;
use serde_json::json;
use tessera_objects::S3Settings;

use super::Cell;
use crate::Launch;
use crate::cluster::start::Circumstances;
use crate::cluster::{Daemon, Plan, Role};

const BUCKET: &str = "packs";
const ACCESS_KEY: &str = "laboratory";
const SECRET_KEY: &str = "laboratory-secret-0123456789";

const SMALL_POOLS: [&str; 6] = [
    ".rgw.root",
    "default.rgw.log",
    "default.rgw.control",
    "default.rgw.meta",
    "default.rgw.buckets.index",
    "default.rgw.buckets.non-ec",
];

impl Cell<'_> {
    /// Node `number` uses the gateway beside it or else the next, and the one after when that fails.
    pub(in crate::cluster) fn client_configuration(self, number: usize) -> S3Settings {
        let gateways = self.gateways();
        let urls = gateways.iter().map(|gateway| self.cluster.plan.url(gateway, gateway.address));
        let Plan { options, cells, .. } = &self.cluster.plan;
        let earlier = (0..number).filter(|&it| options.has_s3_gateway(it, self.number, *cells));
        let mut urls = urls.cycle().skip(earlier.count()).take(gateways.len().min(2));
        S3Settings {
            bucket: BUCKET.into(),
            endpoint: urls.next(),
            standby_endpoint: urls.next(),
            access_key_id: Some(ACCESS_KEY.into()),
            secret_access_key: Some(SECRET_KEY.into()),
            ca: self.cluster.tls().map(|tls| tls.ca),
            ..S3Settings::default()
        }
    }

    pub(in crate::cluster) async fn prepare_gateway(
        self,
        daemon: &Daemon,
        circumstances: Circumstances,
    ) -> Result<Option<Launch>> {
        if !circumstances.alone {
            match self.recall("furnished").await {
                Ok(furnished) if furnished == true => {}
                Ok(_)
                    if self.is_founder(daemon)
                        && self.osds_up().await >= self.osd_count() * 9 / 10 =>
                {
                    if let Err(error) = self.furnish().await {
                        eprintln!("{}: {error:#}", daemon.name);
                        return Ok(None);
                    }
                }
                _ => {
                    // Hundreds of machines may be asking, and the monitors hear 40 a second at most.
                    let seconds = self.gateways().len().div_ceil(40) as u64;
                    tokio::time::sleep(std::time::Duration::from_secs(seconds)).await;
                    return Ok(None);
                }
            }
        }
        let frontend = match self.cluster.tls().and_then(|tls| tls.certificate.zip(tls.key)) {
            Some((certificate, key)) => format!(
                "ssl_endpoint={} ssl_certificate={} ssl_private_key={}",
                daemon.address,
                certificate.display(),
                key.display()
            ),
            None => format!("endpoint={}", daemon.address),
        };
        let launch = self
            .launch(daemon, "radosgw")?
            .args(["--name", &format!("client.{}", daemon.name), "--rgw-frontends"])
            .arg(format!("beast {frontend} tcp_nodelay=1"))
            .arg("--rgw-data")
            .arg(self.cluster.data(&daemon.name));
        Ok(Some(launch))
    }

    pub(in crate::cluster) async fn gateway_serves(self, daemon: &Daemon) -> bool {
        self.ask_for_bucket(daemon, "--head").await
            || (self.is_founder(daemon) && self.ask_for_bucket(daemon, "-XPUT").await)
    }

    async fn furnish(self) -> Result<()> {
        // A read goes to its placement group's first daemon, so with few groups to a daemon the
        // busiest of many gets twice its share. The smallest cells would sooner start quickly.
        let osds = self.osd_count();
        let groups = (osds * if osds > 4 { 24 } else { 8 }).next_power_of_two();
        // A coded group takes twice as many daemons, and Ceph limits the groups on each.
        let groups = if self.cluster.plan.options.erasure_coded { groups / 2 } else { groups };
        let index_groups = (2 * osds).next_power_of_two();
        let small =
            SMALL_POOLS.map(|pool| (pool, if pool.ends_with("index") { index_groups } else { 2 }));
        let create = async |(pool, groups): (&str, usize)| {
            let groups = groups.to_string();
            let mut command = vec!["osd", "pool", "create", pool, &groups, &groups];
            if pool.ends_with("data") && self.cluster.plan.options.erasure_coded {
                let code = ["plugin=isa", "k=4", "m=2", "crush-failure-domain=osd"];
                self.ceph(
                    &[&["osd", "erasure-code-profile", "set", "four-two"], &code[..]].concat(),
                )
                .await?;
                command.extend(["erasure", "four-two"]);
            }
            self.ceph(&command).await
        };
        let pools = small.into_iter().chain([("default.rgw.buckets.data", groups)]);
        futures::future::try_join_all(pools.map(create)).await?;
        let user = ["user", "create", "--uid", ACCESS_KEY, "--display-name", ACCESS_KEY];
        let keys = ["--access-key", ACCESS_KEY, "--secret-key", SECRET_KEY];
        if let Err(error) = self.tool("radosgw-admin", &[&user[..], &keys].concat()).await {
            self.tool("radosgw-admin", &["user", "info", "--uid", ACCESS_KEY])
                .await
                .or(Err(error))?;
        }
        self.note("furnished", &json!(true)).await
    }

    async fn ask_for_bucket(self, daemon: &Daemon, method: &str) -> bool {
        let url = format!("{}/{BUCKET}", self.cluster.plan.url(daemon, daemon.address));
        let user = format!("{ACCESS_KEY}:{SECRET_KEY}");
        let manner = ["--fail", "--insecure", "--noproxy", "*", "--max-time", "20", method];
        let signed =
            ["--aws-sigv4", "aws:amz:us-east-1:s3", "-Hx-amz-content-sha256:UNSIGNED-PAYLOAD"];
        self.tool("curl", &[&manner[..], &signed, &["--user", &user, &url]].concat()).await.is_ok()
    }

    fn gateways(&self) -> Vec<&Daemon> {
        self.cluster.plan.with_role(Role::S3Gateway { cell: self.number })
    }

    /// Each cell's is on another machine, since one core cannot furnish many at once.
    fn is_founder(self, gateway: &Daemon) -> bool {
        let gateways = self.gateways();
        gateways[self.number % gateways.len()].name == gateway.name
    }
}
