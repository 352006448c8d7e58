//! A client that records each thing that it does. The clock is read before a request is sent and
//! after its answer has arrived, so a recorded interval always holds the real one.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Load;
use crate::content::Recipe;
use crate::history::{Answer, Call, Commit, Id, MAIN, Operation, Protocol, Revision, address_of};
use crate::wire::{File, Step, Wire};

/// A client waits this long after a failure, or a dead server would fill the history.
const BACK_OFF: Duration = Duration::from_millis(100);

/// What the clients of one repository tell each other. No check relies on it.
#[derive(Default)]
pub(super) struct Notes {
    pub files: HashMap<Id, File>,
    /// Files that were uploaded, and may have been purged since.
    pub uploaded: Vec<File>,
    /// How many more large files the repository is to get.
    pub large_files_due: usize,
    /// How many purges were refused, and have not been made up for.
    pub purges_due: usize,
    /// Acknowledged commits of `main` in full, each with a path that it changed.
    pub commits: Vec<(String, String)>,
    /// The commit at which each branch was last seen.
    pub heads: HashMap<String, String>,
}

pub(super) struct Client {
    pub load: Arc<Load>,
    pub repository: String,
    pub notes: Arc<Mutex<Notes>>,
    pub random: StdRng,
    /// The only server that it uses, if it does not choose one for each request.
    pub home: Option<String>,
    /// Whether that is the legacy hub.
    pub direct: bool,
    pub audit: bool,
    /// Whether any request has gone unanswered.
    pub let_down: AtomicBool,
}

/// An operation that has begun.
pub(super) struct Begun {
    pub wire: Wire,
    /// The server to which the second half of an upload is sent.
    second_server: Option<String>,
    start_us: u64,
}

impl Client {
    pub(super) fn new(
        load: &Arc<Load>,
        repository: &str,
        notes: &Arc<Mutex<Notes>>,
        seed: u64,
    ) -> Self {
        let (load, repository, notes) = (load.clone(), repository.to_owned(), notes.clone());
        Self {
            load,
            repository,
            notes,
            random: StdRng::seed_from_u64(seed),
            home: None,
            direct: false,
            audit: false,
            let_down: AtomicBool::new(false),
        }
    }

    /// Another client of the same repository, which uses only this server.
    pub(super) fn colleague(&mut self, home: String) -> Self {
        let client = Self::new(&self.load, &self.repository, &self.notes, self.random.random());
        Self { home: Some(home), ..client }
    }

    pub(super) fn any_gateway(&mut self) -> String {
        self.load.access.gateways.choose(&mut self.random).expect("there are gateways").clone()
    }

    pub(super) fn wire(&mut self) -> Wire {
        let server = self.home.clone().unwrap_or_else(|| self.any_gateway());
        self.load.wire(&server, &self.repository)
    }

    pub(super) fn begin(&mut self) -> Begun {
        Begun { wire: self.wire(), second_server: None, start_us: self.load.recorder.now_us() }
    }

    pub(super) async fn record(&self, begun: &Begun, call: Call, answer: Step<Answer>) -> Answer {
        let (Ok(answer) | Err(answer)) = answer;
        let operation = Operation {
            repository: self.repository.clone(),
            server: address_of(&begun.wire.server),
            second_server: begun.second_server.as_deref().map(address_of),
            steered_to: begun.wire.steered_to.lock().take(),
            start_us: begun.start_us,
            end_us: self.load.recorder.now_us(),
            audit: self.audit,
            call,
            answer: answer.clone(),
        };
        let failed = operation.failed();
        self.load.recorder.operation(operation);
        if failed {
            self.let_down.store(true, Ordering::Relaxed);
            tokio::time::sleep(BACK_OFF).await;
        }
        answer
    }

    /// Records a call that is one step.
    pub(super) async fn call<F>(&mut self, call: Call, step: impl FnOnce(Wire) -> F) -> Answer
    where
        F: Future<Output = Step<Answer>>,
    {
        let begun = self.begin();
        let answer = step(begun.wire.clone()).await;
        self.record(&begun, call, answer).await
    }

    /// Makes a file known, before anyone can be told of it.
    pub(super) fn make(&self, recipe: Recipe, inline: bool) -> File {
        let file = File::new(recipe, inline);
        if self.notes.lock().files.insert(file.id, file).is_none() && !self.audit {
            self.load.recorder.recipe(file.id, recipe);
        }
        file
    }

    /// Uploads a file, and runs that again if it is refused, as the refusal says to.
    pub(super) async fn upload(
        &mut self,
        file: &File,
        protocol: Protocol,
        dawdle: Duration,
    ) -> bool {
        let mut answer = self.try_upload(file, protocol, dawdle).await;
        if matches!(answer, Answer::Refused { .. }) {
            answer = self.try_upload(file, protocol, Duration::ZERO).await;
        }
        self.note_upload(file, answer)
    }

    /// Dawdles while the upload is open, and then goes on through any gateway.
    async fn try_upload(&mut self, file: &File, protocol: Protocol, dawdle: Duration) -> Answer {
        let (begun, second, streamed) = (self.begin(), self.wire(), self.random.random());
        let begun = Begun { second_server: Some(second.server.clone()), ..begun };
        let mut offered = false;
        let answer = async {
            if protocol == Protocol::Chunks {
                let pending = begun.wire.send_chunks(file).await?;
                offered = pending.offered;
                tokio::time::sleep(dawdle).await;
                return second.send_shard(pending, streamed).await;
            }
            let Some(action) = begun.wire.batch("upload", file).await? else {
                return Ok(Answer::Exists);
            };
            tokio::time::sleep(dawdle).await;
            second.put(&action, file).await
        };
        let answer = answer.await;
        self.record(&begun, Call::Upload { content: file.id, protocol, offered }, answer).await
    }

    /// Sends part of a file that nobody will ask for, and hangs up. There is nothing to record.
    pub(super) async fn abandon(&mut self, file: &File, patience: Duration) {
        let wire = self.wire();
        if let Ok(Some(action)) = wire.batch("upload", file).await {
            _ = tokio::time::timeout(patience, wire.put(&action, file)).await;
        }
    }

    /// Has the store copy a file from the repository `source`.
    pub(super) async fn copy(&mut self, source: &str, file: &File) -> bool {
        let begun = self.begin();
        let answer = begun.wire.copy(source, file).await;
        self.note_upload(file, self.record(&begun, Call::Copy { content: file.id }, answer).await)
    }

    fn note_upload(&self, file: &File, answer: Answer) -> bool {
        let acknowledged = matches!(answer, Answer::Done | Answer::Exists);
        if acknowledged {
            self.notes.lock().uploaded.push(*file);
        }
        acknowledged
    }

    /// Returns whether it was acknowledged.
    pub(super) async fn purge(&mut self, file: File) -> bool {
        let call = Call::Purge { content: file.id };
        let answer = self.call(call, async |wire| wire.purge(&file).await).await;
        if matches!(answer, Answer::Refused { status: 409, .. }) {
            self.notes.lock().purges_due += 1;
        }
        matches!(answer, Answer::Done)
    }

    pub(super) async fn commit(
        &mut self,
        branch: &str,
        parent: Option<String>,
        changes: Vec<(String, Option<File>)>,
    ) {
        let files = changes.iter().filter_map(|(_, file)| *file);
        let commit = Commit {
            title: Id(self.random.random()),
            branch: branch.to_owned(),
            parent: parent.as_deref().and_then(Id::parse),
            changes: changes
                .iter()
                .map(|(path, file)| (path.clone(), file.map(|file| file.id)))
                .collect(),
            uploaded: files.filter(|file| !file.inline).map(|file| file.id).next(),
        };
        let begun = self.begin();
        let made = begun.wire.commit(branch, commit.title, parent.as_deref(), &changes).await;
        let answer = made.clone().map(|id| match Id::parse(&id) {
            Some(id) => Answer::Committed(id),
            None => Answer::WrongBytes(format!("{id:?} in place of a commit id")),
        });
        if let (Answer::Committed(_), Ok(id)) =
            (self.record(&begun, Call::Commit(commit), answer).await, made)
        {
            let mut notes = self.notes.lock();
            notes.heads.insert(branch.to_owned(), id.clone());
            if branch == MAIN {
                notes.commits.push((id, changes[0].0.clone()));
            }
        }
    }

    /// Resolves a path at the revision that `name` spells, and downloads it if given a protocol.
    pub(super) async fn read(
        &mut self,
        revision: Revision,
        name: &str,
        path: &str,
        by: Option<Protocol>,
    ) {
        let begun = self.begin();
        let location = match !self.audit && self.random.random_bool(0.3) {
            true => begun.wire.resolve_with_a_cache(name, path).await,
            false => begun.wire.resolve(name, path).await,
        };
        let answer = location.as_ref().map_err(Answer::clone).map(|location| Answer::File {
            commit: Id::parse(&location.commit),
            content: location.content,
        });
        self.record(&begun, Call::Resolve { revision, path: path.to_owned() }, answer).await;

        let (Ok(location), Some(protocol)) = (location, by) else { return };
        let Some(file) = self.notes.lock().files.get(&location.content).copied() else { return };
        let range = self.range(&file);
        let (protocol, answer) = match (protocol, &location.xet_hash, &location.url) {
            (Protocol::Chunks, Some(hash), _) => {
                (protocol, begun.wire.reconstruct(hash, &file, range.clone()).await)
            }
            (_, _, Some(url)) => (
                Protocol::WholeFile,
                begun.wire.get(url, &file, range.clone(), Duration::ZERO).await,
            ),
            _ => return,
        };
        self.record(&begun, Call::Fetch { content: file.id, protocol, range }, answer).await;
    }

    /// Downloads a file by its hash. Returns its URL if it was there, and right.
    pub(super) async fn read_by_hash(&mut self, file: &File) -> Option<String> {
        let call = Call::Fetch { content: file.id, protocol: Protocol::WholeFile, range: None };
        self.download(file, call, Duration::ZERO).await
    }

    /// The same, but leaves the gateway holding bytes for it while the cache turns over.
    pub(super) async fn stall(&mut self, file: &File, length: Duration) {
        self.download(file, Call::Stall { content: file.id }, length).await;
    }

    async fn download(&mut self, file: &File, call: Call, stall: Duration) -> Option<String> {
        let begun = self.begin();
        let action = begun.wire.batch("download", file).await;
        let answer = action.clone().map(|_| Answer::Done);
        self.record(&begun, Call::Locate { content: file.id }, answer).await;
        let url = action.ok()??.url;
        let answer = self.record(&begun, call, begun.wire.get(&url, file, None, stall).await).await;
        (answer == Answer::Done).then_some(url)
    }

    /// Asks for the first byte behind an old download URL, unless it is the legacy hub's.
    pub(super) async fn revisit(&mut self, url: &str, file: &File) {
        if self.load.access.gateways.iter().any(|gateway| url.starts_with(&format!("{gateway}/"))) {
            let begun = self.begin();
            let answer =
                begun.wire.get(&begun.wire.rehost(url), file, Some(0..1), Duration::ZERO).await;
            self.record(&begun, Call::Revisit { content: file.id }, answer).await;
        }
    }

    /// Lists `main`, and returns its commits' ids in full, with their titles.
    pub(super) async fn log(&mut self) -> Vec<(String, Option<Id>)> {
        let begun = self.begin();
        let log = begun.wire.log().await;
        let entry = |(id, title): (String, _)| Some((Id::parse(&id)?, title));
        let answer =
            log.clone().map(|log| Answer::Log(log.into_iter().filter_map(entry).collect()));
        self.record(&begun, Call::Log, answer).await;
        log.unwrap_or_default()
    }

    /// Usually a range, of any scale. The audit reads everything.
    fn range(&mut self, file: &File) -> Option<Range<u64>> {
        let size = file.recipe.size();
        let start = self.random.random_range(0..size);
        // Reading a large file whole as often as the others would leave time for nothing else.
        let (scales, share) = if file.recipe.is_large() { (26, 0.97) } else { (20, 0.7) };
        let longest = 1 << self.random.random_range(0..scales);
        let end = size.min(start + self.random.random_range(1..=longest));
        (!self.audit && self.random.random_bool(share)).then_some(start..end)
    }
}
