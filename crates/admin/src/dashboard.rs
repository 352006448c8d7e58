//! Serves the dashboard's files from inside the binary.
//!
//! They hold no data, so anyone may have them. The page asks for the operator's token, and then uses
//! the same API as the command line.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use crate::Admin;

/// Repositories' names come from users, so the page may run and load nothing but these files.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

macro_rules! files {
    ($($name:literal),+) => {
        [$(($name, include_str!(concat!("../dashboard/", $name)))),+]
    };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "style.css",
    "icon.svg",
    "main.js",
    "api.js",
    "dom.js",
    "units.js",
    "chart.js",
    "traffic.js",
    "estate.js",
    "fleet.js",
    "disks.js",
    "migration.js",
    "operations.js"
];

pub(crate) fn routes() -> Router<Admin> {
    FILES.iter().fold(Router::new(), |router, &(name, text)| {
        let (path, media_type) = match name.rsplit('.').next() {
            Some("html") => ("/".to_owned(), "text/html; charset=utf-8"),
            Some("css") => (format!("/dashboard/{name}"), "text/css"),
            Some("svg") => (format!("/dashboard/{name}"), "image/svg+xml"),
            _ => (format!("/dashboard/{name}"), "text/javascript"),
        };
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(&path, get(move || async move { (headers, text) }))
    })
}
