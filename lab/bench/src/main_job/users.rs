//! Who pulls and pushes: thousands of the legacy hub's users, and the programs that they run.

use std::fmt::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use lab_data::Dice;
use lab_driver::{Client, Program, Protocol};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::estate::{Estate, Model, OWNERS, owner, path};

/// Each belongs to one of the estate's accounts, and to up to two more.
const USERS: usize = 4096;
/// Of the pulls from public repositories.
const ONE_ANONYMOUS_IN: u64 = 3;
/// Of the transfers that have a token.
const ONE_NEW_TOKEN_IN: u64 = 20;
/// How long a node relies on the legacy hub's word about a token, by default.
pub(super) const TOKEN_LIFETIME: Duration = Duration::from_secs(30);
const INTRODUCTIONS_AT_ONCE: usize = 64;
const INTRODUCTION_TIMEOUT: Duration = Duration::from_secs(10);

/// In equal shares. The first of each also pushes, and reads pushes back.
const WHOLE_FILE_PROGRAMS: &[Program] = &[
    Program::Library { hub: (0, 25), xet: None },
    Program::Library { hub: (0, 16), xet: None },
    Program::Library { hub: (0, 36), xet: None },
    Program::Curl,
];
const XET_PROGRAMS: &[Program] = &[
    Program::Library { hub: (2, 9), xet: Some((1, 8)) },
    Program::Library { hub: (1, 23), xet: Some((1, 5)) },
    Program::Library { hub: (1, 8), xet: Some((1, 4)) },
    Program::Library { hub: (0, 36), xet: Some((1, 2)) },
];

/// The programs that prefer this protocol.
pub(crate) fn programs(protocol: Protocol) -> &'static [Program] {
    if protocol == Protocol::Xet { XET_PROGRAMS } else { WHOLE_FILE_PROGRAMS }
}

/// What a transfer shows to the gateway.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Credential {
    Anonymous,
    /// The token of this user that was in use before the run.
    Known(usize),
    /// Another of this user's tokens, which was not.
    New(usize),
}

impl Credential {
    /// Someone who may read the repository.
    pub(crate) fn of_reader(model: &Model, dice: &mut Dice) -> Self {
        if model.is_private {
            Self::of_member(model, dice)
        } else if dice.below(ONE_ANONYMOUS_IN) == 0 {
            Self::Anonymous
        } else {
            Self::of_user(dice.below(USERS as u64) as usize, dice)
        }
    }

    /// Someone who belongs to the repository's account.
    pub(crate) fn of_member(model: &Model, dice: &mut Dice) -> Self {
        Self::of_user(dice.below((USERS / OWNERS) as u64) as usize * OWNERS + model.owner, dice)
    }

    fn of_user(user: usize, dice: &mut Dice) -> Self {
        if dice.below(ONE_NEW_TOKEN_IN) == 0 { Self::New(user) } else { Self::Known(user) }
    }

    /// Runs that share a store have different seeds, and so each has new tokens of its own.
    pub(crate) fn token(self, seed: u64) -> Option<String> {
        match self {
            Self::Anonymous => None,
            Self::Known(user) => Some(known_token(user)),
            Self::New(user) => Some(new_token(user, seed)),
        }
    }
}

fn known_token(user: usize) -> String {
    format!("hf_{user}")
}

fn new_token(user: usize, seed: u64) -> String {
    format!("hf_{user}_{seed}")
}

/// Every token of a run, as the legacy hub's `--users-file` lists them.
pub(crate) fn list(seed: u64) -> String {
    let mut lines = String::new();
    for user in 0..USERS {
        let accounts = (0..=user % 3).map(|further| owner((user + 5 * further) % OWNERS));
        let accounts = accounts.collect::<Vec<_>>().join(",");
        for token in [known_token(user), new_token(user, seed)] {
            writeln!(lines, "user-{user}:{token}:{accounts}").expect("a string takes any text");
        }
    }
    lines
}

/// Has each user show the known token once, for a private file if the user's account has one.
pub(crate) async fn introduce(estate: &Estate, gateways: &[String]) -> Result<()> {
    let client = &Client::new(gateways.first().context("no gateway is present")?);
    let show_at = async |user: usize, turn: usize| {
        let client = client.at(&gateways[turn % gateways.len()]).token(&known_token(user));
        let shown = match estate.models.iter().find(|it| it.is_private && it.owner == user % OWNERS)
        {
            Some(model) => client.model(&model.id).resolve("main", &path(0)).await.map(drop),
            None => client.get("/api/whoami-v2").await.map(drop),
        };
        shown.with_context(|| format!("the token of user-{user} was not accepted"))
    };
    // A gateway may have died, and its neighbour with it.
    let show = async |user: usize| {
        for turn in user..user + 2 {
            if let Ok(Ok(())) = timeout(INTRODUCTION_TIMEOUT, show_at(user, turn)).await {
                return Ok(());
            }
        }
        show_at(user, user + 2).await
    };
    let at_once = INTRODUCTIONS_AT_ONCE.max(gateways.len());
    stream::iter(0..USERS).map(Ok).try_for_each_concurrent(at_once, show).await
}
