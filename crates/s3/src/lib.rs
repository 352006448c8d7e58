//! The S3 protocol. `s3s` routes, parses and checks signatures; [`Buckets`] decides everything.
//!
//! A request passes through these files in turn:
//!
//! | File | Sees to it that |
//! |---|---|
//! | `serve.rs`, `holds.rs` | its memory is charged, and it is not held for long |
//! | `incoming.rs`, `frames.rs` | its body is bounded, and ends cleanly |
//! | `access.rs` | its key works, and has signed all that it asks for |
//! | `hosts.rs` | there is no doubt which bucket it means |
//! | `signed.rs` | `s3s` parses it as S3 would |
//! | `options.rs` | nothing that it asks for is ignored |
//! | `operations.rs` | it reaches `objects.rs`, `listings.rs` or `uploads.rs` |

mod access;
mod checksums;
mod error;
mod frames;
mod holds;
mod hosts;
mod incoming;
mod listings;
mod objects;
mod operations;
mod options;
mod serve;
mod signed;
mod uploads;

use std::sync::Arc;

use axum::Router;
use axum::routing::any;
use s3s::service::S3ServiceBuilder;
use tessera_accounts::AuditLog;
use tessera_admission::Admission;
use tessera_buckets::Buckets;
use tessera_runtime::Budget;

pub use crate::hosts::Hosts;
pub use crate::serve::pass_probes;

/// Everything that S3 clients use. The bodies and replies of all their requests, apart from the bytes
/// of objects, may take `request_memory_bytes` together.
pub fn router(
    buckets: Buckets,
    hosts: Hosts,
    audit_log: AuditLog,
    admission: Option<Admission>,
    request_memory_bytes: u64,
) -> Router {
    let operations = || operations::Operations {
        buckets: buckets.clone(),
        audit_log: audit_log.clone(),
        admission: admission.clone(),
    };
    let keys = || access::Keys { buckets: buckets.clone(), hosts: hosts.clone() };
    let [mut service, mut parser] = [operations(), operations()].map(S3ServiceBuilder::new);
    // It is shown no signature, but asks about access only if it could check one.
    parser.set_auth(keys());
    parser.set_access(keys());
    parser.set_host(hosts.clone());
    service.set_auth(keys());
    service.set_host(hosts.clone());
    service.set_route(signed::Signed { keys: keys(), parser: parser.build() });
    let server = serve::Server {
        service: service.build(),
        holds: holds::Holds::new(),
        memory: Budget::for_growth(request_memory_bytes),
    };
    // The routes differ only in how they are counted.
    let routes = ["/", "/{bucket}", "/{bucket}/", "/{bucket}/{*key}"].into_iter();
    routes
        .fold(Router::new(), |router, path| router.route(path, any(serve::serve)))
        .fallback(serve::serve)
        .with_state(Arc::new(server))
}
