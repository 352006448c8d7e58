//! `tessera migrate import-tokens`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use serde_json::json;
use tessera_admin::routes::migration::{ImportedToken, ImportedTokens};
use tessera_chunking::Sha256;
use tessera_runtime::ErrorKind;

use crate::exit::failure;
use crate::operator::Operator;
use crate::output::Output;

const TOKENS_PER_REQUEST: usize = 1000;

/// What holds for every token in the file.
#[derive(clap::Args)]
pub(super) struct Terms {
    /// Let them download but not upload
    #[arg(long)]
    read_only: bool,
    /// Limit them to OWNER, models/OWNER/NAME or datasets/OWNER/NAME. May be repeated
    #[arg(long, value_name = "WHERE")]
    only: Vec<String>,
    /// Their users and organisations are the same as those of these names that were made in Tessera
    // It lets one account have a name's rights on both sides; there is no gain to measure. It is
    // off because a stranger may have registered that name on the hub. Give it if you know that
    // they are the same (journal/legacy-rights.md).
    #[arg(long)]
    same_accounts: bool,
}

pub(super) async fn import(
    operator: &Operator,
    file: &Path,
    terms: &Terms,
    output: Output,
) -> Result<()> {
    let wrong =
        |problem: String| failure(ErrorKind::Invalid, format!("{}: {problem}", file.display()));
    let text = match file.to_str() {
        Some("-") => std::io::read_to_string(std::io::stdin()),
        _ => std::fs::read_to_string(file),
    };
    let mut tokens = Vec::new();
    for (number, line) in (1..).zip(text.map_err(|error| wrong(error.to_string()))?.lines()) {
        if !line.trim().is_empty() && !line.starts_with('#') {
            // The line itself is a secret, and is not quoted.
            tokens.push(parse(line, terms).ok_or_else(|| {
                wrong(format!("line {number} is not `TOKEN USER [ORG,ORG:read]`"))
            })?);
        }
    }
    for batch in tokens.chunks(TOKENS_PER_REQUEST) {
        operator
            .post::<()>("/api/migration/tokens", &ImportedTokens { tokens: batch.to_vec() })
            .await?;
    }
    output
        .result(&json!({ "imported": tokens.len() }), format!("Imported {} tokens.", tokens.len()));
    Ok(())
}

fn parse(line: &str, terms: &Terms) -> Option<ImportedToken> {
    let (token, user, organisations) = match line.split_whitespace().collect::<Vec<_>>()[..] {
        [token, user] => (token, user, ""),
        [token, user, organisations] => (token, user, organisations),
        _ => return None,
    };
    let (sha256, text) = match token.strip_prefix("sha256:") {
        Some(digits) => (digits.parse().ok()?, None),
        None => (Sha256::of(token.as_bytes()), Some(token.to_owned())),
    };
    let mut token = ImportedToken {
        sha256,
        text,
        user: user.to_owned(),
        organisations: BTreeSet::new(),
        read_only: terms.read_only,
        read_organisations: BTreeSet::new(),
        limits: terms.only.clone(),
        same_accounts: terms.same_accounts,
    };
    for membership in organisations.split_terminator(',') {
        match membership.split_once(':').unwrap_or((membership, "write")) {
            (name, "write") => token.organisations.insert(name.to_owned()),
            (name, "read") => token.read_organisations.insert(name.to_owned()),
            _ => return None,
        };
    }
    Some(token)
}
