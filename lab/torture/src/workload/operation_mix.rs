//! What a client does next. There are few paths and refs, so that clients keep colliding.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::client::Client;
use super::{LARGE_FILES, Traits};
use crate::content::{LARGE_BYTES, Recipe};
use crate::history::{Answer, Call, Id, MAIN, Protocol, Revision};
use crate::wire::File;

pub(super) const SIDE: &str = "side";
pub(super) const TAGS: [&str; 2] = ["v1", "v2"];

/// The paths that a branch uses. The last is for inline files, and only the first is ever deleted.
///
/// A lost deletion excuses one missing file for ever, so most paths are spared it. The two
/// branches share no path, which lets the checker treat a new `side` as empty.
pub(super) fn paths(branch: &str) -> &'static [&'static str] {
    match branch {
        MAIN => &["scratch.bin", "model.bin", "shards/1.bin", "shards/2.bin", "config.json"],
        _ => &["side/scratch.bin", "side/model.bin", "side/config.json"],
    }
}

#[derive(Clone, Copy)]
enum Habit {
    Resolve,
    Download,
    ReadPinned,
    ReadTag,
    ReadByHash,
    Stall,
    List,
    Probe,
    Push,
    PushTogether,
    Edit,
    Copy,
    DeletePath,
    MoveRef,
    Purge,
    RaceCollector,
    Fork,
    DeleteRepository,
}

const READS: &[(Habit, f64)] = &[
    (Habit::Resolve, 30.0),
    (Habit::Download, 14.0),
    (Habit::ReadPinned, 6.0),
    (Habit::ReadTag, 2.0),
    (Habit::ReadByHash, 2.0),
    (Habit::Stall, 0.5),
    (Habit::List, 10.0),
    (Habit::Probe, 1.0),
];

const WRITES: &[(Habit, f64)] = &[
    (Habit::Push, 16.0),
    (Habit::PushTogether, 1.0),
    (Habit::Edit, 45.0),
    (Habit::Copy, 8.0),
    (Habit::DeletePath, 4.0),
    (Habit::MoveRef, 10.0),
    (Habit::Purge, 4.0),
    (Habit::RaceCollector, 8.0),
    (Habit::Fork, 4.0),
    (Habit::DeleteRepository, 0.5),
];

/// All that the legacy hub can do by itself.
const LEGACY_WRITES: &[(Habit, f64)] =
    &[(Habit::Push, 6.0), (Habit::Edit, 2.0), (Habit::Copy, 1.0), (Habit::MoveRef, 3.0)];

impl Client {
    /// Does one thing, which may take several operations.
    pub(super) async fn act(&mut self, traits: &Traits, write_share: f64) {
        let writes = if self.direct { LEGACY_WRITES } else { WRITES };
        let habits = if self.random.random_bool(write_share) { writes } else { READS };
        let weight = |&(habit, weight): &(Habit, f64)| match habit {
            Habit::DeleteRepository => weight * traits.deletions,
            _ => weight,
        };
        let habit =
            habits.choose_weighted(&mut self.random, weight).expect("weights are positive").0;
        let branch = if self.random.random_bool(0.8) { MAIN } else { SIDE };
        let path = *paths(branch).choose(&mut self.random).expect("there are paths");
        let protocol = self.protocol();
        let known = self.notes.lock().uploaded.choose(&mut self.random).copied();
        let commit = self.notes.lock().commits.choose(&mut self.random).cloned();
        let tag = *TAGS.choose(&mut self.random).expect("there are tags");

        match (habit, known, commit) {
            (Habit::Resolve, ..) => {
                self.read(Revision::Branch(branch.into()), branch, path, None).await
            }
            (Habit::Download, ..) => {
                self.read(Revision::Branch(branch.into()), branch, path, Some(protocol)).await;
            }
            (Habit::ReadPinned, _, Some((commit, _))) => {
                let revision = Revision::Pinned(Id::parse(&commit).expect("it was recorded"));
                self.read(revision, &commit, path, Some(protocol)).await;
            }
            (Habit::ReadTag, ..) => self.read(Revision::Tag(tag.into()), tag, path, None).await,
            (Habit::ReadByHash, Some(file), _) => _ = self.read_by_hash(&file).await,
            (Habit::Stall, Some(_), _) => {
                let (file, length) = (self.sizeable_file(), self.dawdle(1.0));
                self.stall(&file, length).await;
            }
            (Habit::List, ..) => self.list(branch, path).await,
            (Habit::Probe, Some(file), _) if traits.private => self.probe(&file).await,
            (Habit::Push, ..) => self.push(traits, branch).await,
            (Habit::PushTogether, ..) => self.push_together(traits, branch).await,
            (Habit::Edit, ..) => self.change(branch, None).await,
            (Habit::Copy, Some(file), _) => self.place(branch, file).await,
            (Habit::DeletePath, ..) => {
                self.change(branch, Some((paths(branch)[0].into(), None))).await
            }
            (Habit::MoveRef, _, Some((commit, _))) => self.move_ref(tag, &commit).await,
            (Habit::Purge, ..) => while self.purge_any().await && self.owes_a_purge() {},
            (Habit::RaceCollector, ..) => {
                while self.race_collector(traits).await && self.owes_a_purge() {}
            }
            (Habit::Fork, ..) => self.fork(branch).await,
            (Habit::DeleteRepository, ..) if traits.volatile => {
                self.call(Call::DeleteRepository, async |wire| wire.delete_repository().await)
                    .await;
                self.create(traits).await;
            }
            _ => {}
        }
    }

    pub(super) async fn create(&mut self, &Traits { private, .. }: &Traits) -> Answer {
        self.call(Call::CreateRepository, async |wire| wire.create_repository(private).await).await
    }

    async fn list(&mut self, branch: &'static str, path: &'static str) {
        match self.random.random_range(0..200) {
            0 => _ = self.log().await,
            1..40 => _ = self.call(Call::Refs, async |wire| wire.refs().await).await,
            40..100 => {
                let call = Call::Preupload { branch: branch.into(), path: path.into() };
                self.call(call, async |wire| wire.preupload(branch, path, 500_000).await).await;
            }
            _ => {
                _ = self
                    .call(Call::Tree { branch: branch.into() }, async |wire| {
                        wire.tree(branch).await
                    })
                    .await
            }
        }
    }

    async fn push(&mut self, traits: &Traits, branch: &str) {
        let mut recipe = self.recipe(traits.pool, traits.private);
        if self.large_file_is_due() {
            recipe.own_bytes += LARGE_BYTES;
            recipe.segments += 60;
        }
        let file = self.make(recipe, false);
        let (protocol, dawdle) = (self.protocol(), self.dawdle(0.1));
        // git-lfs never commits through the API, and its uploads must last all the same.
        if self.upload(&file, protocol, dawdle).await && self.random.random_bool(0.85) {
            self.place(branch, file).await;
        }
        if !traits.private && !recipe.is_large() {
            self.load.publish(&self.repository, recipe);
        }
    }

    /// Sends three like files through one gateway at once, and gives up on one of them.
    async fn push_together(&mut self, traits: &Traits, branch: &str) {
        let (pool, segments) = (self.random.random(), self.random.random_range(4..16));
        let [quitted, first, second] = [(); 3].map(|()| Recipe {
            first_segment: 0,
            segments,
            own_position: self.random.random_range(0..=segments),
            ..self.recipe(pool, traits.private)
        });
        let (first, second) = (self.make(first, false), self.make(second, false));
        let gateway = self.wire().server;
        let [mut quitter, mut one, mut other] = [(); 3].map(|()| self.colleague(gateway.clone()));
        let (quitted, patience) = (File::new(quitted, false), self.dawdle(1.0) / 20);
        let ((), stored, _) = tokio::join!(
            quitter.abandon(&quitted, patience),
            one.upload(&first, Protocol::WholeFile, Duration::ZERO),
            other.upload(&second, Protocol::WholeFile, Duration::ZERO),
        );
        if stored {
            self.place(branch, first).await;
        }
    }

    /// Gives one path many versions, each of which shares most of its bytes with the last.
    pub(super) async fn push_chain(&mut self, traits: &Traits, versions: u64) {
        let pool = self.random.random();
        for version in 0..versions {
            let (first_segment, own_position) = (2 * version, self.random.random_range(0..=20));
            let recipe = self.recipe(pool, traits.private);
            let file =
                self.make(Recipe { first_segment, segments: 20, own_position, ..recipe }, false);
            if self.upload(&file, Protocol::WholeFile, Duration::ZERO).await {
                self.change(MAIN, Some((paths(MAIN)[1].into(), Some(file)))).await;
            }
        }
    }

    /// The largest of a few, since a small file fits in a socket's buffers.
    fn sizeable_file(&mut self) -> File {
        let notes = self.notes.lock();
        let few = notes.uploaded.choose_multiple(&mut self.random, 8);
        *few.max_by_key(|file| file.recipe.size()).expect("a file was uploaded")
    }

    /// The first goes straight to the legacy hub, and the others are spread over the stint.
    fn large_file_is_due(&mut self) -> bool {
        let due = &mut self.notes.lock().large_files_due;
        let now = if self.direct {
            *due == LARGE_FILES
        } else {
            *due > 0 && self.random.random_bool(0.1)
        };
        *due -= usize::from(now);
        now
    }

    /// Takes on a purge in place of a refused one, so that refusals do not make a run gentler.
    fn owes_a_purge(&self) -> bool {
        let due = &mut self.notes.lock().purges_due;
        due.checked_sub(1).map(|left| *due = left).is_some()
    }

    /// Purges a file, if it still reads: a damaged one stays for the audit. Returns whether it did.
    async fn purge_any(&mut self) -> bool {
        let known = self.notes.lock().uploaded.choose(&mut self.random).copied();
        let Some(file) = known else { return false };
        let Some(url) = self.read_by_hash(&file).await else { return false };
        // The witness's gateway has served the URL a moment before, and may remember it.
        let gateway = self.any_gateway();
        let mut witness = self.colleague(gateway);
        witness.revisit(&url, &file).await;
        let is_purged = self.purge(file).await;
        tokio::join!(self.revisit(&url, &file), witness.revisit(&url, &file));
        is_purged
    }

    /// Uploads and purges a file. Then, while the collector is at its chunks, relies on them again.
    /// Returns whether it was purged.
    async fn race_collector(&mut self, traits: &Traits) -> bool {
        let pool = self.random.random();
        let recipe = Recipe { segments: 2, own_position: 2, ..self.recipe(pool, traits.private) };
        let (doomed, protocol) = (self.make(recipe, false), self.protocol());
        if !self.upload(&doomed, protocol, Duration::ZERO).await {
            return false;
        }
        if !traits.private {
            self.load.publish(&self.repository, recipe);
        }
        let own_seed = recipe.own_seed.wrapping_add(2);
        let heir = match self.random.random_range(0..3) {
            0 => recipe,
            1 => Recipe { own_seed, ..recipe },
            _ => Recipe { own_seed, segments: 1, own_position: 1, ..recipe },
        };
        let (heir, protocol, dawdle) = (self.make(heir, false), self.protocol(), self.dawdle(0.4));
        let (gateway, pause) = (self.wire().server, self.dawdle(0.9));
        let mut purger = self.colleague(gateway);
        let inherit = async {
            tokio::time::sleep(pause).await;
            if self.upload(&heir, protocol, dawdle).await {
                self.place(MAIN, heir).await;
            }
        };
        // A purge's answer comes a second after its effect, too late for the race. Only the same
        // file waits for it, or the purge would excuse the loss of that file.
        if heir.id == doomed.id {
            let is_purged = purger.purge(doomed).await;
            inherit.await;
            is_purged
        } else {
            tokio::join!(purger.purge(doomed), inherit).0
        }
    }

    /// Uploads or copies a file that another repository has, and may be purging.
    async fn fork(&mut self, branch: &str) {
        let Some((source, recipe)) = self.load.published(&mut self.random) else { return };
        let (file, protocol, dawdle) =
            (self.make(recipe, false), self.protocol(), self.dawdle(0.3));
        let copied =
            source != self.repository && self.random.random() && self.copy(&source, &file).await;
        if copied || self.upload(&file, protocol, dawdle).await {
            self.place(branch, file).await;
        }
    }

    async fn place(&mut self, branch: &str, file: File) {
        let (_inline, others) = paths(branch).split_last().expect("there are paths");
        let path = *others.choose(&mut self.random).expect("there are paths");
        self.change(branch, Some((path.into(), Some(file)))).await;
    }

    /// Commits a change along with a new inline file, so that no commit is empty or like another.
    async fn change(&mut self, branch: &str, change: Option<(String, Option<File>)>) {
        let recipe = Recipe::unshared(self.random.random(), self.random.random_range(16..4_000));
        let inline_path = *paths(branch).last().expect("there are paths");
        let inline = (inline_path.into(), Some(self.make(recipe, true)));
        let head = self.notes.lock().heads.get(branch).cloned();
        let parent = head.filter(|_| self.random.random_bool(0.3));
        self.commit(branch, parent, change.into_iter().chain([inline]).collect()).await;
    }

    async fn move_ref(&mut self, tag: &'static str, commit: &str) {
        let (kind, name) = if self.random.random() { ("tag", tag) } else { ("branch", SIDE) };
        if self.random.random_bool(0.25) {
            let call = Call::DeleteRef { name: name.into() };
            self.call(call, async |wire| wire.delete_ref(kind, name).await).await;
        } else {
            let target = Id::parse(commit).expect("it was recorded");
            let (call, commit) = (Call::CreateRef { name: name.into(), target }, commit.to_owned());
            self.call(call, async move |wire| wire.create_ref(kind, name, &commit).await).await;
        }
    }

    /// A new file, which overlaps those near it in the pool. Its seed is odd if it is `private`.
    fn recipe(&mut self, pool: u64, private: bool) -> Recipe {
        let (segments, own_bytes) = match self.random.random_range(0..100) {
            0..15 => (0, 16..2_100),
            15..45 => (0, 2_100..40_000),
            45..99 => (self.random.random_range(1..=3), 16..40_000),
            _ => (self.random.random_range(20..=50), 16..400_000),
        };
        let progress = self.notes.lock().uploaded.len() as u64 / 4;
        Recipe {
            pool,
            first_segment: progress + self.random.random_range(0..3),
            segments,
            own_seed: self.random.random::<u64>() << 1 | u64::from(private),
            own_bytes: self.random.random_range(own_bytes),
            own_position: self.random.random_range(0..=segments),
        }
    }

    fn protocol(&mut self) -> Protocol {
        let chunks = !self.direct && self.random.random();
        if chunks { Protocol::Chunks } else { Protocol::WholeFile }
    }

    /// With the given chance, anything from a moment to the length of a few collections.
    fn dawdle(&mut self, chance: f64) -> Duration {
        let longest_ms = 1 << self.random.random_range(5..13);
        let dawdles = !self.direct && self.random.random_bool(chance);
        Duration::from_millis(if dawdles { self.random.random_range(0..longest_ms) } else { 0 })
    }
}
