//! `tessera migrate import-tokens`.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use serde_json::json;
use tessera_admin::routes::migration::{ImportedToken, ImportedTokens};
use tessera_chunking::Sha256;
use tessera_runtime::ErrorKind;

use crate::commands::org::name;
use crate::exit::failure;
use crate::operator::Operator;
use crate::output::Output;
use crate::text;

const TOKENS_PER_REQUEST: usize = 1000;
const HEADINGS: &str =
    "token tokens access_token secret sha256 user username user_name login name owner account";
/// What an export writes for a user who has no token.
const PLACEHOLDERS: &str = r"null none nan n/a \n";
/// A token of this length is no heading.
const LONG_TOKEN: usize = 20;
/// A word of this length is more likely a token than a user's name.
const LONG_NAME: usize = 32;
const HEADING: &str =
    "looks like a heading; remove it, or begin it with #. If it is a token, give its `sha256:`";
const MALFORMED: &str = "is not `TOKEN USER [ORG,ORG:read]`";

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
    // off because someone else may have registered that name on the hub. Give it if you know that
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
        Some("-") => text::read_from(std::io::stdin()),
        _ => text::read(file),
    };
    let (mut tokens, mut users) = (Vec::new(), HashMap::new());
    let text = text.map_err(|error| wrong(error.to_string()))?;
    for (number, line) in text::entries(&text) {
        // The line itself is a secret, and is not quoted.
        let refuse = |problem| wrong(format!("line {number} {problem}. Nothing was imported"));
        let token = parse(line, terms).map_err(refuse)?;
        if tokens.is_empty() && begins_with_a_heading(&text) {
            return Err(refuse(HEADING));
        }
        if users.insert(token.sha256, token.user.clone()).is_some_and(|user| user != token.user) {
            return Err(refuse("gives an earlier line's token to another user"));
        }
        tokens.push(token);
    }
    if tokens.is_empty() {
        return Err(wrong("it names no token. Nothing was imported".to_owned()));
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

/// A line of an inventory, with any token as its hash, since findings are stored and printed.
pub(super) fn hide_token(line: &str) -> String {
    let text = match line.split_whitespace().collect::<Vec<_>>()[..] {
        ["token", text, ..] => text,
        [text, ..] if text.starts_with("sha256:") => text,
        [text, ..] if text.starts_with("hf_") && !text.contains('/') => text,
        _ => return line.to_owned(),
    };
    match text.starts_with("sha256:") {
        true => text.to_ascii_lowercase(),
        false => format!("sha256:{}", Sha256::of(text.as_bytes())),
    }
}

fn parse(line: &str, terms: &Terms) -> Result<ImportedToken, &'static str> {
    let (token, user, organisations) = match line.split_whitespace().collect::<Vec<_>>()[..] {
        [token, user] => (token, user, ""),
        [token, user, organisations] => (token, user, organisations),
        _ => return Err(MALFORMED),
    };
    check_columns(token, user)?;
    let name = |text| name(text).map_err(|_| "has a name that no account can have");
    let (sha256, text) = match token.strip_prefix("sha256:") {
        Some(digits) => (digits.parse().map_err(|_| "has no hash after `sha256:`")?, None),
        None => (Sha256::of(token.as_bytes()), Some(token.to_owned())),
    };
    let mut token = ImportedToken {
        sha256,
        text,
        user: name(user)?,
        organisations: BTreeSet::new(),
        read_only: terms.read_only,
        read_organisations: BTreeSet::new(),
        limits: terms.only.clone(),
        same_accounts: terms.same_accounts,
    };
    for membership in organisations.split_terminator(',') {
        match membership.split_once(':').unwrap_or((membership, "write")) {
            (text, "write") => token.organisations.insert(name(text)?),
            (text, "read") => token.read_organisations.insert(name(text)?),
            _ => return Err(MALFORMED),
        };
    }
    Ok(token)
}

/// Whether words stand on the first line where all the others have a random token or a hash. No list could
/// have every heading, in every language.
fn begins_with_a_heading(text: &str) -> bool {
    let is_words = |(_, line): (_, &str)| {
        let token = line.split_whitespace().next().unwrap_or_default().replace("256", "");
        (!token.starts_with("hf_") || token.contains("token") || token.contains("key"))
            && !token.contains(|it: char| it.is_ascii_digit())
            && token.split(|it: char| !it.is_alphabetic()).all(|word| word.len() < LONG_TOKEN)
    };
    let mut lines = text::entries(text).map(is_words).peekable();
    lines.next() == Some(true) && lines.peek().is_some() && !lines.any(|is_words| is_words)
}

/// A wrong token would lock its user out once the legacy hub is off, or be one that anyone can guess.
fn check_columns(token: &str, user: &str) -> Result<(), &'static str> {
    let is_in = |list: &str, word| list.split(' ').any(|it| it.eq_ignore_ascii_case(word));
    let is_short = token.len() < LONG_TOKEN;
    let user_is_like_a_token =
        user.len() >= if user.starts_with("hf_") { LONG_TOKEN } else { LONG_NAME };
    if token.contains(|c: char| !c.is_ascii_graphic() || "\"',;".contains(c)) {
        Err("has a quote, a comma or another stray character in its token; separate with spaces")
    } else if is_short && (is_in(HEADINGS, token) || is_in(HEADINGS, user)) {
        Err(HEADING)
    } else if is_in(PLACEHOLDERS, token) || !token.contains(char::is_alphanumeric) {
        Err("has a placeholder instead of a token; remove that line")
    } else if user_is_like_a_token && token.len() < LONG_NAME && !token.starts_with("hf_") {
        Err("seems to have the user first; put the token first")
    } else {
        Ok(())
    }
}
