//! `tessera org`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;
use tessera_admin::routes::accounts::Organisation;

use crate::operator::Operator;
use crate::output::{Output, table};

/// Manage organisations, whose members may read, or read and write, all their repositories
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera org add lab ada\n  tessera org list")]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make an organisation with no members
    #[command(after_help = "Examples:\n  tessera org create lab")]
    Create {
        /// Its name
        #[arg(value_parser = name)]
        organisation: String,
        /// It is the same as the legacy hub's account of this name
        // It lets one account have a name's rights on both sides; there is no gain to measure. It
        // is off because someone else may have registered that name on the hub. Give it if you know
        // that they are the same (journal/legacy-rights.md).
        #[arg(long)]
        same_accounts: bool,
    },
    /// Add a user to an organisation, making either if need be, or change their role
    #[command(
        after_help = "Examples:\n  tessera org add lab ada\n  tessera org add lab bob --role read"
    )]
    Add {
        #[command(flatten)]
        membership: Membership,
        /// What they may do in its repositories
        #[arg(long, default_value = "write", value_parser = ["read", "write"])]
        role: String,
        /// The user is the legacy hub's, unless Tessera has that name already. So is the
        /// organisation, if only the hub has it. For somebody new, first run `token create --new-user`
        // It lets one account have a name's rights on both sides; there is no gain to measure. It
        // is off because someone else may have registered that name on the hub. Give it if you know
        // that they are the same (journal/legacy-rights.md).
        #[arg(long)]
        same_accounts: bool,
    },
    /// Take a user out of an organisation. While a legacy hub is on, do that there first
    #[command(after_help = "Examples:\n  tessera org remove lab ada")]
    Remove(Membership),
    /// List organisations and their members
    #[command(after_help = "Examples:\n  tessera org list --json")]
    List,
}

#[derive(clap::Args)]
struct Membership {
    /// The organisation
    #[arg(value_parser = name)]
    organisation: String,
    /// The user
    #[arg(value_parser = name)]
    user: String,
    /// The legacy hub gives this user no higher role. It is needed where no known token can show that
    #[arg(long)]
    done_on_the_hub: bool,
}

/// Names go into a URL, where other characters would mean something else.
pub(super) fn name(text: &str) -> Result<String, &'static str> {
    let is_plain = text.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    is_plain.then(|| text.to_owned()).ok_or("use only letters, digits, `-`, `_` and `.`")
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    let (method, path, done) = match verb {
        Verb::Create { organisation, same_accounts } => {
            let path = format!("{organisation}?same_accounts={same_accounts}");
            (Method::PUT, path, format!("{organisation} is an organisation."))
        }
        Verb::Add {
            membership: Membership { organisation, user, done_on_the_hub },
            role,
            same_accounts,
        } => {
            let done = format!("{user} is in {organisation}, and may {role}.");
            let word = if done_on_the_hub { "&done_on_the_hub=true" } else { "" };
            let query = format!("role={role}&same_accounts={same_accounts}{word}");
            (Method::PUT, format!("{organisation}/members/{user}?{query}"), done)
        }
        Verb::Remove(Membership { organisation, user, done_on_the_hub }) => {
            let done = format!("{user} is not in {organisation}.");
            let query = if done_on_the_hub { "?done_on_the_hub=true" } else { "" };
            (Method::DELETE, format!("{organisation}/members/{user}{query}"), done)
        }
        Verb::List => {
            let all: Vec<Organisation> = operator.get("/api/organisations").await?;
            let rows = all
                .iter()
                .map(|each| [each.name.clone(), each.members.join(", "), each.readers.join(", ")]);
            output.result(&all, table(["ORGANISATION", "MEMBERS", "MAY ONLY READ"], rows));
            return Ok(());
        }
    };
    operator.send(operator.request(method, &format!("/api/organisations/{path}"))?).await?;
    output.result(&json!({ "done": done }), &done);
    Ok(())
}
