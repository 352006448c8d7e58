//! Compares one repository with the legacy bucket, and reads back all its files.
//!
//! Every key in the bucket needs a record, and every imported record must match the bucket. Under any
//! other record, the bucket's object must have a mark (`marks.rs`). A key that differs is only reported if
//! a noted write would have made it so, since its writer was told that the outcome was unknown.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_buckets::{Portion, hold};
use tessera_keyspace::{Custody, KeyRecord, Object, Provenance, is_room};
use tessera_migration::{Goal, Judged};
use tessera_runtime::Timestamp;

use super::read_back::{Read, ReadBack, hash, unreadable};
use super::relist::Unrecorded;
use super::verify::as_waived;
use crate::forward::{ANY_ETAG, Notes};
use crate::import::{Place, losses_of, with_bytes_of};
use crate::legacy::{Error as LegacyError, Legacy, is_dotted};
use crate::marks::{Mark, Marks, may_lack_tombstones};
use crate::work::Verdict;
use crate::{Error, Obstacle, Reason, Result};

const KEYS_AT_ONCE: usize = 8;
/// Findings of one kind beyond these are dropped. The repository has failed either way.
const MOST_FINDINGS: usize = 1000;
const ONLY_THERE: &str = "is only in the legacy bucket, and `tessera migrate start` would fetch it";
const PERHAPS_DELETED: &str = "is only in the legacy bucket, and version 0.2 may have answered its \
    deletion. Delete it through a gateway, or name it in `--inventory` to have a start fetch it";
const WRITTEN_THERE: &str =
    "was written to the legacy bucket directly, perhaps after its last change here";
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

/// What is known of a repository before its keys are compared.
struct Background {
    is_switched: bool,
    marks: BTreeSet<Mark>,
    /// Those of the objects that noted writes would make.
    late_marks: BTreeSet<Mark>,
    noted: BTreeSet<String>,
    /// Whether a release that made no marks has frozen it, and when, if that release recorded it.
    unmarked_freeze: Option<Option<Timestamp>>,
    /// What is said of a key that has neither a record nor a trace.
    only_there: &'static str,
}

impl Background {
    fn is_marked(&self, key: &str, object: &Object) -> bool {
        [Mark::of(key, &object.etag), Mark::dated(key, object)]
            .iter()
            .any(|it| self.marks.contains(it))
    }

    /// Whether a noted write would make this object.
    fn expects(&self, key: &str, object: &Object) -> bool {
        [&*object.etag, ANY_ETAG].iter().any(|etag| self.late_marks.contains(&Mark::of(key, etag)))
    }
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

    pub(super) fn add_judged(&mut self, judged: Judged<Reason>) {
        self.problems.extend(judged.standing.iter().map(ToString::to_string));
        self.verdict.waived.extend(judged.waived.iter().map(as_waived));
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
        let is_switched = findings.is_switched;
        let known = &hold(|| self.background(is_switched)).await?;
        let unrecorded = &Mutex::new(Unrecorded::default());
        let judge = |pair: Pair| async move {
            if is_switched
                && pair.1.is_some()
                && pair.2.as_ref().is_none_or(|it| it.1 == Provenance::Copied)
            {
                unrecorded.lock().add(&pair.0);
            }
            Ok::<_, Error>((pair.1.is_some(), self.judge(pair, known).await?))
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
            for (key, theirs) in missed.iter().take(MOST_FINDINGS) {
                findings
                    .add(self.object((key, theirs), Reason::DirectWrite, known.only_there).await?);
            }
        }
        findings.obstacles.sort_by_key(|it| it.reason);
        Ok(findings)
    }

    fn marks(&self) -> Marks<'_> {
        Marks(&self.notes.metadata, &self.place.1.keys)
    }

    async fn background(&self, is_switched: bool) -> tessera_buckets::Result<Background> {
        let (layout, Portion { keys, is_born_here, .. }) = self.place;
        let is_doubtful =
            *is_born_here && may_lack_tombstones(&self.notes.metadata, layout).await?;
        let is_marked = *is_born_here || self.marks().are_whole().await?;
        Ok(Background {
            is_switched,
            marks: self.marks().all().await?,
            late_marks: self.notes.marks(keys).await?,
            noted: self.notes.keys(keys, "").await?,
            unmarked_freeze: (!is_marked).then_some(keys.frozen_at().await?),
            only_there: if is_doubtful { PERHAPS_DELETED } else { ONLY_THERE },
        })
    }

    fn pairs(&self) -> BoxStream<'static, Result<Pair>> {
        let theirs = Box::pin(self.legacy.keys_of(self.place).peekable());
        let is_key = |(key, _): &(String, _)| std::future::ready(!is_room(key));
        let ours = Box::pin(self.place.1.keys.records().try_filter(is_key).peekable());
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

    async fn judge(&self, (key, theirs, record): Pair, known: &Background) -> Result<Outcome> {
        let is_same = |one: &Object, other: &Object| {
            (&one.etag, one.size, one.modified) == (&other.etag, other.size, other.modified)
        };
        let late = |how: &str| {
            Outcome::Note(format!("{key:?} {how}, after a write whose outcome was unknown"))
        };
        let was_deleted =
            async || Ok::<_, Error>(hold(|| self.place.1.keys.deleted_at(&key)).await?.is_some());
        // No client has deleted it here. Only a late write explains that the legacy bucket has it, and
        // not if it had the same before.
        let absent_here = async |theirs: &Object| {
            let is_old = known.is_marked(&key, theirs) && !was_deleted().await?;
            match known.expects(&key, theirs) && !is_old {
                true => Ok(late("is only in the legacy bucket")),
                false => self.object((&key, theirs), Reason::UnreadableKey, LEFT_BEHIND).await,
            }
        };
        let head = || self.legacy.server.head(&self.place.0.bucket, &key);
        Ok(match (&theirs, record) {
            (Some(theirs), Some(KeyRecord(copy, Provenance::Copied))) if !known.is_switched => {
                match with_bytes_of(theirs, copy.as_ref()) {
                    Some(ours) => self.read_back(&key, &ours).await?,
                    None => Outcome::Note(format!("{key:?} has changed since it was copied")),
                }
            }
            (Some(_), _) if !known.is_switched => {
                Outcome::Note(format!("{key:?} has not been copied yet"))
            }
            (Some(theirs), Some(KeyRecord(ours, Provenance::Written))) => {
                self.judge_replaced((&key, theirs), ours, known).await?
            }
            (Some(theirs), Some(KeyRecord(Some(ours), Provenance::Imported))) => {
                let how = "has changed in the legacy bucket since its import";
                if is_same(theirs, &ours) {
                    self.read_back(&key, &ours).await?
                } else if known.expects(&key, theirs) {
                    late(how)
                } else {
                    self.object((&key, theirs), Reason::DirectWrite, how).await?
                }
            }
            (None, Some(KeyRecord(Some(ours), Provenance::Imported))) => {
                let how = "has gone from the legacy bucket since its import";
                match head().await? {
                    // A reader may have fetched it after the switch, whatever that left behind.
                    Some(theirs) if is_same(&theirs.object, &ours) => {
                        let losses = losses_of(&key, &theirs);
                        Outcome::Lossy(losses, self.read_back(&key, &ours).await?.into())
                    }
                    Some(theirs) if known.expects(&key, &theirs.object) => late(how),
                    None if known.noted.contains(&key) && was_deleted().await? => late(how),
                    _ => Outcome::Blocked(Reason::DirectWrite, format!("{key:?} {how}")),
                }
            }
            (Some(theirs), Some(KeyRecord(None, Provenance::Imported))) => {
                absent_here(theirs).await?
            }
            (None, Some(KeyRecord(None, Provenance::Imported))) if !is_dotted(&key) => {
                match head().await {
                    Ok(None) | Err(LegacyError::Refused { status: 400 | 403, .. }) => Outcome::Fine,
                    Ok(Some(theirs)) => absent_here(&theirs.object).await?,
                    Err(error) => return Err(error.into()),
                }
            }
            (Some(theirs), None) => {
                self.object((&key, theirs), Reason::DirectWrite, known.only_there).await?
            }
            // A gateway has met it, or the operator has named it, so no waiver gives it up.
            (Some(theirs), Some(_trace)) => {
                match self.object((&key, theirs), Reason::DirectWrite, ONLY_THERE).await? {
                    Outcome::Blocked(_, problem) => Outcome::Problem(problem),
                    outcome => outcome,
                }
            }
            (None, Some(KeyRecord(_, Provenance::Copied)))
                if known.is_switched && !is_dotted(&key) =>
            {
                match head().await {
                    Err(LegacyError::Refused { status: 400 | 403, .. }) => {
                        Outcome::Blocked(Reason::UnreadableKey, format!("{key:?} {LEFT_BEHIND}"))
                    }
                    theirs => theirs?.map_or(Outcome::Fine, |_| {
                        Outcome::Problem(format!("{key:?} {ONLY_THERE}"))
                    }),
                }
            }
            (None, _) => Outcome::Fine,
        })
    }

    /// Judges an object whose key a client has written or deleted here.
    async fn judge_replaced(
        &self,
        (key, theirs): (&str, &Object),
        ours: Option<Object>,
        known: &Background,
    ) -> Result<Outcome> {
        if known.is_marked(key, theirs)
            || known.expects(key, theirs)
            || ours.as_ref().is_some_and(|ours| ours.etag == theirs.etag)
        {
            return Ok(Outcome::Fine);
        }
        if let Some(frozen_at) = known.unmarked_freeze {
            let time = frozen_at.or(hold(|| self.changed_at(key)).await?);
            if time.is_none_or(|time| theirs.modified <= time) {
                return Ok(Outcome::Fine);
            }
        }
        self.object((key, theirs), Reason::DirectWrite, WRITTEN_THERE).await
    }

    /// Objects to what the legacy bucket has under a key, unless a client has changed that key here
    /// since an earlier round did so.
    async fn object(
        &self,
        (key, theirs): (&str, &Object),
        reason: Reason,
        how: &str,
    ) -> Result<Outcome> {
        // The same bytes may be written there once more.
        let mark = Mark::of(key, &format!("{} {}", theirs.etag, theirs.modified.0));
        // It is read after the object was seen, so any further change is later than that object.
        let changed = hold(|| self.changed_at(key)).await?;
        Ok(match hold(|| self.marks().is_overruled(mark, changed)).await? {
            true => Outcome::Fine,
            false => Outcome::Blocked(reason, format!("{key:?} {how}")),
        })
    }

    /// When a client last wrote or deleted a key here.
    async fn changed_at(&self, key: &str) -> tessera_buckets::Result<Option<Timestamp>> {
        let keys = &self.place.1.keys;
        let record = self.notes.metadata.get(&KeyRecord::key(keys.repository(), key)).await?;
        Ok(match record.map(|it| it.value) {
            Some(KeyRecord(Some(ours), Provenance::Written)) => Some(ours.modified),
            Some(KeyRecord(None, Provenance::Written)) => keys.deleted_at(key).await?,
            _ => None,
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
