//! Whether a request names its bucket in the host, or in the path (`journal/bucket-in-the-host.md`).
//!
//! Invariant (saved): `backup.s3.test/app/model` is a key of `backup` or of `app`, and nothing in the
//! request says which. So the operator's domains decide. A request under any other name that has a
//! dot is refused.

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::header::HOST;
use s3s::host::{S3Host, VirtualHost};
use s3s::{S3Request, S3Result, s3_error};

/// The names by which clients reach a node.
#[derive(Clone, Default)]
pub struct Hosts {
    domains: Arc<[String]>,
    own_names: Arc<[String]>,
}

/// What a host's name says of the bucket.
#[derive(Debug, PartialEq, Eq)]
enum Naming<'a> {
    InPath,
    InHost(&'a str),
    Unknown,
}

impl Hosts {
    /// A bucket's name can stand before each of `domains`. No bucket is named by one of `own_names`.
    pub fn new<'a>(domains: &[String], own_names: impl IntoIterator<Item = &'a str>) -> Self {
        let domains: Arc<[_]> = domains.iter().map(|it| name_in(it)).collect();
        let own_names = own_names.into_iter().map(name_in).chain(domains.iter().cloned()).collect();
        Self { domains, own_names }
    }

    /// Refuses a request whose host may or may not name its bucket.
    pub(crate) fn refuse_doubt<T>(&self, request: &S3Request<T>) -> S3Result<()> {
        let host = request.headers.get(HOST).and_then(|it| it.to_str().ok());
        let name = name_in(host.unwrap_or_default());
        let (Naming::Unknown, Some((bucket, domain))) = (self.naming(&name), name.split_once('.'))
        else {
            return Ok(());
        };
        Err(s3_error!(
            InvalidRequest,
            "the host {name} may stand for a bucket: start the gateways with --s3-domain {name} \
             if the path names the bucket, or with --s3-domain {domain} if it is {bucket}"
        ))
    }

    fn naming<'a>(&self, name: &'a str) -> Naming<'a> {
        if !name.contains('.')
            || name.parse::<IpAddr>().is_ok()
            || self.own_names.iter().any(|it| it == name)
        {
            return Naming::InPath;
        }
        // The first dot gives the longest domain.
        let mut dots = name.match_indices('.').map(|(at, _)| at);
        let dot = dots.find(|at| self.domains.iter().any(|it| *it == name[at + 1..]));
        dot.map_or(Naming::Unknown, |dot| Naming::InHost(&name[..dot]))
    }
}

impl S3Host for Hosts {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match self.naming(&name_in(host)) {
            Naming::InHost(bucket) => VirtualHost::new(host).with_bucket(bucket.to_owned()),
            _ => VirtualHost::new(host),
        })
    }
}

/// A host's name without its port, in the one spelling that the DNS takes all others for.
fn name_in(host: &str) -> String {
    host.split(':').next().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_of_a_host_names_its_bucket() {
        let hosts = Hosts::new(&["S3.test".into(), "eu.s3.test".into()], ["node.s3.test"]);
        for (host, naming) in [
            ("127.0.0.1:9000", Naming::InPath),
            ("[::ffff:10.0.0.1]:9000", Naming::InPath),
            ("minio:9000", Naming::InPath),
            ("s3.test", Naming::InPath),
            ("eu.s3.test", Naming::InPath),
            ("node.s3.test:9000", Naming::InPath),
            ("App.S3.Test.:9000", Naming::InHost("app")),
            ("my.app.eu.s3.test", Naming::InHost("my.app")),
            ("app.nos3.test", Naming::Unknown),
            ("s3.other", Naming::Unknown),
        ] {
            assert_eq!(hosts.naming(&name_in(host)), naming, "{host}");
        }
    }
}
