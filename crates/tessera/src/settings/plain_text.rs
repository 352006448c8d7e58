//! The setting without which etcd and the disks are reached without TLS only on loopback.

use std::net::IpAddr;

use anyhow::Result;
use axum::http::Uri;
use tessera_runtime::ErrorKind;

use crate::exit::failure;

#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct PlainText {
    /// Let etcd and the disks do without TLS off loopback. Anyone on that network can then read and change the store
    // It saves making certificates, and TLS's processor time. It is off because etcd holds the signing secret, and asks
    // for nothing but a certificate. Set it only on a network that nobody else can reach (journal/bugs/guide_cluster_is_open.md).
    #[arg(long, env = "TESSERA_PLAIN_TEXT", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    pub(crate) plain_text: bool,
}

impl PlainText {
    /// Fails for an `http://` or `tcp://` URL off loopback, unless that is allowed. No name is looked up.
    pub(crate) fn check(self, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<()> {
        let Some(url) = urls.into_iter().find(|url| !self.plain_text && is_exposed(url.as_ref()))
        else {
            return Ok(());
        };
        let fix = format!(
            "{} has no TLS, so anyone on its network could read and change the store; set TLS up as \
             docs/start/cluster.md shows, or set TESSERA_PLAIN_TEXT=true if nobody else can reach that network",
            url.as_ref()
        );
        Err(failure(ErrorKind::Invalid, fix))
    }
}

/// A URL that cannot be read is refused by whoever uses it.
fn is_exposed(url: &str) -> bool {
    let Ok(url) = url.parse::<Uri>() else { return false };
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host.eq_ignore_ascii_case("localhost")
        || host.parse().is_ok_and(|it: IpAddr| it.to_canonical().is_loopback());
    matches!(url.scheme_str(), Some("http" | "tcp")) && !is_loopback
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_text_off_loopback_is_exposed() {
        for url in
            ["http://a.internal:2379", "HTTP://10.0.0.1:1", "tcp://0.0.0.0:1", "tcp://[::]:1"]
        {
            assert!(is_exposed(url), "{url}");
        }
        for url in ["https://a:1", "tls://0.0.0.0:1", "http://localhost:1", "tcp://[::1]:1"] {
            assert!(!is_exposed(url), "{url}");
        }
        assert!(!is_exposed("http://127.0.0.2:1"));
    }
}
