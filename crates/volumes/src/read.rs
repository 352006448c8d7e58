//! Reads from the best holder of a volume, and from the next if that one is busy, fails or is silent.
//!
//! Invariant (reachable): an object is absent only if two complete holders that have proved their age
//! deny it, and no other that answers has it (`models/disk_age.pml`). While another does not answer, one of them
//! must not be known to await a comparison (`models/volume_evidence.pml`). It is unreadable only if every holder on
//! the current record has answered or been given up. Anything less is an outage.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use tessera_disk::{Disk, DiskId, Error as DiskError, VolumeId};
use tessera_objects::{Error, Result, relative_request_time};
use tessera_runtime::random;
use tokio::time::{sleep, timeout};

use crate::hedge::Attempts;
use crate::link::Link;
use crate::records::Volume;
use crate::{Volumes, unavailable};

/// The next holder is asked too once one has answered nothing for this long,
pub(crate) const SILENCE: Duration = Duration::from_millis(200);
/// or if its server answers, but a small read has taken this long, and so many times as long as is usual there.
const STALL: Duration = Duration::from_millis(500);
const STALL_FACTOR: u32 = 4;
/// While a read waits in line at one holder, those that have declined it are offered it again this often.
const OFFER_INTERVAL: Duration = Duration::from_millis(250);
/// A holder that has answered nothing for this long is no longer waited for.
pub(crate) const LONGEST_SILENCE: Duration = Duration::from_secs(3);
pub(crate) const LONGEST_CALL: Duration = Duration::from_secs(60);

/// This machine's own disk is asked first while its short reads take less than this, since it declines for nothing.
const PROMPT_OWN_READ: Duration = Duration::from_millis(30);
/// A slower one is still read unless it looks so many times as slow as another.
const OWN_DISK_FACTOR: u32 = 4;

/// How many holders must deny an object.
pub(crate) const WITNESSES: usize = 2;

/// What the holders have said, where none has sent the object.
#[derive(Default)]
struct Failures {
    deniers: Vec<DiskId>,
    is_damaged: bool,
    /// How many of those that have not been given up are known not to have it.
    settled: usize,
    outage: Option<String>,
    /// They have declined a read that never waits.
    is_declined: bool,
}

#[tessera_runtime::boxed]
impl Volumes {
    pub(crate) async fn read_stamp(&self, id: VolumeId, name: &str) -> Result<String> {
        let stamp = |disk: Arc<dyn Disk>| async move { disk.stamp(id, name).await };
        let summary = self.read(id, name, 0, stamp).await?;
        Ok(format!("{}-{:016x}", summary.bytes, summary.checksum))
    }

    pub(crate) async fn read<T: Send, F: Future<Output = Result<T, DiskError>> + Send>(
        &self,
        id: VolumeId,
        name: &str,
        bytes: u64,
        call: impl Fn(Arc<dyn Disk>) -> F + Sync,
    ) -> Result<T> {
        self.read_beside(&Attempts::default(), id, name, bytes, |disk, _| call(disk)).await
    }

    /// `call` is also told whether the disk may decline it.
    pub(crate) async fn read_beside<T: Send, F: Future<Output = Result<T, DiskError>> + Send>(
        &self,
        attempts: &Attempts,
        id: VolumeId,
        name: &str,
        bytes: u64,
        call: impl Fn(Arc<dyn Disk>, bool) -> F + Sync,
    ) -> Result<T> {
        let mut volume = self.records.volume(id).await?;
        loop {
            let mut failures = match self.ask_holders((&volume, attempts), name, bytes, &call).await
            {
                Ok(answer) => return Ok(answer),
                Err(Failures { is_declined: true, .. }) => return Err(Error::Busy),
                Err(failures) => failures,
            };
            let current = self.records.current_volume(id).await?;
            if current.record == volume.record && current.holders.len() == volume.holders.len() {
                if failures.outage.is_some()
                    && failures.deniers.len() >= WITNESSES
                    && self.records.all_await_comparison(id, &failures.deniers).await?
                {
                    failures.deniers.clear();
                }
                return Err(failures.verdict(&current, name));
            }
            volume = current;
        }
    }

    async fn ask_holders<T: Send, F: Future<Output = Result<T, DiskError>> + Send>(
        &self,
        (volume, Attempts { first_asked, place_in_line, never_waits, deniers }): (
            &Volume,
            &Attempts,
        ),
        name: &str,
        bytes: u64,
        call: &(impl Fn(Arc<dyn Disk>, bool) -> F + Sync),
    ) -> Result<T, Failures> {
        let (mut fit, mut others) = self.best_first(volume);
        if let Some(best) = fit.first().or(others.first())
            && first_asked.set(Arc::clone(best)).is_err()
        {
            let is_first =
                |holder: &&Arc<Link>| first_asked.get().is_some_and(|it| it.id == holder.id);
            others.extend(fit.extract_if(.., |holder| is_first(holder)));
            others.sort_by_key(is_first);
        }
        // With each, whether it has declined already.
        let mut fit = VecDeque::from_iter(fit.into_iter().map(|holder| (holder, false)));
        let mut others = others.into_iter().map(|holder| (holder, false));
        let (mut asked, mut failures) = (FuturesUnordered::new(), Failures::default());
        loop {
            let next = fit.pop_front().or_else(|| others.next());
            if *never_waits && matches!(next, Some((_, true))) {
                return Err(Failures { is_declined: true, ..failures });
            }
            asked.extend(next.map(|(holder, has_declined)| async move {
                let place = has_declined.then(|| timeout(OFFER_INTERVAL, place_in_line.lock()));
                let place = OptionFuture::from(place).await.and_then(Result::ok);
                let (watched, may_decline) = (holder.watch_read(bytes), place.is_none());
                let answer =
                    unless_silent(holder, holder.call(|disk| call(disk, may_decline))).await;
                watched.end(matches!(answer, Err(DiskError::Busy)));
                (holder, may_decline, answer)
            }));
            let has_more = fit.len() + others.len() > 0;
            let is_late = pin!(until_late(next.map(|it| it.0).filter(|_| has_more), bytes));
            let (holder, may_decline, answer) = tokio::select! {
                biased;
                answer = asked.next() => match answer {
                    Some(answer) => answer,
                    None => return Err(failures),
                },
                () = is_late => continue,
            };
            let error = match answer {
                Ok(answer) => {
                    deniers.lock().drain(..).for_each(|it| it.note_gap(volume.record.id));
                    return Ok(answer);
                }
                Err(DiskError::Busy) if may_decline => {
                    fit.push_back((holder, true));
                    continue;
                }
                // It is not behind, so whoever needs these bytes from a disk may as well have them there.
                Err(DiskError::Popular) if may_decline => {
                    fit.push_front((holder, true));
                    continue;
                }
                Err(error) => error,
            };
            match error {
                DiskError::Damaged { .. } => holder.mend(volume.record.id, name),
                _ => self.records.doubt(volume),
            }
            if matches!(error, DiskError::NotFound { .. })
                && volume.record.is_complete_on(holder.id)
            {
                deniers.lock().push(Arc::clone(holder));
            }
            failures.add(volume, holder, error);
        }
    }

    /// The holders that are up and have all of the volume, and then the others.
    fn best_first<'a>(&self, volume: &'a Volume) -> (Vec<&'a Arc<Link>>, Vec<&'a Arc<Link>>) {
        let holders = volume.holders.iter().filter(|it| !it.is_given_up());
        let mut ranked = Vec::from_iter(holders.map(|holder| {
            let is_down =
                self.records.silent.read().contains(&holder.id) || holder.is_down(SILENCE);
            let record = holder.record();
            if is_down {
                self.records.doubt(volume);
            }
            let time = match record.site.machine == self.settings.machine {
                true if holder.usual_read() < PROMPT_OWN_READ => Duration::ZERO,
                true => holder.expected_read(),
                false => {
                    let way = holder.time_to_connect() + self.delays.of(&record.site.machine);
                    (holder.expected_read() + way) * OWN_DISK_FACTOR
                }
            };
            let is_incomplete = !volume.record.is_complete_on(holder.id);
            ((is_down, is_incomplete), time, random::<u8>(), holder)
        }));
        ranked.sort_by_key(|&(flaws, time, lot, _)| (flaws, time, lot));
        let fit = ranked.partition_point(|it| it.0 == (false, false));
        let mut holders = Vec::from_iter(ranked.into_iter().map(|it| it.3));
        let others = holders.split_off(fit);
        (holders, others)
    }
}

/// Gives a call up once its holder has long been silent.
#[tessera_runtime::boxed]
pub(crate) async fn unless_silent<T>(
    holder: &Arc<Link>,
    call: impl Future<Output = Result<T, DiskError>> + Send,
) -> Result<T, DiskError> {
    tokio::select! {
        biased;
        answer = timeout(LONGEST_CALL, call) => {
            answer.unwrap_or_else(|_| Err(DiskError::unavailable("it has stalled")))
        }
        () = holder.until_silent(LONGEST_SILENCE) => Err(DiskError::unavailable("it does not answer")),
    }
}

/// Returns once a read that begins now had better be sent to the next holder too.
async fn until_late(holder: Option<&Arc<Link>>, bytes: u64) {
    let Some(holder) = holder else { return std::future::pending().await };
    let stall = STALL.max(holder.usual_read() * STALL_FACTOR);
    // Each further megabyte adds far less to a disk's time than to S3's.
    let stall = stall.mul_f64(relative_request_time(bytes / 4));
    tokio::select! {
        biased;
        () = holder.until_silent(SILENCE) => {}
        () = sleep(stall) => {}
    }
}

impl Failures {
    fn add(&mut self, volume: &Volume, holder: &Link, error: DiskError) {
        let is_complete = volume.record.is_complete_on(holder.id);
        match error {
            DiskError::NotFound { .. } => self.deniers.extend(is_complete.then_some(holder.id)),
            DiskError::Damaged { .. } => self.is_damaged = true,
            DiskError::NotHeld { .. } if !is_complete => {}
            error => return self.outage = Some(format!("disk {}: {error}", holder.id)),
        }
        self.settled += 1;
    }

    fn verdict(self, volume: &Volume, name: &str) -> Error {
        if self.deniers.len() >= WITNESSES && !self.is_damaged {
            Error::NotFound { name: name.into() }
        } else if self.outage.is_none() && self.settled >= volume.awaited_holders() {
            Error::Unreadable { cause: format!("{name}, of which no disk has a sound copy") }
        } else {
            let cause = self.outage.unwrap_or_else(|| "a holder has no record".into());
            unavailable(format!("volume {}, {cause}", volume.record.id))
        }
    }
}
