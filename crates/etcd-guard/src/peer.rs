//! The names and addresses of a group's members.

use std::str::FromStr;

use crate::{Error, Result};

/// One member of a group, written `NAME=CLIENT_URL,PEER_URL`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub(crate) name: String,
    pub(crate) client: Url,
    pub(crate) peer: Url,
}

/// A URL of the only form that etcd takes: a scheme, a host and a port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Url {
    scheme: String,
    host: String,
    port: u16,
}

impl FromStr for Peer {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let url = |text: &str| {
            let url: http::Uri = text.parse().ok().filter(|_| !text.contains('@'))?;
            Some(Url {
                scheme: url.scheme_str()?.into(),
                host: url.host()?.into(),
                port: url.port_u16()?,
            })
        };
        let parse = || {
            let (name, urls) = text.split_once('=')?;
            let (client, peer) = urls.split_once(',')?;
            Some(Self { name: name.into(), client: url(client)?, peer: url(peer)? })
        };
        parse().ok_or_else(|| {
            Error::invalid("write a member as NAME=https://HOST:2379,https://HOST:2380")
        })
    }
}

impl Peer {
    /// Where its clients and its peers reach it.
    pub fn urls(&self) -> [String; 2] {
        [self.client.to_string(), self.peer.to_string()]
    }
}

impl std::fmt::Display for Peer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}={},{}", self.name, self.client, self.peer)
    }
}

impl Url {
    pub(crate) fn is_secure(&self) -> bool {
        self.scheme == "https"
    }

    /// Without the brackets of an IPv6 address.
    pub(crate) fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    pub(crate) fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    /// etcd binds only to numeric addresses.
    pub(crate) fn listening(&self) -> Self {
        let numeric =
            self.address().parse::<std::net::SocketAddr>().is_ok() || self.host == "localhost";
        Self { host: if numeric { self.host.clone() } else { "0.0.0.0".into() }, ..self.clone() }
    }
}

impl std::fmt::Display for Url {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}://{}", self.scheme, self.address())
    }
}
