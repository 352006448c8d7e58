//! Where a node listens, and how others reach it.

use std::path::PathBuf;
use std::time::Duration;

use ipnet::IpNet;

use super::default_of;
use crate::units::parse_duration;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Network")]
pub(crate) struct Network {
    /// Where clients connect. Port 0 takes any free one
    #[arg(long, env = "TESSERA_LISTEN", value_name = "ADDR")]
    #[arg(default_value = default_of("127.0.0.1:8080", "0.0.0.0:8080"))]
    pub(crate) listen: String,
    /// Where operators, Prometheus and the dashboard connect
    #[arg(long, env = "TESSERA_ADMIN_LISTEN", value_name = "ADDR")]
    #[arg(default_value = default_of("127.0.0.1:8081", "0.0.0.0:8081"))]
    pub(crate) admin_listen: String,
    /// Where S3 clients connect [default: nowhere]
    // It lets applications that know only S3 use the store; there is no gain to measure. It is off
    // because it opens another port. Set it on the gateways that they reach (journal/s3-bridge.md).
    #[arg(long, env = "TESSERA_S3_LISTEN", value_name = "ADDR")]
    pub(crate) s3_listen: Option<String>,
    /// A name by which S3 clients reach this node, which must be given if it has a dot. A bucket's name may stand before it. May be repeated
    // It lets clients name their bucket in the host; there is no gain to measure. It is off because
    // a node cannot know its names. Set it wherever clients use one (journal/bucket-in-the-host.md).
    #[arg(long, env = "TESSERA_S3_DOMAIN", value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = parse_domain)]
    pub(crate) s3_domain: Vec<String>,
    /// The URL that clients are sent back to [default: the one that they used]
    #[arg(long, env = "TESSERA_PUBLIC_URL", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) public_url: Option<reqwest::Url>,
    /// Where other nodes reach this gateway, to share its cache [default: the --listen address,
    /// with the host's name if that is 0.0.0.0]
    #[arg(long, env = "TESSERA_NODE_URL", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) node_url: Option<reqwest::Url>,
    /// Where clients can reach this gateway without the load balancer. Gateways that have one
    /// redirect downloads to each other, and probe each other's load by UDP on the --listen port
    // Steering. With it and front gateways, a cluster sent 1.07 bytes for each one served, where
    // version 0.1 sent 1.6, and had 93% of pulls on time at 12 Gb/s, to that version's 60%. Its own
    // share of that was not measured. It is off because each gateway needs a public name, a
    // certificate and a UDP port. Turn it on wherever clients can reach each gateway
    // (journal/steering.md).
    #[arg(long, env = "TESSERA_DIRECT_URL", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) direct_url: Option<reqwest::Url>,
    /// The proxies whose X-Forwarded-For is trusted, as addresses or networks such as 10.0.0.0/8.
    /// Without it, all anonymous clients behind a proxy share one address's part of the node
    // It gives each anonymous client behind a proxy a part of its own; that gain was not measured.
    // It is off because anyone can forge the header. Set it if clients come through a proxy that
    // appends to it (journal/request-budget.md).
    #[arg(long, env = "TESSERA_TRUSTED_PROXIES", value_name = "NETWORKS", value_delimiter = ',')]
    #[arg(value_parser = parse_network)]
    pub(crate) trusted_proxies: Vec<IpNet>,
    /// Whether this gateway redirects every long download to one that has a --direct-url, and so
    /// stays quick for resolves and short downloads
    // Three fronts raised the pulls on time from 97 to 99.5%, in one comparison. It is off because
    // it needs steering, and a balancer that routes by method. Turn it on for one gateway in five
    // if short pulls are late at peak (journal/steering.md).
    #[arg(long, env = "TESSERA_FRONT", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set)]
    pub(crate) front: bool,
    /// The networks of the gateways in this node's zone, such as 10.0.1.0/24. Downloads are steered
    /// to those, unless they are down or much busier than the others
    // One connection within a zone carried two or three times as much, but in one comparison no more
    // pulls were on time. It is off because a node cannot tell its zone, and each zone caches for itself.
    // Set it if links between zones are slow or paid for (journal/zones.md).
    #[arg(long, env = "TESSERA_ZONE_NETWORKS", value_name = "NETWORKS", value_delimiter = ',')]
    #[arg(value_parser = parse_network)]
    pub(crate) zone_networks: Vec<IpNet>,
    /// How long a signed URL works. Most clients never renew one, so it must outlast a download
    #[arg(long, env = "TESSERA_URL_LIFETIME", value_name = "TIME", default_value = "24h")]
    #[arg(value_parser = parse_duration)]
    pub(crate) url_lifetime: Duration,
    /// For how long a CDN or a proxy may serve a public file without asking again. A purge, a block or
    /// a change to private takes that long to reach it
    // With it, eight downloads through nginx cost one copy and not eight. It is off because a cache
    // then serves what has been taken away. Turn it on if you can purge the cache too (journal/edge.md).
    #[arg(long, env = "TESSERA_PUBLIC_CACHE_TIME", value_name = "TIME", default_value = "0s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) public_cache_time: Duration,
    /// The site whose pages may read from this hub in a browser, such as https://app.example.com; `*` for
    /// every site, or `none`. By default, the sites that the legacy hub lets in, and without one no site
    #[arg(long, env = "TESSERA_ALLOW_ORIGIN", value_name = "ORIGIN")]
    #[arg(value_parser = parse_origin)]
    pub(crate) allow_origin: Option<String>,
    /// A PEM certificate chain. With it, every address speaks TLS. SIGHUP reloads it
    // It keeps tokens and files from whoever is on the path. It is off because only the operator
    // has a certificate. Set it unless a proxy ends TLS or all clients are on this machine. Its
    // cost was not measured: the benchmarks use none (journal/main-job.md).
    #[arg(long, env = "TESSERA_TLS_CERTIFICATE", value_name = "FILE")]
    pub(crate) tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, env = "TESSERA_TLS_KEY", value_name = "FILE")]
    pub(crate) tls_key: Option<PathBuf>,
    /// A file with the operator's token, used unless TESSERA_ADMIN_TOKEN is set [default: one is
    /// made in DIR/admin-token]
    #[arg(long, env = "TESSERA_ADMIN_TOKEN_FILE", value_name = "FILE")]
    pub(crate) admin_token_file: Option<PathBuf>,
    /// A file with the token that /metrics needs, used unless TESSERA_METRICS_TOKEN is set
    /// [default: it needs none]
    // It hides the node's figures from others who reach the admin address; there is no gain to
    // measure. It is off because no label names a user or a repository. Set it if the figures
    // themselves are secret. The journal has no entry: see docs/operate/monitoring.md.
    #[arg(long, env = "TESSERA_METRICS_TOKEN_FILE", value_name = "FILE")]
    pub(crate) metrics_token_file: Option<PathBuf>,
    /// How long to go on taking connections after SIGTERM, while /health/ready already fails
    // It lets a load balancer stop sending before connections are refused; that gain was not
    // measured. It is off because a node that has no balancer would only stop later. Behind one,
    // set it to the time that the balancer takes to notice. The journal has no entry: see
    // docs/operate/deploy.md.
    #[arg(long, env = "TESSERA_DRAIN_DELAY", value_name = "TIME", default_value = "0s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) drain_delay: Duration,
    /// How long to wait after that for requests in progress
    #[arg(long, env = "TESSERA_DRAIN_TIMEOUT", value_name = "TIME", default_value = "5m")]
    #[arg(value_parser = parse_duration)]
    pub(crate) drain_timeout: Duration,
}

/// An address to which paths can be added. By itself, `Url` takes `localhost:8443` for a scheme and a path.
pub(crate) fn parse_url(text: &str) -> Result<reqwest::Url, &'static str> {
    let is_an_address = |url: &reqwest::Url| {
        matches!(url.scheme(), "http" | "https") && url.query().or(url.fragment()).is_none()
    };
    let advice = "write an address that begins with http:// or https://, and has no `?` or `#`";
    text.parse().ok().filter(is_an_address).ok_or(advice)
}

fn parse_origin(text: &str) -> Result<String, String> {
    let origin =
        text.parse::<reqwest::Url>().ok().filter(|url| url.path() == "/").map(|it| it.origin());
    match (text, origin) {
        ("*" | "none", _) => Ok(text.to_owned()),
        (_, Some(origin)) if origin.is_tuple() => Ok(origin.ascii_serialization()),
        _ => Err("write one origin, such as https://app.example.com, or `*`, or `none`".to_owned()),
    }
}

fn parse_domain(text: &str) -> Result<String, String> {
    let name = text.trim().split(':').next().unwrap_or_default().trim_end_matches('.');
    let is_label = |it: &str| {
        !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
    };
    match !text.contains('/') && name.split('.').all(is_label) {
        true => Ok(name.to_owned()),
        false => Err("give a name such as s3.example.com, with no scheme or wildcard".into()),
    }
}

fn parse_network(text: &str) -> Result<IpNet, ipnet::AddrParseError> {
    text.parse::<std::net::IpAddr>().map(IpNet::from).or_else(|_| text.parse())
}
