//! How a pull follows a reading, for each kind of [`Ask`].

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::hash_checkpoints::HashCheckpoints;
use crate::parts::BATCH_BYTES;
use crate::reading::{Check, Pull, Reading, State};
use crate::{Answer, Ask, File, Passage, Readings, Stop};

/// How far ahead of itself a fast pull has the reading go. It is enough for every connection.
const MOST_AHEAD_BYTES: u64 = 128 << 20;

/// The least patient clients that fetch parts give up after a minute and a half.
const PATIENCE: Duration = Duration::from_secs(60);
/// After so long, a check can tell how long it will take.
const TRIAL: Duration = Duration::from_secs(5);

/// A client can wait in silence for the check of a file of up to this size.
pub const SHORT_CHECK_BYTES: u64 = 256 << 20;
/// The check of a longer file rests once no pull has waited for it for this long. Otherwise one
/// request that hangs up would have the hub send 200 GB.
const DESERTED_SECONDS: u32 = 15;

/// A range that is further ahead of the reading is no part of the same download.
pub const REACH_BYTES: u64 = 2 << 30;
/// An unchecked range waits no longer than this for any block.
const SILENCE: Duration = Duration::from_secs(10);

/// What is left of a checked range waits for the root as long as it has waited for the verdict, within these bounds,
/// and if it has at least so many bytes. Otherwise it is fetched again, so that no pull waits for a stalled write.
const SHORTEST_WAIT_FOR_ROOT: Duration = Duration::from_millis(300);
const LONGEST_WAIT_FOR_ROOT: Duration = Duration::from_secs(10);
const WORTH_WAITING_BYTES: u64 = 4 << 20;

/// So much of an [early](Ask::Early) range waits for the verdict.
pub const HELD_END_BYTES: u64 = 128 << 10;

impl Readings {
    pub(crate) fn follow(&self, pull: Pull, file: File, ask: Ask) -> Answer {
        match ask {
            Ask::Whole => pass(pull, 0..file.size, None),
            Ask::Passing(range) => pass(pull, range, Some(SILENCE)),
            Ask::Checked { range, may_give_up } => {
                self.begin_check(&pull, may_give_up);
                checked(pull, file, range).try_flatten_stream().boxed()
            }
            Ask::Early { range, may_give_up } => {
                self.begin_check(&pull, may_give_up);
                early(pull, file, range)
            }
            Ask::Verdict => {
                let readings = self.clone();
                let verdict = async move {
                    let _turn = readings.turn_to_check(pull.size).await;
                    drive(&pull).await.map(|()| stream::empty())
                };
                verdict.try_flatten_stream().boxed()
            }
        }
    }

    /// A check goes on for a while if its clients leave, so that one which asks again loses no time.
    fn begin_check(&self, reading: &Arc<Reading>, may_give_up: bool) {
        let mut state = reading.state();
        if let Check::Running { may_give_up: others_may } = &mut state.check {
            *others_may &= may_give_up;
            return;
        }
        state.check = Check::Running { may_give_up };
        let (readings, reading) = (self.clone(), reading.clone());
        tokio::spawn(async move {
            let check = async {
                let _turn = readings.turn_to_check(reading.size).await;
                tokio::select! {
                    biased;
                    _ = drive(&reading) => {}
                    () = give_up_if_slow(&reading) => readings.note_too_long(&reading),
                }
            };
            tokio::select! {
                biased;
                () = check => {}
                () = rest_if_deserted(&reading) => {}
            }
        });
    }
}

/// Gives the blocks of a range as they come.
fn pass(pull: Pull, range: Range<u64>, silence: Option<Duration>) -> Answer {
    let is_whole = silence.is_none();
    let ahead = if is_whole { BATCH_BYTES } else { MOST_AHEAD_BYTES };
    let next = move |(pull, left, mut ahead): (Pull, Range<u64>, u64)| async move {
        if left.is_empty() {
            return Ok(None);
        }
        let (reading, until) = (&**pull, left.start + ahead);
        let look = move |state: &mut State| {
            reading.pull_until(state, until);
            state.block_at(left.start)
        };
        let ready = look(&mut pull.state());
        let block = match ready {
            Some(block) => block?,
            None => {
                // Only a client that is faster than the hub gains from more connections.
                ahead = MOST_AHEAD_BYTES.min(ahead + BATCH_BYTES / 4);
                let block = pull.until(look);
                match silence {
                    Some(silence) => timeout(silence, block).await.map_err(|_| Stop::Missed)??,
                    None => block.await?,
                }
            }
        };
        let end = block.range().end;
        pull.state().followed = Some((end, Instant::now()));
        let after = is_whole.then(|| block.after().clone());
        Ok(Some((Passage { pieces: block.pieces_in(&left), after }, (pull, end..left.end, ahead))))
    };
    stream::try_unfold((pull, range, ahead), next).boxed()
}

/// Takes a reading to its verdict, for as long as this is awaited.
async fn drive(reading: &Reading) -> Result<(), Stop> {
    let look = |state: &mut State| {
        reading.pull_until(state, state.window.end() + MOST_AHEAD_BYTES + BATCH_BYTES);
        state.verdict.clone()
    };
    reading.until(look).await.map(drop)
}

/// Returns once it has stopped a long check that nobody waits for. The next pull goes on with it.
async fn rest_if_deserted(reading: &Reading) {
    let mut seconds = 0;
    loop {
        sleep(Duration::from_secs(1)).await;
        let mut state = reading.state();
        // No pull waits long for a file that has failed its hash, and only a check can clear it.
        let is_wanted = state.pulls > 0 || state.failed_hash || reading.size <= SHORT_CHECK_BYTES;
        seconds = if is_wanted { 0 } else { seconds + 1 };
        if seconds == DESERTED_SECONDS {
            (state.check, state.pulled_until) = (Check::Unwanted, state.window.end());
            return;
        }
    }
}

/// Returns once it is clear that no client would wait for the verdict, unless some range must.
async fn give_up_if_slow(reading: &Reading) {
    let (began, had, held_up) = (Instant::now(), reading.arrived_bytes(), reading.state().held_up);
    sleep(TRIAL).await;
    loop {
        let has_given_up = reading.announce(|state| {
            let took = began.elapsed().saturating_sub(state.held_up - held_up).as_secs_f64();
            let (done, all) = (reading.arrived_bytes() - had, reading.size.saturating_sub(had));
            // With no byte at all the hub is out, which says nothing of its speed.
            let is_slow = (1..all).contains(&done)
                && took > TRIAL.as_secs_f64()
                && took * all as f64 / done as f64 > PATIENCE.as_secs_f64();
            let gives_up = is_slow && state.check == Check::Running { may_give_up: true };
            if gives_up {
                (state.check, state.pulled_until) = (Check::GivenUp, state.window.end());
            }
            gives_up
        });
        if has_given_up {
            return;
        }
        sleep(TRIAL / 20).await;
    }
}

/// Gives the blocks of a range as they come, but keeps its end until the verdict.
fn early(pull: Pull, file: File, range: Range<u64>) -> Answer {
    let held_from = range.end.saturating_sub(HELD_END_BYTES).max(range.start);
    let next = move |state: Option<(Pull, File, Range<u64>, Vec<Bytes>)>| async move {
        let Some((pull, file, left, mut held)) = state else { return Ok(None) };
        let block = pull.until(|state| {
            if left.is_empty() || state.verdict.is_some() || state.check == Check::GivenUp {
                return Some(None);
            }
            state.block_at(left.start).map(Result::ok)
        });
        let give = |pieces| stream::iter([Ok(Passage { pieces, after: None })]);
        let Some(block) = block.await else {
            let rest = checked(pull, file, left).await?;
            return Ok(Some((give(held).chain(rest).boxed(), None)));
        };
        held.extend(block.pieces_in(&(held_from..left.end)));
        let given = give(block.pieces_in(&(left.start..held_from))).boxed();
        let left = block.range().end.min(left.end)..left.end;
        Ok(Some((given, Some((pull, file, left, held)))))
    };
    stream::try_unfold(Some((pull, file, range, Vec::new())), next).try_flatten().boxed()
}

/// Returns once the file has been found sound.
async fn checked(pull: Pull, file: File, range: Range<u64>) -> Result<Answer, Stop> {
    let began = Instant::now();
    let verdict = pull.until(|state| {
        state.verdict.clone().or((state.check == Check::GivenUp).then_some(Err(Stop::TooLong)))
    });
    let marks = match file.failed_hash {
        true => timeout(PATIENCE, verdict).await.unwrap_or(Err(Stop::Damaged))?,
        false => verdict.await?,
    };
    let patience = began.elapsed().clamp(SHORTEST_WAIT_FOR_ROOT, LONGEST_WAIT_FOR_ROOT);
    let next = move |left: Option<(Pull, Range<u64>)>| {
        let (file, marks) = (file.clone(), marks.clone());
        async move {
            let Some((pull, left)) = left.filter(|(_, left)| !left.is_empty()) else {
                return Ok(None);
            };
            let Some(block) = pull.state().window.get(left.start).cloned() else {
                return Ok(Some((from_elsewhere(pull, &file, marks, left, patience).await?, None)));
            };
            let passage = Passage { pieces: block.pieces_in(&left), after: None };
            let left = block.range().end..left.end;
            Ok(Some((stream::iter([Ok(passage)]).boxed(), Some((pull, left)))))
        }
    };
    Ok(stream::try_unfold(Some((pull, range)), next).try_flatten().boxed())
}

/// A range of a sound file whose blocks have left memory.
async fn from_elsewhere(
    pull: Pull,
    file: &File,
    marks: Arc<HashCheckpoints>,
    range: Range<u64>,
    patience: Duration,
) -> Result<Answer, Stop> {
    if range.end - range.start >= WORTH_WAITING_BYTES {
        let import_ended = pull.until(|state| state.imported.is_none().then_some(()));
        let last_step = pull.state().imported_at;
        timeout_at(last_step + patience, import_ended).await.ok();
    }
    if pull.state().is_stored { Err(Stop::Stored) } else { Ok(marks.fetch(file, range)) }
}
