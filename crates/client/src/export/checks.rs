//! What an export makes sure of before it writes to the other server.
//!
//! Invariant: no repository goes to one that more people can read, or to a namesake of its owner.

use std::collections::BTreeSet;

use reqwest::{Method, Url};
use serde::Deserialize;
use serde_json::Value;

use super::Side;
use super::git::{Move, Refs};
use crate::{Client, Error, Result, Settings};

/// What this hub says of a repository.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) enum Standing {
    /// The legacy hub has authority over it, and knows it by this `_id`.
    NotSwitched(String),
    Switched(Switched),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Switched {
    private: bool,
    may_have_namesake: bool,
    /// The full names of its branches and tags, even of those that git is not shown.
    pub(super) refs: BTreeSet<String>,
    /// The commits that `verify` has fetched from the legacy hub, and has not given a branch.
    #[serde(default)]
    unplaced: BTreeSet<String>,
    /// Whether the repository that was asked about is the original of another one here.
    #[serde(default)]
    is_anothers: bool,
}

#[tessera_runtime::boxed]
impl Side {
    pub(super) async fn standing(&self) -> Result<Standing> {
        self.standing_at(&self.api_url(&["export"])).await
    }

    async fn standing_at(&self, url: &Url) -> Result<Standing> {
        let transport = &self.client.transport;
        let attempt = || async {
            transport.json(transport.send(transport.request(Method::GET, url)).await?).await
        };
        match transport.retry("looking for the repository", attempt).await {
            Err(error) if error.status() == Some(404) && self.description().await?.is_some() => {
                Err(Error::NotExported("this hub's gateway is too old for that: upgrade it".into()))
            }
            standing => standing,
        }
    }

    /// Whether this is the very repository that the legacy hub knows by this `_id`.
    pub(super) async fn is(&self, legacy_id: &str) -> Result<bool> {
        Ok(self.description().await?.is_some_and(|it| it["_id"] == legacy_id))
    }

    /// Refuses if somebody could read this repository who cannot read `ours`.
    pub(super) async fn require_as_hidden(&self, ours: &Self, state: &Switched) -> Result<()> {
        // A gated repository refuses git, and shows its card to everybody.
        let is_open = self.description().await?.is_some_and(|it| it["private"] == false);
        if state.private && is_open || self.is_public().await? && !ours.is_public().await? {
            let advice = "it is private here, and not on the other server. Make it private there";
            return Err(Error::NotExported(advice.into()));
        }
        Ok(())
    }

    /// Refuses if another repository than `ours` has come from this one. `verify` would give it what is sent.
    pub(super) async fn require_not_anothers(&self, ours: &Self) -> Result<()> {
        let description = self.description().await?;
        let Some(id) = description.as_ref().and_then(|it| it["_id"].as_str()) else {
            return Ok(());
        };
        let mut url = ours.api_url(&["export"]);
        url.query_pairs_mut().append_pair("to", &self.repository.to_string()).append_pair("id", id);
        match ours.standing_at(&url).await? {
            Standing::Switched(Switched { is_anothers: true, .. }) => Err(Error::NotExported(
                "the other server's repository is the original of one that has another name here. Rename it \
                 there, or export to another name".into(),
            )),
            _ => Ok(()),
        }
    }

    /// Leaves alone a default branch that only the server has made, since no push can delete it.
    pub(super) async fn sparing_its_own_branch(
        &self,
        mut moves: Vec<Move>,
        found: &Refs,
        wanted: &Refs,
    ) -> Result<Vec<Move>> {
        let name = found.default_branch();
        if let (Some(commit), None) = (found.commit(name), wanted.commit(name))
            && self.is_servers_own(commit).await?
        {
            moves.retain(|it| it.name != name);
        }
        Ok(moves)
    }

    /// Anyone can register a name on the legacy hub, before or after an export. Any server with the Hub's
    /// API may be that hub, so only the owner's own token shows whose the name is there.
    pub(super) async fn require_same_owner(&self, ours: &Self, state: &Switched) -> Result<()> {
        let owner = &self.repository.owner;
        let keeps_its_owner = owner.eq_ignore_ascii_case(&ours.repository.owner);
        if !(state.private && state.may_have_namesake && keeps_its_owner) {
            return Ok(());
        }
        let url = self.client.transport.url(["api", "whoami-v2"]);
        let Some(holder) = self.ask(&url).await? else { return Ok(()) };
        let mut accounts = holder["orgs"].as_array().into_iter().flatten().chain([&holder]);
        if accounts.any(|it| it["name"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(owner))) {
            return Ok(());
        }
        Err(Error::NotExported(format!(
            "it is private, and {owner} on the other server may be somebody else than {owner} here. Export \
             it with its owner's own token for that server, or under another owner. If an account that was made here is that one, say so \
             with `--same-accounts` in `tessera token create` or `tessera org add`"
        )))
    }

    /// Refuses if one of `moves` would take a ref from a commit that `ours` lacks.
    pub(super) async fn require_known(
        &self,
        ours: &Self,
        found: &Refs,
        moves: &[Move],
    ) -> Result<()> {
        let mut asked = BTreeSet::new();
        for Move { name, .. } in moves {
            let Some(commit) = found.commit(name).filter(|it| asked.insert(*it)) else { continue };
            match ours.client.resolve(&ours.repository, commit).await {
                Err(error) if error.status() == Some(404) => {}
                resolved => {
                    resolved?;
                    continue;
                }
            }
            let is_alone = found.ids.len() == 1 || name == found.default_branch();
            if !is_alone || !self.is_servers_own(commit).await? {
                return Err(Error::NotExported(format!(
                    "{name} is at {commit} on the other server, and this hub lacks that commit. Push it \
                     here first, or drop it with --force"
                )));
            }
        }
        // This comes second, since such a commit is marked as it is stored.
        if !asked.is_empty()
            && let Standing::Switched(state) = ours.standing().await?
            && let Some(commit) = asked.iter().find(|it| state.unplaced.contains(**it))
        {
            return Err(Error::NotExported(format!(
                "the other server has a ref at {commit}, which no branch has here yet. Let `tessera migrate \
                 verify` keep it first, or drop it with --force"
            )));
        }
        Ok(())
    }

    /// Whether this is the commit with which a hub begins a repository, and so holds nobody's work.
    async fn is_servers_own(&self, commit: &str) -> Result<bool> {
        let list = async |route| match self.ask(&self.api_url(&[route, commit])).await? {
            Some(Value::Array(items)) => Result::Ok(Some(items)),
            _ => Ok(None),
        };
        let is_first = matches!(
            list("commits").await?.as_deref(),
            Some([only]) if only["title"].as_str().is_some_and(|it| it.eq_ignore_ascii_case("initial commit"))
        );
        let is_bare = |files: Vec<Value>| files.iter().all(|it| it["path"] == ".gitattributes");
        Ok(is_first && list("tree").await?.is_some_and(is_bare))
    }

    /// Whether the API or git shows it without a token.
    async fn is_public(&self) -> Result<bool> {
        let client = Client::new(Settings { token: None, ..self.client.settings().clone() })?;
        let stranger = Self { client, repository: self.repository.clone(), user: String::new() };
        match stranger.refs().await {
            Err(error) if matches!(error.status(), Some(401 | 403 | 404)) => {
                Ok(stranger.description().await?.is_some())
            }
            listed => listed.map(|_| true),
        }
    }

    async fn description(&self) -> Result<Option<Value>> {
        Ok(self.ask(&self.api_url(&[])).await?.filter(|it| it["id"].is_string()))
    }

    /// The answer of the Hub's API. A server without that API refuses, or answers with a page.
    async fn ask(&self, url: &Url) -> Result<Option<Value>> {
        let transport = &self.client.transport;
        let attempt = || async {
            transport.body(transport.send(transport.request(Method::GET, url)).await?).await
        };
        match transport.retry("asking about the repository", attempt).await {
            Err(error) if matches!(error.status(), Some(400..=406 | 410 | 501)) => Ok(None),
            body => Ok(serde_json::from_slice(&body?).ok()),
        }
    }
}
