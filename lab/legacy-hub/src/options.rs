//! The hub's settings, which are also its command line.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use lab_data::parse_bytes;

use crate::{Quirks, Trouble, User};

/// How a legacy hub behaves.
#[derive(Debug, Clone, Parser)]
#[command(about = None, long_about = None)]
pub struct Options {
    /// Where everything is kept.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// The address to answer on. Port 0 picks a free one.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,
    /// The token that sees and writes every repository.
    #[arg(long, env = "TESSERA_LEGACY_TOKEN", value_name = "TOKEN", hide_env_values = true)]
    pub operator_token: String,
    /// A user, with their token and organisations. Repeat for more.
    #[arg(long = "user", value_name = "NAME:TOKEN[:ORG,...]")]
    pub users: Vec<User>,
    /// A file of more users, one a line, written as for --user.
    #[arg(long, value_name = "FILE")]
    pub users_file: Option<PathBuf>,
    /// The most items in a page, whatever the client asks for.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    pub page_size: usize,
    /// Pages the lists of repositories by offset, so a deletion between two pages hides an item.
    #[arg(long)]
    pub offset_pages: bool,
    /// How long upload and download URLs stay valid.
    #[arg(long, value_name = "TIME", default_value = "1d")]
    #[arg(value_parser = humantime::parse_duration)]
    pub url_lifetime: Duration,
    /// Objects above this size must be uploaded in parts.
    #[arg(long, value_name = "SIZE", default_value = "5GB", value_parser = parse_bytes)]
    pub multipart_threshold: u64,
    /// The size of those parts.
    #[arg(long, value_name = "SIZE", default_value = "100MB", value_parser = parse_bytes)]
    pub part_size: u64,
    /// Makes new repositories with no commit, and so with no `main` until the first.
    #[arg(long)]
    pub born_empty: bool,
    /// Organisations whose new repositories are private unless the request says otherwise.
    #[arg(long, value_name = "ORG,...", value_delimiter = ',')]
    pub private_by_default: Vec<String>,
    /// Users whose tokens `whoami` calls read-only, as some hubs do. This one does not enforce it.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub readers: Vec<String>,
    /// Tokens that may not write, though `whoami` does not say so.
    #[arg(long, value_name = "TOKEN,...", value_delimiter = ',')]
    pub read_only_tokens: Vec<String>,
    /// Members who may only read an organisation's repositories, though `whoami` does not say so.
    #[arg(long, value_name = "USER:ORG,...", value_delimiter = ',')]
    pub reading_members: Vec<String>,
    /// Tokens that work in one repository only, though `whoami` does not say so.
    #[arg(long, value_name = "TOKEN:OWNER/NAME,...", value_delimiter = ',')]
    pub narrow_tokens: Vec<String>,
    /// Repositories whose files, other than `README.md`, only their owners and guests may read.
    #[arg(long, value_name = "OWNER/NAME,...", value_delimiter = ',')]
    pub gated: Vec<String>,
    /// Users who may read a gated or private repository that is not theirs.
    #[arg(long, value_name = "USER:OWNER/NAME,...", value_delimiter = ',')]
    pub guests: Vec<String>,
    /// Other legacy hubs, with the same operator's token, that share the downloads and uploads of
    /// generated files. They need no data of their own.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub mirrors: Vec<String>,
    /// Keeps new repositories in real git. They can then be cloned, pushed to and renamed.
    #[arg(long)]
    pub git: bool,
    /// How it answers where hubs differ.
    #[command(flatten)]
    pub quirks: Quirks,
    /// Misbehaviour to put up with.
    #[command(flatten)]
    pub trouble: Trouble,
}

impl Options {
    /// The defaults: a free loopback port, no users and no trouble.
    pub fn new(data: impl Into<PathBuf>, operator_token: &str) -> Self {
        let token = format!("--operator-token={operator_token}");
        Self { data: data.into(), ..Self::parse_from(["legacy-hub", "--data=.", &token]) }
    }
}
