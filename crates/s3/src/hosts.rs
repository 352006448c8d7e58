//! Whether a request names its bucket in the host, or in the path (`journal/bucket-in-the-host.md`).
//!
//! Invariant (saved): `backup.s3.test/app/model` is a key of `backup` or of `app`, and nothing in the
//! request says which. So the operator's domains decide. Under any other name the path decides, but only
//! if the host names no bucket of the requester's.

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::header::HOST;
use s3s::host::{S3Host, VirtualHost};
use s3s::{S3Request, S3Result, s3_error};
use tessera_buckets::{Buckets, Requester};

use crate::error::refusal;

/// The lengths that a bucket's name can have.
const NAME_BYTES: std::ops::RangeInclusive<usize> = 3..=63;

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
    /// The path has it, unless it is one of these.
    Perhaps(Vec<&'a str>),
}

impl Hosts {
    /// A bucket's name can stand before each of `domains`. No bucket is named by one of `own_names`.
    pub fn new<'a>(domains: &[String], own_names: impl IntoIterator<Item = &'a str>) -> Self {
        let domains: Arc<[_]> = domains.iter().map(|it| name_in(it)).collect();
        let own_names = own_names.into_iter().map(name_in).chain(domains.iter().cloned()).collect();
        Self { domains, own_names }
    }

    /// Refuses a request that is about to be read by its path, if its host may be meant.
    pub(crate) async fn refuse_doubt<T>(
        &self,
        (buckets, requester): (&Buckets, &Requester),
        request: &S3Request<T>,
    ) -> S3Result<()> {
        let host = request.headers.get(HOST).and_then(|it| it.to_str().ok());
        let name = name_in(host.unwrap_or_default());
        let Naming::Perhaps(candidates) = self.naming(&name) else { return Ok(()) };
        // To make that bucket would shut its maker out.
        let in_path = request.uri.path().split('/').nth(1).filter(|it| candidates.contains(it));
        let named = match in_path {
            None => buckets.first_owned(requester, &candidates).await.map_err(refusal)?,
            named => named,
        };
        let Some(bucket) = named else { return Ok(()) };
        let domain = name.get(bucket.len() + 1..).map_or(String::new(), |domain| {
            format!(", or with --s3-domain {domain} if the host names the bucket")
        });
        Err(s3_error!(
            InvalidRequest,
            "the host {name} may stand for the bucket {bucket}: start the gateways with \
             --s3-domain {name} if the path names the bucket{domain}"
        ))
    }

    fn naming<'a>(&self, name: &'a str) -> Naming<'a> {
        if !name.contains('.')
            || name.parse::<IpAddr>().is_ok()
            || self.own_names.iter().any(|it| it == name)
        {
            return Naming::InPath;
        }
        let dots = || name.match_indices('.').map(|(at, _)| at);
        // The first dot gives the longest domain.
        if let Some(dot) = dots().find(|at| self.domains.iter().any(|it| *it == name[at + 1..])) {
            return Naming::InHost(&name[..dot]);
        }
        // A bucket's name may have dots, and an alias in the DNS may be that name alone.
        let ends = dots().chain([name.len()]).filter(|end| NAME_BYTES.contains(end));
        Naming::Perhaps(ends.map(|end| &name[..end]).collect())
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
            ("app.nos3.test", Naming::Perhaps(vec!["app", "app.nos3", "app.nos3.test"])),
            ("s3.other", Naming::Perhaps(vec!["s3.other"])),
        ] {
            assert_eq!(hosts.naming(&name_in(host)), naming, "{host}");
        }
    }
}
