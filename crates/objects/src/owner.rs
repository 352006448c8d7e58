//! The claims in a bucket, which say which store owns it and at which epoch.
//!
//! A claim is an empty object under `owner/`, so one listing reads them all. This file reads and
//! writes them; the crate `ownership` decides when one may be written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{TryStreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_runtime::random;

use crate::{Bucket, Cell, Error, Payload, Result};

/// Where claims are kept. No caller's object has a name that starts like this.
pub(crate) const CLAIMS: &str = "owner/";
const ROOM: &str = "markers/room/";
const OTHER_NUMBER: &str = "was first used under another number";

/// How often the claims are listed before a takeover gives up. A sound bucket needs two.
const MAX_LISTINGS: usize = 5;

/// The metadata store whose records name the objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    /// The store's random id.
    pub store: u128,
    /// Greater after each takeover of the cells.
    pub epoch: u64,
}

impl Owner {
    /// An epoch is a count of takeovers times this, plus nine random digits. Two takeovers that read the
    /// cells at the same time therefore choose different epochs, and the lower one loses.
    pub const EPOCH_STEP: u64 = 1_000_000_000;
}

/// Drawn at random when an empty bucket is claimed, to tell it from other buckets that were given
/// the same cell number by mistake. A copy of the whole bucket keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BucketId(pub u64);

/// One statement that a store has written in a bucket.
#[derive(Clone, Copy, Debug)]
pub enum Claim {
    /// The bucket has this id.
    Id(BucketId),
    /// The store has at least this many cells.
    CellCount(u16),
    /// The store took the bucket at this epoch.
    Epoch(u64),
    /// The cell's objects are being copied into this bucket, which may still lack some.
    Filling,
    /// The takeover at this epoch moved the cell to another bucket.
    Abandoned(u64),
}

/// All that one store has stated in a bucket.
#[derive(Clone, Debug, Default)]
pub struct Claims {
    /// There are several if several nodes found the bucket empty at once.
    pub ids: BTreeSet<BucketId>,
    /// The greatest that was stated, or zero.
    pub cell_count: u16,
    /// The highest epoch, which is the owner's. `None` if the bucket was never claimed.
    pub epoch: Option<u64>,
    /// Whether a copy into this bucket is unfinished.
    pub is_filling: bool,
    /// The epochs at which the cell was moved out of this bucket.
    pub abandoned_at: BTreeSet<u64>,
    /// Whether claims to another number were passed over.
    has_rival: bool,
}

/// A bucket that is to be one cell of one store, whether or not its claims agree.
#[derive(Clone)]
pub struct CellBucket {
    /// The store's id.
    pub store: u128,
    /// The cell's number.
    pub cell: Cell,
    /// The bucket.
    pub bucket: Arc<dyn Bucket>,
}

#[tessera_runtime::boxed]
impl CellBucket {
    /// The store and the number that a bucket's own claims give it, if it has any.
    pub async fn as_claimed(bucket: Arc<dyn Bucket>) -> Result<Option<Self>> {
        let names = names_under(&*bucket, CLAIMS).await?;
        Ok(best_claimant(&names).map(|(store, cell)| Self { store, cell, bucket }))
    }

    /// Reads the claims. It fails if any is another store's, or if they give the bucket another number.
    pub async fn claims(&self) -> Result<Claims> {
        let (mut claims, prefix) = (Claims::default(), self.prefix());
        let names = names_under(&*self.bucket, CLAIMS).await?;
        for name in &names {
            if !name.starts_with(&format!("{CLAIMS}{:032x}-", self.store)) {
                return Err(self.refusal("belongs to another metadata store"));
            }
            let Some(statement) = name.strip_prefix(&prefix) else {
                if best_claimant(&names) != Some((self.store, self.cell)) {
                    return Err(self.refusal(OTHER_NUMBER));
                }
                claims.has_rival = true;
                continue;
            };
            match Claim::parse(statement) {
                Some(Claim::Id(id)) => drop(claims.ids.insert(id)),
                Some(Claim::CellCount(count)) => claims.cell_count = claims.cell_count.max(count),
                Some(Claim::Epoch(epoch)) => claims.epoch = claims.epoch.max(Some(epoch)),
                Some(Claim::Filling) => claims.is_filling = true,
                Some(Claim::Abandoned(epoch)) => drop(claims.abandoned_at.insert(epoch)),
                None => return Err(self.refusal("holds a claim that this release cannot read")),
            }
        }
        Ok(claims)
    }

    /// Like [`Self::claims`], but it also fails if the bucket has no owner and is not empty.
    pub async fn claims_unless_foreign(&self) -> Result<Claims> {
        let claims = self.claims().await?;
        // One listing that is falsely empty must not pass another store's bucket off as a new one.
        if claims.epoch.is_some() || !(self.has_been_used().await? || self.has_been_used().await?) {
            return Ok(claims);
        }
        // An owner claims a bucket before it writes to it, so one that has just begun shows now.
        let claims = self.claims().await?;
        claims.epoch.map(|_| claims).ok_or(self.refusal("holds objects, but names no owner"))
    }

    /// Whether it holds more than an attempt to claim it can leave behind.
    pub async fn has_been_used(&self) -> Result<bool> {
        let is_of_use = |name: &str| !name.starts_with(CLAIMS) && !name.starts_with(ROOM);
        self.bucket.list("").try_any(|(name, _)| future::ready(is_of_use(&name))).await
    }

    /// Adds a claim.
    pub async fn write(&self, claim: Claim) -> Result<()> {
        self.bucket.put(&format!("{}{}", self.prefix(), claim.text()), Payload::new()).await
    }

    /// Takes a claim back.
    pub async fn remove(&self, claim: Claim) -> Result<()> {
        self.bucket.delete(&format!("{}{}", self.prefix(), claim.text())).await
    }

    /// Takes back the claims to this cell's number, if the bucket that has won it is another.
    pub async fn give_way_to(&self, winner: BucketId) -> Result<()> {
        let (prefix, won) = (self.prefix(), self.prefix() + &Claim::Id(winner).text());
        let names = names_under(&*self.bucket, &prefix).await?;
        // One false answer must not cost a cell its claims.
        if !names.contains(&won)
            && matches!(self.bucket.get(&won, 0..u64::MAX).await, Err(Error::NotFound { .. }))
        {
            for name in names.iter().rev() {
                self.bucket.delete(name).await?;
            }
        }
        Ok(())
    }

    /// Fails unless the bucket takes a new object that is not empty. A quota may let others through.
    pub async fn prove_room(&self) -> Result<()> {
        let name = format!("{ROOM}{:016x}", random::<u64>());
        self.bucket.put(&name, "room".into()).await?;
        self.bucket.delete(&name).await
    }

    /// Whether what is written here shows in `other`, whatever their addresses.
    pub async fn is_same_as(&self, other: &Self) -> Result<bool> {
        let name = format!("{ROOM}{:016x}", random::<u64>());
        self.bucket.put(&name, Payload::new()).await?;
        let found = other.bucket.list(ROOM).try_any(|(it, _)| future::ready(it == name)).await;
        self.bucket.delete(&name).await.and(found)
    }

    /// Removes the claims of epochs before `epoch`, which must have been claimed already. A node of
    /// an earlier epoch then finds its own claim gone, even in a listing that leaves out the new one.
    ///
    /// It ends only on a listing that shows no earlier claim and does show the new one. That sorts
    /// last, so a listing which is late or cut short lacks it.
    pub async fn remove_epochs_before(&self, epoch: u64) -> Result<()> {
        let (prefix, mut deleted) = (self.prefix(), BTreeSet::new());
        for _ in 0..MAX_LISTINGS {
            let names: Vec<_> = self.bucket.list(&prefix).try_collect().await?;
            let (mut shows_new, mut shows_earlier) = (false, false);
            for (name, _) in names {
                match name.strip_prefix(&prefix).and_then(Claim::parse) {
                    Some(Claim::Epoch(found)) if found < epoch => {
                        // Ceph can go on listing a deleted name until it is written again.
                        if !deleted.insert(found) {
                            self.write(Claim::Epoch(found)).await?;
                        }
                        self.bucket.delete(&name).await?;
                        shows_earlier = true;
                    }
                    Some(Claim::Epoch(_)) => shows_new = true,
                    _ => {}
                }
            }
            if shows_new && !shows_earlier {
                return Ok(());
            }
        }
        let cause = format!("cell {} does not list the claims as they were written", self.cell.0);
        Err(Error::Unavailable { cause })
    }

    /// Reads the claims, and fails unless the bucket is owned at exactly `epoch` and has the id
    /// `expected`. Buckets that version 0.1 claimed have no id.
    pub async fn confirm(&self, epoch: u64, expected: Option<BucketId>) -> Result<Claims> {
        let (claims, cell) = (self.claims().await?, self.cell.0);
        match claims.epoch {
            None => Err(Error::Unclaimed { cell }),
            Some(found) if found > epoch => Err(Error::TakenOver { cell }),
            Some(found) if found < epoch => Err(Error::EarlierEpoch { cell }),
            Some(_) => self.check_id(&claims, expected).map(|()| claims),
        }
    }

    /// Like [`Self::confirm`], for a bucket that is not listed yet. Any claim to another number fails it,
    /// since that one's writer may be listing the bucket too.
    pub async fn confirm_unrivalled(&self, epoch: u64) -> Result<Claims> {
        let claims = self.confirm(epoch, None).await?;
        if claims.has_rival { Err(self.refusal(OTHER_NUMBER)) } else { Ok(claims) }
    }

    /// Whether the bucket still has these claims of ours. A takeover removes the claim of our epoch.
    pub(crate) async fn still_has(&self, epoch: u64, id: Option<BucketId>) -> Result<bool> {
        let claims = [Some(Claim::Epoch(epoch)), id.map(Claim::Id)].into_iter().flatten();
        let names: Vec<_> = claims.map(|claim| self.prefix() + &claim.text()).collect();
        let reads = names.iter().map(|name| self.bucket.get(name, 0..u64::MAX));
        match future::try_join_all(reads).await {
            Err(error @ Error::Unavailable { .. }) => Err(error),
            reads => Ok(reads.is_ok()),
        }
    }

    /// Fails unless `claims` are those of the bucket with the id `expected`.
    pub fn check_id(&self, claims: &Claims, expected: Option<BucketId>) -> Result<()> {
        match expected {
            Some(id) if !claims.ids.contains(&id) => {
                Err(self.refusal("is not the bucket that this store keeps under that number"))
            }
            _ => Ok(()),
        }
    }

    fn prefix(&self) -> String {
        format!("{CLAIMS}{:032x}-cell-{}-", self.store, self.cell.0)
    }

    fn refusal(&self, problem: &'static str) -> Error {
        Error::NotOurs { cell: self.cell.0, problem }
    }
}

async fn names_under(bucket: &dyn Bucket, prefix: &str) -> Result<Vec<String>> {
    bucket.list(prefix).map_ok(|(name, _)| name).try_collect().await
}

/// The one store and number that these claims give their bucket.
///
/// A request of an addition that failed can land at any time, even once its bucket is a later cell.
/// What it leaves has no greater epoch than that cell's claims, and a lower number.
fn best_claimant(names: &[String]) -> Option<(u128, Cell)> {
    let parse = |name: &String| {
        let (store, rest) = name.strip_prefix(CLAIMS)?.split_once("-cell-")?;
        let (cell, statement) = rest.split_once('-')?;
        let claimant = (u128::from_str_radix(store, 16).ok()?, Cell(cell.parse().ok()?));
        Some((claimant, Claim::parse(statement)))
    };
    let mut claimants = BTreeMap::<_, (Option<u64>, bool)>::new();
    for (claimant, claim) in names.iter().filter_map(parse) {
        let (highest, has_id) = claimants.entry(claimant).or_default();
        match claim {
            Some(Claim::Epoch(epoch)) => *highest = Some(epoch).max(*highest),
            Some(Claim::Id(_)) => *has_id = true,
            _ => {}
        }
    }
    claimants.into_iter().max_by_key(|&(claimant, strength)| (strength, claimant)).map(|it| it.0)
}

impl Claim {
    /// An epoch is stored as a "generation", which sorts after the other words.
    fn text(self) -> String {
        match self {
            Self::Id(id) => format!("bucket-{:020}", id.0),
            Self::CellCount(count) => format!("cells-{count}"),
            Self::Epoch(epoch) => format!("generation-{epoch:020}"),
            Self::Filling => "being-filled".to_owned(),
            Self::Abandoned(epoch) => format!("abandoned-{epoch:020}"),
        }
    }

    fn parse(text: &str) -> Option<Self> {
        match text.split_once('-')? {
            ("bucket", id) => Some(Self::Id(BucketId(id.parse().ok()?))),
            ("cells", count) => Some(Self::CellCount(count.parse().ok()?)),
            ("generation", epoch) => Some(Self::Epoch(epoch.parse().ok()?)),
            ("being", "filled") => Some(Self::Filling),
            ("abandoned", epoch) => Some(Self::Abandoned(epoch.parse().ok()?)),
            _ => None,
        }
    }
}
