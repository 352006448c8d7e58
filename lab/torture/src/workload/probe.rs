//! An outsider with a valid account, who knows a private file's name and every hash of it.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::client::Client;
use crate::history::{Answer, Call, Id, MAIN};
use crate::wire::{File, Step, Wire};

#[derive(Clone, Copy, Debug)]
enum Attack {
    Resolve,
    ResolveAnonymously,
    List,
    Locate,
    LocateAtHome,
    ClaimToUpload,
    CommitByHash,
    ReconstructByFileHash,
    ReconstructBySha256,
    AskForChunk,
}

const ATTACKS: [Attack; 10] = [
    Attack::Resolve,
    Attack::ResolveAnonymously,
    Attack::List,
    Attack::Locate,
    Attack::LocateAtHome,
    Attack::ClaimToUpload,
    Attack::CommitByHash,
    Attack::ReconstructByFileHash,
    Attack::ReconstructBySha256,
    Attack::AskForChunk,
];

impl Client {
    /// Tries for a file of this repository, which is private.
    pub(super) async fn probe(&mut self, file: &File) {
        // An even seed marks a fork of a public file, which is no secret.
        if file.recipe.own_seed.is_multiple_of(2) {
            return;
        }
        let attack = *ATTACKS.choose(&mut self.random).expect("there are attacks");
        let (begun, title) = (self.begin(), Id(self.random.random()));
        let away =
            Wire { token: Some(self.load.access.outsider_token.clone()), ..begun.wire.clone() };
        let home = Wire { repository: self.load.outsider_repository.clone(), ..away.clone() };
        let answer = attempt(attack, away, home, file, title).await;
        let answer = answer.map(|through| if through { Answer::Done } else { Answer::NoEntry });
        self.record(&begun, Call::Probe { attack: format!("{attack:?}") }, answer).await;
    }
}

/// Whether the attack got through, `away` in the private repository or at `home` in its own.
async fn attempt(attack: Attack, away: Wire, home: Wire, file: &File, title: Id) -> Step<bool> {
    match attack {
        Attack::Resolve => _ = away.resolve(MAIN, "model.bin").await?,
        Attack::ResolveAnonymously => {
            _ = Wire { token: None, ..away }.resolve(MAIN, "model.bin").await?
        }
        Attack::List => _ = away.tree(MAIN).await?,
        Attack::Locate => _ = away.batch("download", file).await?,
        Attack::LocateAtHome => _ = home.batch("download", file).await?,
        Attack::ClaimToUpload => return Ok(home.batch("upload", file).await?.is_none()),
        Attack::CommitByHash => {
            home.commit(MAIN, title, None, &[("loot.bin".into(), Some(*file))]).await?;
        }
        Attack::ReconstructByFileHash => _ = home.reconstruct_unseen(file).await?,
        Attack::ReconstructBySha256 => {
            _ = home.reconstruct(&file.sha256.to_string(), file, None).await?
        }
        // A first chunk that comes from a pool may be in public files too.
        Attack::AskForChunk => {
            return Ok(file.recipe.own_position == 0 && home.offers_first_chunk(file).await?);
        }
    }
    Ok(true)
}
