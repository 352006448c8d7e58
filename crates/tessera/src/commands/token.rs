//! `tessera token`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde_json::json;
use tessera_accounts::{REVOCATION_DELAY, TokenId};
use tessera_admin::routes::tokens::{IssuedToken, ListedToken, Name, NewToken};

use crate::confirm::{Confirmation, ask};
use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units::{self, parse_duration};

const CREATE_EXAMPLES: &str = "\
Examples:
  export HF_TOKEN=$(tessera token create ada)
  tessera token create ci --read-only --only models/lab/llama --expires 30d";

/// Make, list and revoke users' tokens
#[derive(clap::Args)]
#[command(after_help = CREATE_EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Print a new token, making its user if need be. It cannot be shown again
    #[command(after_help = CREATE_EXAMPLES)]
    Create {
        /// For whom it acts
        user: String,
        /// Let it download but not upload
        #[arg(long)]
        read_only: bool,
        /// Limit it to OWNER, models/OWNER/NAME or datasets/OWNER/NAME. May be repeated
        #[arg(long, value_name = "WHERE")]
        only: Vec<String>,
        /// End it after this long [default: never]
        #[arg(long, value_name = "TIME", value_parser = parse_duration)]
        expires: Option<Duration>,
        /// Refuse a name that is in use on either side, and give no rights in what others make under it on the legacy hub
        // It keeps the user apart from a namesake on the legacy hub; there is no gain to measure.
        // It is off because it locked out honest users of the hub who had no repository yet. Give
        // it for someone who has no account there (journal/legacy-rights.md).
        #[arg(long, conflicts_with = "same_accounts")]
        new_user: bool,
        /// The user is the same as the legacy hub's user of this name, even if none has been seen
        // It lets one account have a name's rights on both sides; there is no gain to measure. It
        // is off because someone else may have registered that name on the hub. Give it if you know
        // that they are the same (journal/legacy-rights.md).
        #[arg(long)]
        same_accounts: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// List the tokens that work
    #[command(after_help = "Examples:\n  tessera token list\n  tessera token list ada --all")]
    List {
        /// Only this user's
        user: Option<String>,
        /// Those that were revoked or have expired too
        #[arg(long)]
        all: bool,
    },
    /// End a token for good
    #[command(after_help = "Examples:\n  tessera token revoke 3f2a9c0b7d1e4a58")]
    Revoke {
        /// Its id, from `tessera token list`
        id: TokenId,
    },
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    match verb {
        Verb::Create { user, read_only, only, expires, new_user, same_accounts, confirmation } => {
            if !(new_user || same_accounts)
                && confirmation.is_needed(output)
                && operator.get::<Name>(&format!("/api/names/{user}")).await?.only_on_legacy_hub
            {
                ask(&format!(
                    "The legacy hub has an account {user}. This token would open its private \
                     repositories, as with --same-accounts. Is it for that same {user}?"
                ))?;
            }
            let lifetime_seconds = expires.map(|lifetime| lifetime.as_secs());
            let new = NewToken {
                user,
                read_only,
                limits: only,
                lifetime_seconds,
                new_user,
                same_accounts,
            };
            let issued: IssuedToken = operator.post("/api/tokens", &new).await?;
            output.result(&issued, &issued.token);
            let user = &issued.user;
            match issued.shared_with_legacy {
                Some(true) if !same_accounts => output.note(format!(
                    "This is the legacy hub's account {user}, whose tokens there have the same \
                     rights. For somebody else, revoke this token and use --new-user."
                )),
                Some(false) if !new_user => output.note(format!(
                    "If the legacy hub has a {user}, that is another account, with other \
                     repositories. If that is the same person, use --same-accounts."
                )),
                _ => {}
            }
        }
        Verb::List { user, all } => {
            let mut tokens: Vec<ListedToken> = operator.get("/api/tokens").await?;
            tokens.retain(|token| user.as_ref().is_none_or(|user| *user == token.user));
            tokens.retain(|token| all || token.valid);
            let headings = ["ID", "USER", "MAY", "WHERE", "CREATED", "EXPIRES"];
            output.result(&tokens, table(headings, tokens.iter().map(row)));
        }
        Verb::Revoke { id } => {
            operator.send(operator.request(Method::DELETE, &format!("/api/tokens/{id}"))?).await?;
            let delay = units::duration(REVOCATION_DELAY);
            let text = format!("Revoked {id}. Every node refuses it within {delay}.");
            output.result(&json!({ "revoked": id.to_string() }), text);
        }
    }
    Ok(())
}

fn row(token: &ListedToken) -> [String; 6] {
    let may = match token {
        ListedToken { valid: false, .. } => "nothing",
        ListedToken { unknown_limits: true, .. } => "unknown",
        ListedToken { read_only: true, .. } => "read",
        _ => "write",
    };
    [
        token.id.clone(),
        token.user.clone(),
        may.to_owned(),
        if token.limits.is_empty() { "anywhere".to_owned() } else { token.limits.join(",") },
        units::date(token.created_at),
        token.expires_at.map_or("never".to_owned(), units::date),
    ]
}
