//! Asks the places, and decides whose answers count and how many are enough.
//!
//! Invariant (saved): a write is acknowledged by three places that have proved their age. A read has heard
//! from one of any such three, on a list that no later one had replaced when it began.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use tessera_objects::{Error, Result};
use tessera_runtime::{Reserve, apart, fault};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::protocol::{Call, Outcome, Reply, Request, Standing, encode};
use crate::{COPIES, Directory, ListNumber, Member, PlaceList};

/// For one call to one place, and for a closed list to be replaced.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long the other places get where their answers would only be welcome.
pub(crate) const GRACE: Duration = Duration::from_millis(250);
/// The same in a restore, and when asking around for the list.
const LONG_GRACE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(50);

const DENIAL: &str = "writing a backup, removing one or an entry of the logs, or replacing one of their disks, \
                      needs TESSERA_DISK_DELETE_KEY";

/// Calls go on after their caller has had enough answers. A frozen place holds no more memory than this.
const KIB_UNDER_WAY: u32 = 128 << 10;
const KIB_FOR_EACH_CALL: u32 = 128;

/// The places as one bucket. Clones share what they know of the list.
#[derive(Clone)]
pub struct PlacesBucket(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub(crate) directory: Arc<dyn Directory>,
    /// Whether etcd is lost, so that no disk can prove its age.
    is_restoring: bool,
    /// Whether a read goes by whichever places answer, however few.
    pub(crate) accepts_loss: AtomicBool,
    known: Mutex<Known>,
    under_way: Mutex<BTreeMap<String, Arc<Semaphore>>>,
    /// The disks for which a restore has waited in vain, and waits no more until they answer.
    silent: Mutex<BTreeSet<String>>,
}

#[derive(Default)]
struct Known {
    list: Option<PlaceList>,
    /// The latest proposal that a place has spoken of.
    proposal: Option<PlaceList>,
    floor: u64,
}

/// What one attempt goes by, from its first request to its last.
#[derive(Clone)]
pub(crate) struct View {
    pub(crate) list: Option<PlaceList>,
    pub(crate) proposal: Option<ListNumber>,
    pub(crate) floor: u64,
}

impl View {
    pub(crate) fn members(&self) -> &[Member] {
        self.list.as_ref().map_or(&[], |it| &it.members)
    }

    fn number(&self) -> Option<ListNumber> {
        self.list.as_ref().map(|it| it.number)
    }
}

/// Why an attempt has failed.
pub(crate) enum Failure {
    /// Its view is out of date, or what it wanted has just been overwritten. Another may succeed.
    Stale,
    Error(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

pub(crate) type Attempt<T> = std::result::Result<T, Failure>;

/// What one place has said.
pub(crate) struct Answer<T> {
    pub(crate) member: Member,
    /// Whether its word counts towards a quorum.
    pub(crate) is_believed: bool,
    /// Whether a read had better hear one more place for it.
    pub(crate) has_restarted: bool,
    pub(crate) floor: u64,
    pub(crate) value: T,
}

impl<T> Answer<T> {
    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Answer<U> {
        let Self { member, is_believed, has_restarted, floor, value } = self;
        Answer { member, is_believed, has_restarted, floor, value: change(value) }
    }
}

pub(crate) fn believed<T>(answers: &[Answer<T>]) -> usize {
    answers.iter().filter(|it| it.is_believed).count()
}

pub(crate) fn unavailable(cause: impl Into<String>) -> Error {
    Error::Unavailable { cause: cause.into() }
}

/// Whether a place has answered that it is full, or that this node may not delete.
pub(crate) fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Full | Error::Misconfigured { .. })
}

/// The answers to some calls, and the failure that matters most among the rest.
pub(crate) struct Gathered<T> {
    pub(crate) answers: Vec<Answer<T>>,
    failure: Option<Failure>,
}

impl<T> Gathered<T> {
    /// The answers, if so many are believed.
    pub(crate) fn at_least(self, needed: usize) -> Attempt<Vec<Answer<T>>> {
        let count = believed(&self.answers);
        let cause = match self.failure {
            _ if count >= needed => return Ok(self.answers),
            Some(Failure::Stale) => return Err(Failure::Stale),
            Some(Failure::Error(error)) if is_refusal(&error) => return Err(error.into()),
            Some(Failure::Error(Error::Unavailable { cause })) => cause,
            Some(Failure::Error(error)) => error.to_string(),
            None if count < self.answers.len() => "another has not proved its age".to_owned(),
            None => "the others do not answer".to_owned(),
        };
        let needs = format!("the logs need {needed} of their disks, and have {count}");
        Err(unavailable(format!("{needs}: {cause}")).into())
    }
}

/// Runs `calls` until they have ended, or for as long as `grace` allows. That is given the answers so
/// far, and says how much longer the others may take, if it has had enough.
pub(crate) async fn gather<T>(
    calls: impl IntoIterator<Item = impl Future<Output = Attempt<Answer<T>>>>,
    grace: impl Fn(&[Answer<T>]) -> Option<Duration>,
) -> Gathered<T> {
    let mut calls = FuturesUnordered::from_iter(calls);
    let (mut all, mut deadline) =
        (Gathered { answers: Vec::new(), failure: None }, None::<Instant>);
    loop {
        let next = match deadline {
            Some(deadline) if deadline <= Instant::now() => None,
            Some(deadline) => timeout_at(deadline, calls.next()).await.ok().flatten(),
            None => calls.next().await,
        };
        let left = match next {
            None => return all,
            Some(Ok(answer)) => {
                all.answers.push(answer);
                grace(&all.answers)
            }
            Some(Err(failure)) => {
                let weight = |it: &Failure| match it {
                    Failure::Stale => 2,
                    Failure::Error(error) => u8::from(is_refusal(error)),
                };
                let left = matches!(failure, Failure::Stale).then_some(GRACE);
                all.failure = all.failure.into_iter().chain([failure]).max_by_key(weight);
                left
            }
        };
        deadline = deadline.into_iter().chain(left.map(|left| Instant::now() + left)).min();
    }
}

#[tessera_runtime::boxed]
impl PlacesBucket {
    /// The bucket of a running store. It is unavailable until a list has been [made](Self::change).
    pub fn new(directory: Arc<dyn Directory>) -> Self {
        Self::open(directory, false)
    }

    /// The bucket for a restore, in which no disk can prove its age. It believes every place, and so
    /// waits for all that answer, where a node would go by the quickest.
    pub fn for_restore(directory: Arc<dyn Directory>) -> Self {
        Self::open(directory, true)
    }

    fn open(directory: Arc<dyn Directory>, is_restoring: bool) -> Self {
        let (accepts_loss, known, under_way, silent) = Default::default();
        Self(Arc::new(Shared { directory, is_restoring, accepts_loss, known, under_way, silent }))
    }

    /// The latest list that the directory or any place knows of.
    pub async fn list_of_places(&self) -> Result<Option<PlaceList>> {
        self.learn_list(self.0.directory.published().await?);
        loop {
            let view = self.view();
            self.ask_around(view.members()).await;
            if self.view().number() == view.number() {
                return Ok(view.list);
            }
        }
    }

    /// The later of `list`, which must have been published, and the one that this handle knew.
    pub fn known_list(&self, list: Option<PlaceList>) -> Option<PlaceList> {
        self.learn_list(list);
        self.view().list
    }

    /// Tells these disks the list that this handle knows, and learns theirs. Returns false if one that
    /// answers is closed, or is not believed.
    pub async fn ask_around(&self, disks: &[Member]) -> bool {
        let view = &self.view();
        let ask = |member| async move {
            let answer = timeout(LONG_GRACE, self.call(view, member, Call::Describe)).await;
            let Ok(Ok(Answer { is_believed, value, .. })) = answer else { return true };
            is_believed && matches!(value, Outcome::Described(it) if it.promises.is_empty())
        };
        let proposed =
            self.0.known.lock().proposal.clone().map(|it| it.members).unwrap_or_default();
        let others = proposed.iter().filter(|it| disks.iter().all(|disk| disk.disk != it.disk));
        let asked = Vec::from_iter(disks.iter().chain(others).map(ask));
        join_all(asked).await.into_iter().take(disks.len()).all(|is_open| is_open)
    }

    /// Whether a disk's shelf answers that it cannot work, as when its folder is rotten. It tells the disk nothing.
    pub async fn has_failed(&self, disk: &Member) -> bool {
        let nothing = View { list: None, proposal: None, floor: 0 };
        let answer = self.call(&nothing, disk, Call::Describe).await;
        matches!(answer, Err(Failure::Error(Error::Unavailable { .. })))
    }

    pub(crate) fn view(&self) -> View {
        let known = self.0.known.lock();
        View { list: known.list.clone(), proposal: None, floor: known.floor }
    }

    /// The greatest number that it has heard of.
    pub(crate) fn latest_number(&self) -> ListNumber {
        let known = self.0.known.lock();
        known.list.iter().chain(&known.proposal).map(|it| it.number).max().unwrap_or_default()
    }

    pub(crate) fn learn_list(&self, list: Option<PlaceList>) {
        self.learn(&Standing { list, ..Standing::default() });
    }

    fn learn(&self, standing: &Standing) {
        let (mut known, number) = (self.0.known.lock(), |it: &PlaceList| it.number);
        if standing.list.as_ref().map(number) > known.list.as_ref().map(number) {
            known.list.clone_from(&standing.list);
        }
        let proposals = known.proposal.iter().chain(standing.promises.last());
        let proposal = proposals.max_by_key(|it| it.number).cloned();
        known.proposal = proposal.filter(|it| Some(it.number) > known.list.as_ref().map(number));
    }

    /// Makes attempts until one has not been overtaken by a change.
    pub(crate) async fn persist<T, F>(&self, attempt: impl Fn(View) -> F) -> Result<T>
    where
        F: Future<Output = Attempt<T>>,
    {
        let (mut pause, mut deadline) = (Duration::ZERO, None);
        loop {
            let (view, began) = (self.view(), Instant::now());
            let failure = match view.list {
                None => unavailable("the logs have no disks yet; that needs three machines").into(),
                Some(_) => match attempt(view.clone()).await {
                    Ok(value) => return Ok(value),
                    Err(failure) => failure,
                },
            };
            let has_learned = || {
                let now = self.view();
                (now.number(), now.floor) != (view.number(), view.floor)
            };
            let mut is_late =
                || Instant::now() >= *deadline.get_or_insert(Instant::now() + PATIENCE);
            match failure {
                Failure::Stale if is_late() => {
                    return Err(unavailable("one of the logs' disks is being replaced"));
                }
                Failure::Stale if has_learned() => {}
                Failure::Stale => {
                    sleep(pause).await;
                    pause = (pause + PAUSE).min(GRACE);
                    let _the_next_attempt_shows = timeout(GRACE, self.list_of_places()).await;
                }
                // Every place that we knew may have been replaced, or have another address.
                Failure::Error(error @ Error::Unavailable { .. }) => {
                    let (published, have_moved) = futures::join!(
                        timeout(PATIENCE, self.0.directory.published()),
                        timeout(PATIENCE, self.0.directory.have_moved(view.members(), began)),
                    );
                    match published {
                        Ok(Err(error)) if view.list.is_none() => return Err(error),
                        published => self.learn_list(published.ok().and_then(Result::ok).flatten()),
                    }
                    if self.view().number() == view.number()
                        && (have_moved != Ok(true) || is_late())
                    {
                        return Err(error);
                    }
                }
                Failure::Error(error) => return Err(error),
            }
        }
    }

    /// One request to one place. It goes on if this is dropped, so that slow places get each write too.
    pub(crate) async fn call(
        &self,
        view: &View,
        member: &Member,
        call: Call,
    ) -> Attempt<Answer<Outcome>> {
        let View { list, proposal, floor } = view.clone();
        let may_use_reserve = Reserve::is_open() || proposal.is_some();
        let request = encode(&Request { list, proposal, floor, may_use_reserve, call });
        let reply = self.deliver(member, request).await.and_then(|reply| {
            Reply::decode(&reply).map_err(|_| unavailable("its answer cannot be read"))
        });
        let failed = |cause| unavailable(format!("disk {}: {cause}", member.disk));
        let Reply { is_proved, is_filled, floor, outcome, has_restarted } =
            reply.map_err(|error| match error {
                Error::Unavailable { cause } => failed(cause),
                error => failed(error.to_string()),
            })?;
        self.0.silent.lock().remove(&member.disk);
        {
            let mut known = self.0.known.lock();
            known.floor = known.floor.max(floor);
        }
        if let Outcome::Described(standing) | Outcome::Refused(standing) = &outcome {
            self.learn(standing);
        }
        let is_proved = is_proved || self.0.is_restoring || fault::planted("BUG_OLD_PLACE_COUNTS");
        match outcome {
            Outcome::Refused(_) => Err(Failure::Stale),
            Outcome::Full => Err(Error::Full.into()),
            Outcome::Denied => Err(Error::Misconfigured { cause: DENIAL.into() }.into()),
            Outcome::Failed(cause) => Err(failed(cause).into()),
            value => Ok(Answer {
                member: member.clone(),
                is_believed: is_proved && is_filled,
                has_restarted,
                floor,
                value,
            }),
        }
    }

    async fn deliver(&self, member: &Member, request: Bytes) -> Result<Bytes> {
        let new = || Arc::new(Semaphore::new(KIB_UNDER_WAY as usize));
        let room = self.0.under_way.lock().entry(member.disk.clone()).or_insert_with(new).clone();
        let kib = u32::try_from(request.len() >> 10).unwrap_or(u32::MAX);
        let kib = kib.clamp(KIB_FOR_EACH_CALL, KIB_UNDER_WAY);
        let (link, late) = (self.0.directory.link(member), |_| unavailable("it does not answer"));
        let send = move |room| {
            tokio::spawn(async move {
                let _held_until_the_end = room;
                timeout(PATIENCE, link.ask(request)).await.map_err(late)?
            })
        };
        // A caller who leaves takes its call out of the queue. One that has been sent goes on.
        let call = match room.clone().try_acquire_many_owned(kib) {
            Ok(room) => Ok(send(room)),
            Err(_) => {
                let room = timeout(PATIENCE, room.acquire_many_owned(kib));
                apart(room.map_ok(|room| send(room.expect("it is never closed")))).await
            }
        };
        call.map_err(late)?.await.map_err(|error| unavailable(error.to_string()))?
    }

    /// Sends one call to every place, and returns once three have taken it.
    pub(crate) async fn write_quorum(&self, view: &View, call: &Call) -> Attempt<()> {
        let needed = if fault::planted("BUG_TWO_ACKNOWLEDGEMENTS") { 2 } else { COPIES };
        let calls =
            Vec::from_iter(view.members().iter().map(|it| self.call(view, it, call.clone())));
        let grace = |answers: &[Answer<_>]| (believed(answers) >= needed).then_some(Duration::ZERO);
        gather(calls, grace).await.at_least(needed).map(drop)
    }

    /// Asks every place, and returns answers among which each acknowledged write shows.
    pub(crate) async fn read_quorum<'a, T, F>(
        &self,
        view: &'a View,
        ask: impl Fn(&'a Member) -> F,
    ) -> Attempt<Vec<Answer<T>>>
    where
        F: Future<Output = Attempt<Answer<T>>>,
    {
        let list = view.list.as_ref().expect("there is no attempt without a list");
        let needed = if self.0.accepts_loss.load(SeqCst) { 0 } else { list.to_meet_every_write() };
        let is_sure = |answers: &[Answer<T>]| {
            answers.iter().filter(|it| it.is_believed && !it.has_restarted).count() >= needed
        };
        let grace = |answers: &[Answer<T>]| match believed(answers) {
            count if count < needed => None,
            _ if self.0.is_restoring => Some(self.grace_in_restore(list, answers)),
            count => Some(if count >= COPIES && is_sure(answers) { Duration::ZERO } else { GRACE }),
        };
        let gathered = gather(Vec::from_iter(list.members.iter().map(ask)), grace).await;
        if self.0.is_restoring {
            self.0.silent.lock().extend(unheard(list, &gathered.answers).cloned());
        }
        let count = believed(&gathered.answers);
        let answers = gathered.at_least(needed)?;
        // A list is closed at all but two of its places, so fewer than three may not have heard of that.
        if count < COPIES && !fault::planted("BUG_FEW_PLACES_SPEAK_FOR_THE_LIST") {
            self.learn_list(self.0.directory.published().await?);
            if self.view().number() != view.number() {
                return Err(Failure::Stale);
            }
        }
        Ok(answers)
    }

    fn grace_in_restore<T>(&self, list: &PlaceList, answers: &[Answer<T>]) -> Duration {
        let silent = self.0.silent.lock();
        match unheard(list, answers).all(|disk| silent.contains(disk)) {
            true => Duration::ZERO,
            false => LONG_GRACE,
        }
    }
}

fn unheard<'a, T>(list: &'a PlaceList, answers: &[Answer<T>]) -> impl Iterator<Item = &'a String> {
    let disks = list.members.iter().map(|it| &it.disk);
    disks.filter(|disk| answers.iter().all(|it| it.member.disk != **disk))
}
