//! Compares one repository with the legacy bucket, and reads back all its files.
//!
//! Every key in the bucket needs a record, every imported record must match the bucket, and every
//! other must be later than any object that came after the freeze. A noted key that differs is only
//! reported, since its writer was told that the outcome was unknown. That does not excuse the lack of an
//! object from before the freeze.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_buckets::hold;
use tessera_keyspace::{Custody, KeyRecord, Object, Provenance};
use tessera_migration::Goal;
use tessera_runtime::Timestamp;

use super::read_back::{Read, ReadBack, hash, unreadable};
use super::relist::Unrecorded;
use crate::forward::Notes;
use crate::import::{Place, losses_of, with_bytes_of};
use crate::legacy::{Error as LegacyError, Legacy, is_dotted};
use crate::work::Verdict;
use crate::{Error, Obstacle, Reason, Result};

const KEYS_AT_ONCE: usize = 8;
/// Findings of one kind beyond these are dropped. The repository has failed either way.
const MOST_FINDINGS: usize = 1000;
const ONLY_THERE: &str = "is only in the legacy bucket, and `tessera migrate start` would fetch it";
const LEFT_BEHIND: &str = "was left behind, unless you write or delete it through a gateway";

pub(super) struct Comparison<'a> {
    pub(super) files: ReadBack<'a>,
    pub(super) legacy: &'a Legacy,
    pub(super) notes: &'a Notes,
    pub(super) place: Place<'a>,
}

#[derive(Default)]
pub(super) struct Findings {
    pub(super) is_switched: bool,
    pub(super) verdict: Verdict,
    /// Those that cannot be waived.
    pub(super) problems: Vec<String>,
    pub(super) obstacles: Vec<Obstacle>,
}

/// A key, with what the legacy bucket lists for it and with our record.
type Pair = (String, Option<Object>, Option<KeyRecord>);

pub(super) enum Outcome {
    Fine,
    ReadBack(u64),
    Note(String),
    Problem(String),
    Blocked(Reason, String),
    /// The outcome for a key's bytes, and what else of it was not kept.
    Lossy(Vec<Obstacle>, Box<Outcome>),
}

#[tessera_runtime::boxed]
impl Findings {
    pub(super) async fn add_the_rest_of(&mut self, files: &ReadBack<'_>) -> Result<()> {
        let mut outcomes = files.of_the_rest();
        while let Some(outcome) = outcomes.try_next().await? {
            self.add(outcome);
        }
        Ok(())
    }

    fn add(&mut self, outcome: Outcome) {
        let Self { verdict, problems, obstacles, .. } = self;
        match outcome {
            Outcome::Lossy(losses, outcome) => {
                losses.into_iter().for_each(|it| self.add(Outcome::Blocked(it.reason, it.detail)));
                self.add(*outcome);
            }
            Outcome::ReadBack(size) => {
                (verdict.files, verdict.bytes) = (verdict.files + 1, verdict.bytes + size);
            }
            Outcome::Note(it) if verdict.notes.len() < MOST_FINDINGS => verdict.notes.push(it),
            Outcome::Problem(it) if problems.len() < MOST_FINDINGS => problems.push(it),
            // Each reason has its own bound, so that one which is waived hides no other.
            Outcome::Blocked(reason, it)
                if obstacles.iter().filter(|it| it.reason == reason).count() < MOST_FINDINGS =>
            {
                obstacles.push(Obstacle::new(reason, it));
            }
            _ => {}
        }
    }
}

#[tessera_runtime::boxed]
impl Comparison<'_> {
    pub(super) async fn run(&self, goal: Option<Goal>) -> Result<Findings> {
        let keys = &self.place.1.keys;
        let custody = hold(|| keys.custody()).await?;
        let mut findings =
            Findings { is_switched: custody >= Custody::Switched, ..Findings::default() };
        if !findings.is_switched && (goal != Some(Goal::Convert) || custody > Custody::Legacy) {
            findings.problems.push("it has not switched: see `tessera migrate status`".into());
            return Ok(findings);
        }
        let (noted, is_switched) =
            (&hold(|| self.notes.keys(keys, "")).await?, findings.is_switched);
        let frozen_at = hold(|| keys.frozen_at()).await?;
        let unrecorded = &Mutex::new(Unrecorded::default());
        let judge = |pair: Pair| async move {
            if is_switched
                && pair.1.is_some()
                && pair.2.as_ref().is_none_or(|it| it.1 == Provenance::Copied)
            {
                unrecorded.lock().add(&pair.0);
            }
            Ok::<_, Error>((
                pair.1.is_some(),
                self.judge(pair, noted, is_switched, frozen_at).await?,
            ))
        };
        let mut outcomes = self.pairs().map_ok(judge).try_buffered(KEYS_AT_ONCE).boxed();
        while let Some((is_listed, outcome)) = outcomes.try_next().await? {
            findings.verdict.keys += u64::from(is_listed);
            findings.add(outcome);
        }
        if is_switched && !self.place.1.is_born_here {
            findings.add_the_rest_of(&self.files).await?;
        }
        if is_switched && !tessera_runtime::fault::planted("BUG_VERIFY_LISTS_ONCE") {
            let unrecorded = std::mem::take(&mut *unrecorded.lock());
            let missed = unrecorded.complete(self.legacy, self.place).await?;
            let name = |key| Obstacle::new(Reason::DirectWrite, format!("{key:?} {ONLY_THERE}"));
            findings.obstacles.extend(missed.iter().take(MOST_FINDINGS).map(name));
        }
        findings.obstacles.sort_by_key(|it| it.reason);
        Ok(findings)
    }

    fn pairs(&self) -> BoxStream<'static, Result<Pair>> {
        let theirs = Box::pin(self.legacy.keys_of(self.place).peekable());
        let ours = Box::pin(self.place.1.keys.records().peekable());
        let pairs = stream::try_unfold((theirs, ours), |(mut theirs, mut ours)| async move {
            let order = match (theirs.as_mut().peek().await, ours.as_mut().peek().await) {
                (Some(Ok((listed, _))), Some(Ok((recorded, _)))) => listed.cmp(recorded),
                (Some(Ok(_)), None) => Ordering::Less,
                (None, Some(Ok(_))) => Ordering::Greater,
                _ => Ordering::Equal,
            };
            let listed = if order.is_le() { theirs.try_next().await? } else { None };
            let recorded = if order.is_ge() { ours.try_next().await? } else { None };
            let ((listed, object), (recorded, record)) = (listed.unzip(), recorded.unzip());
            let pair = listed.or(recorded).map(|key| (key, object, record.map(|it| it.value)));
            Ok(pair.map(|pair| (pair, (theirs, ours))))
        });
        pairs.boxed()
    }

    async fn judge(
        &self,
        (key, theirs, record): Pair,
        noted: &BTreeSet<String>,
        is_switched: bool,
        frozen_at: Option<Timestamp>,
    ) -> Result<Outcome> {
        let differs = |how: &str| match noted.contains(&key) {
            true => {
                Outcome::Note(format!("{key:?} {how}, after a write whose outcome was unknown"))
            }
            false => Outcome::Blocked(Reason::DirectWrite, format!("{key:?} {how}")),
        };
        let is_same = |one: &Object, other: &Object| {
            (&one.etag, one.size, one.modified) == (&other.etag, other.size, other.modified)
        };
        let left_behind =
            || Outcome::Blocked(Reason::UnreadableKey, format!("{key:?} {LEFT_BEHIND}"));
        // No client has deleted it here. Only a late write explains that the legacy bucket has it.
        let absent_here =
            |theirs: &Object| match noted.contains(&key) && Some(theirs.modified) >= frozen_at {
                true => differs("is only in the legacy bucket"),
                false => left_behind(),
            };
        Ok(match (&theirs, record) {
            (Some(theirs), Some(KeyRecord(copy, Provenance::Copied))) if !is_switched => {
                match with_bytes_of(theirs, copy.as_ref()) {
                    Some(ours) => self.read_back(&key, &ours).await?,
                    None => Outcome::Note(format!("{key:?} has changed since it was copied")),
                }
            }
            (Some(_), _) if !is_switched => {
                Outcome::Note(format!("{key:?} has not been copied yet"))
            }
            // Every write here follows the freeze, whatever its node's clock said.
            (Some(theirs), Some(KeyRecord(_, Provenance::Written)))
                if Some(theirs.modified) <= frozen_at =>
            {
                Outcome::Fine
            }
            (Some(theirs), Some(KeyRecord(ours, Provenance::Written))) => {
                let written = match ours {
                    Some(ours) => (ours.etag != theirs.etag).then_some(ours.modified),
                    None => hold(|| self.place.1.keys.deleted_at(&key)).await?,
                };
                match written.is_some_and(|ours| ours < theirs.modified) {
                    true => differs("was written to the legacy bucket after its last change here"),
                    false => Outcome::Fine,
                }
            }
            (Some(theirs), Some(KeyRecord(Some(ours), Provenance::Imported)))
                if is_same(theirs, &ours) =>
            {
                self.read_back(&key, &ours).await?
            }
            (Some(_), Some(KeyRecord(Some(_), Provenance::Imported))) => {
                differs("has changed in the legacy bucket since its import")
            }
            (None, Some(KeyRecord(Some(ours), Provenance::Imported))) => {
                match self.legacy.server.head(&self.place.0.bucket, &key).await? {
                    // A reader may have fetched it after the switch, whatever that left behind.
                    Some(theirs) if is_same(&theirs.object, &ours) => {
                        let losses = losses_of(&key, &theirs);
                        Outcome::Lossy(losses, self.read_back(&key, &ours).await?.into())
                    }
                    _ => differs("has gone from the legacy bucket since its import"),
                }
            }
            (Some(theirs), Some(KeyRecord(None, Provenance::Imported))) => absent_here(theirs),
            (None, Some(KeyRecord(None, Provenance::Imported))) if !is_dotted(&key) => {
                match self.legacy.server.head(&self.place.0.bucket, &key).await {
                    Err(LegacyError::Refused { status: 400 | 403, .. }) => Outcome::Fine,
                    theirs => theirs?.map_or(Outcome::Fine, |it| absent_here(&it.object)),
                }
            }
            (Some(_), _) => differs(ONLY_THERE),
            (None, Some(KeyRecord(_, Provenance::Copied))) if is_switched && !is_dotted(&key) => {
                match self.legacy.server.head(&self.place.0.bucket, &key).await {
                    Err(LegacyError::Refused { status: 400 | 403, .. }) => left_behind(),
                    theirs => theirs?.map_or(Outcome::Fine, |_| differs(ONLY_THERE)),
                }
            }
            (None, _) => Outcome::Fine,
        })
    }

    /// Reads our file. Its MD5 must be its ETag, or else its bytes those that the legacy bucket sends now.
    async fn read_back(&self, key: &str, ours: &Object) -> Result<Outcome> {
        let layout = self.place.0;
        let md5 = match self.files.of_key(key, ours).await? {
            Read::Sound { md5 } => md5,
            Read::Deleted => return Ok(Outcome::Fine),
            Read::Failed(cause) => return Ok(unreadable(&format!("{key:?}"), &cause)),
        };
        if hex::encode(md5) == ours.etag {
            return Ok(Outcome::ReadBack(ours.size));
        }
        let theirs = async {
            hash(self.legacy.read((&layout.bucket, key), ours, 0..ours.size).await?).await
        };
        Ok(match theirs.await {
            Ok(sha256) if sha256 == ours.sha256 => Outcome::ReadBack(ours.size),
            Ok(_) => {
                let what = format!("the legacy bucket now sends other bytes for {key:?}");
                Outcome::Blocked(Reason::WrongBytes, what)
            }
            Err(LegacyError::Changed) => {
                Outcome::Note(format!("{key:?} changed while it was compared"))
            }
            Err(error) => return Err(error.naming(key).into()),
        })
    }
}
