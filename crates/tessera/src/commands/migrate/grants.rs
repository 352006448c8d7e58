//! The legacy tokens that may use a repository that was salvaged or recovered.

use anyhow::Result;
use tessera_accounts::Access;
use tessera_admin::routes::grants::{Candidate, NewGrants};

use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units;

#[derive(clap::Args)]
pub(super) struct Granted {
    /// Let this legacy token use the repository; no other may. ID is from `tessera token list`. May be repeated
    #[arg(long = "grant", value_name = "ID[:read]", value_delimiter = ',')]
    pub(super) grants: Vec<String>,
}

/// Changes some of a repository's grants, and prints them all.
pub(super) async fn change(
    operator: &Operator,
    repository: &str,
    grants: Vec<String>,
    output: Output,
) -> Result<()> {
    if !grants.is_empty() {
        operator.post::<()>(&route(repository), &NewGrants { grants }).await?;
    }
    let candidates: Vec<Candidate> = operator.get(&route(repository)).await?;
    output.result(&candidates, describe(&candidates));
    Ok(())
}

/// Lists the tokens that could be let in. The repository exists by now, so a failure only loses the list.
pub(super) async fn note_candidates(operator: &Operator, repository: &str, output: Output) {
    let list = match operator.get::<Vec<Candidate>>(&route(repository)).await {
        Ok(candidates) => describe(&candidates),
        Err(error) => format!("The tokens cannot be listed: {error}"),
    };
    output.note(format!(
        "A legacy token may use {repository} only with a grant. To add one, run \
         `tessera migrate grant {repository} ID`.\n{list}"
    ));
}

fn route(repository: &str) -> String {
    format!("/api/migration/grants/{repository}")
}

fn describe(candidates: &[Candidate]) -> String {
    let word = |access| match access {
        Some(Access::Write) => "write",
        Some(Access::Read) => "read",
        None => "nothing",
    };
    let row = |it: &Candidate| {
        let doubt = match it {
            Candidate { namesake: true, .. } => "may be a later holder of the name",
            Candidate { unknown_limits: true, .. } => "the legacy hub limits it",
            _ => "",
        };
        let first_seen = units::date(it.first_seen_at);
        [&*it.id, &it.user, word(it.granted), word(Some(it.at_most)), &first_seen, doubt]
            .map(str::to_owned)
    };
    table(["ID", "USER", "GRANTED", "AT MOST", "FIRST SEEN", "DOUBT"], candidates.iter().map(row))
}
