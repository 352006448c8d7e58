//! `tessera key`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde_json::json;
use tessera_accounts::{REVOCATION_DELAY, TokenId};
use tessera_admin::routes::keys::{IssuedKey, KeyLimits, ListedKey, NewKey};

use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units::{self, parse_duration};

const EXAMPLES: &str = "\
Examples:
  export $(tessera key create ada)
  tessera key create ada --read-only --bucket weights --expires 30d --json
  tessera key list ada
  tessera key limit TSRA3F2A9C0B7D1E4A58 --read-only
  tessera key revoke TSRA3F2A9C0B7D1E4A58";

/// Make, list, limit and revoke users' access keys for S3
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Print a new key, making its user if need be. Its secret cannot be shown again
    #[command(after_help = EXAMPLES)]
    Create {
        /// For whom it acts, and who owns the buckets that it makes
        user: String,
        #[command(flatten)]
        limits: Limits,
    },
    /// List the keys that work
    #[command(after_help = EXAMPLES)]
    List {
        /// Only this user's
        user: Option<String>,
        /// Those that were revoked or have expired too
        #[arg(long)]
        all: bool,
    },
    /// Take some of a key's rights away for good
    #[command(after_help = EXAMPLES, mut_group("Limits", |group| group.required(true)))]
    Limit {
        /// Its access key id
        #[arg(value_parser = TokenId::of_access_key)]
        id: TokenId,
        #[command(flatten)]
        limits: Limits,
    },
    /// End a key for good, and with it every URL that it has presigned
    #[command(after_help = EXAMPLES)]
    Revoke {
        /// Its access key id
        #[arg(value_parser = TokenId::of_access_key)]
        id: TokenId,
    },
}

#[derive(clap::Args)]
struct Limits {
    /// Let it read and list, but not write
    #[arg(long)]
    read_only: bool,
    /// Limit it to this bucket. May be repeated
    #[arg(long, value_name = "NAME")]
    bucket: Vec<String>,
    /// End it after this long
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    expires: Option<Duration>,
}

impl From<Limits> for KeyLimits {
    fn from(Limits { read_only, bucket, expires }: Limits) -> Self {
        Self { read_only, buckets: bucket, lifetime_seconds: expires.map(|it| it.as_secs()) }
    }
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    match verb {
        Verb::Create { user, limits } => {
            let key: IssuedKey =
                operator.post("/api/keys", &NewKey { user, limits: limits.into() }).await?;
            let IssuedKey { access_key_id: id, secret_access_key: secret } = &key;
            output.result(&key, format!("AWS_ACCESS_KEY_ID={id}\nAWS_SECRET_ACCESS_KEY={secret}"));
        }
        Verb::List { user, all } => {
            let mut keys: Vec<ListedKey> = operator.get("/api/keys").await?;
            keys.retain(|key| (all || key.valid) && user.as_ref().is_none_or(|it| *it == key.user));
            output.result(&keys, describe(&keys));
        }
        Verb::Limit { id, limits } => {
            let path = format!("/api/keys/{}/limits", id.access_key_id());
            let key: ListedKey = operator.post(&path, &KeyLimits::from(limits)).await?;
            output.result(&key, describe(std::slice::from_ref(&key)));
        }
        Verb::Revoke { id } => {
            operator.send(operator.request(Method::DELETE, &format!("/api/tokens/{id}"))?).await?;
            let (id, delay) = (id.access_key_id(), units::duration(REVOCATION_DELAY));
            let text = format!("Revoked {id}. Every node refuses it within {delay}.");
            output.result(&json!({ "revoked": id }), text);
        }
    }
    Ok(())
}

fn describe(keys: &[ListedKey]) -> String {
    let row = |key: &ListedKey| {
        let may = if key.read_only { "read" } else { "write" };
        [
            key.access_key_id.clone(),
            key.user.clone(),
            if key.valid { may } else { "nothing" }.to_owned(),
            if key.buckets.is_empty() { "all".to_owned() } else { key.buckets.join(",") },
            units::date(key.created_at),
            key.expires_at.map_or("never".to_owned(), units::date),
        ]
    };
    table(["ID", "USER", "MAY", "BUCKETS", "CREATED", "EXPIRES"], keys.iter().map(row))
}
