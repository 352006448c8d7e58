//! What users do to a few files through the hub, while engines misbehave and repairs run.
//!
//! Clients share gateways. They upload by either protocol, commit, purge, upload again, copy,
//! duplicate, and read in every way, and each answer goes into its file's register. Workers collect,
//! compact and check. Then the faults stop, and every file must read as its register says.
//!
//! Three stories differ only in what else happens: see [`Trouble`].

pub(crate) mod healing;
mod history;
pub(crate) mod mistakes;
mod reads;
pub(crate) mod restore_race;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use parking_lot::Mutex;
use tessera_catalog::{Kind, RepositoryName};
use tessera_collector::Depth;
use tessera_hub_takeover::{Goal, Selection, Settings};
use tessera_legacy::{Change, NewCommit, Write};
use tessera_runtime::Throttle;
use tokio::time::{sleep, timeout};

use self::history::{File, History, Place};
use crate::Promise;
use crate::collection::{NEVER, SETTLING, collect};
use crate::content::Content;
use crate::dice::{below, chance, one_of};
use crate::node::Node;
use crate::promises::register::{Ending, Step};
use crate::world::World;
use crate::wrong_answers::Falsehood;

/// What a story adds to calls that stall, fail and lose their replies, also for a long time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// Nothing.
    Outages,
    /// Both engines answer falsely, and stored chunks rot, so that healing runs.
    Damage,
    /// The repositories begin on a legacy hub, and workers switch them.
    Switch,
}

/// What one schedule is about.
struct Plot {
    trouble: Trouble,
    history: History,
    /// Each is replaced when it is next needed after a crash.
    gateways: Mutex<Vec<Node>>,
}

pub(crate) async fn tell(world: &Arc<World>, trouble: Trouble) {
    world.climate.add_outages();
    world.inspect_reused_chunks(chance(0.5));
    match trouble {
        Trouble::Outages => {}
        Trouble::Damage => {
            world.falsehoods.allow_some_of(Falsehood::OF_BUCKETS);
            world.falsehoods.allow_some_of(Falsehood::OF_METADATA);
        }
        Trouble::Switch => world.put_in_front_of_legacy_hub(Settings::default()),
    }
    let gateway = |number| Node::start(world, &format!("gateway-{number}"));
    let gateways = Mutex::new((0..1 + below(3)).map(gateway).collect());
    let plot = &Plot { trouble, history: History::draw(), gateways };
    plot.prologue(&Node::start(world, "first")).await;
    let clients = (0..2 + below(3)).map(|_| plot.client(world));
    let workers = (0..1 + below(2)).map(|number| plot.worker(world, number));
    world.storm(join3(join_all(clients), join_all(workers), plot.rot(world))).await;
    plot.epilogue(world).await;
}

impl Plot {
    /// Makes the repositories and gives them files, without faults.
    async fn prologue(&self, node: &Node) {
        for number in 0..one_of(&[1, 1, 2]) {
            let name = model(&format!("model-{number}"));
            let made = node.hub.create_repository(&node.caller, &name, Some(false)).await;
            made.expect("faults have not begun");
            self.history.add_repository(&name);
            for file in self.history.files.iter().filter(|_| chance(0.8)) {
                let place = Place { name: &name, file };
                match self.trouble {
                    Trouble::Switch if chance(0.7) => self.seed(node.world(), place),
                    _ => self.history.push(node, place).await,
                }
            }
        }
        if self.trouble == Trouble::Switch {
            let started = node.migration().start(&Selection::default(), Goal::Switch).await;
            started.expect("faults have not begun");
        }
    }

    /// Commits a file on the legacy hub, as a client did before there were gateways.
    fn seed(&self, world: &World, place @ Place { name, file }: Place<'_>) {
        let (mut estate, File { path, content, is_inline }) = (world.legacy.lock(), file);
        let change = if *is_inline {
            Change::Inline { path: path.clone(), content: content.bytes.clone() }
        } else {
            let objects = &mut estate.open(name).expect("it was just made").objects;
            objects.insert(content.sha256, content.bytes.clone());
            Change::Large { path: path.clone(), sha256: content.sha256, size: None }
        };
        let (branch, title, message) = ("main".into(), path.clone(), String::new());
        let new = NewCommit { branch, title, message, parent: None, changes: vec![change] };
        let commit = estate.write(name, Write::Commit(new)).expect("it has the file");
        let sent = self.history.send(place, Step::Set);
        self.history.end(world, place, sent, Ending::Applied);
        self.history.committed(place, commit.expect("a commit has an id"));
    }

    async fn client(&self, world: &Arc<World>) {
        let (history, mut file) = (&self.history, self.history.any_file());
        for _ in 0..3 + below(6) {
            let mut node = self.any_gateway(world);
            // People tend to go on with the file that they last touched.
            file = if chance(0.6) { file } else { history.any_file() };
            let request = async |node: &Node| {
                let place = Place { name: &history.any_repository(), file };
                match below(100) {
                    0..20 => history.push(node, place).await,
                    20..35 => history.push_if_absent(node, place).await,
                    35..55 => history.purge(node, place).await,
                    55..60 => history.copy(node, place).await,
                    60..65 => history.duplicate(node, place.name).await,
                    _ => drop(history.read(node, place).await),
                }
            };
            node.attempt(request).await;
        }
    }

    fn any_gateway(&self, world: &Arc<World>) -> Node {
        let mut gateways = self.gateways.lock();
        let chosen = below(gateways.len());
        let gateway = &mut gateways[chosen];
        if gateway.link.life.is_cancelled() {
            *gateway = Node::start(world, &gateway.link.name);
        }
        gateway.clone()
    }

    async fn worker(&self, world: &Arc<World>, number: usize) {
        let mut node = Node::start(world, &format!("worker-{number}"));
        for _ in 0..2 + below(4) {
            let work = async |node: &Node| match below(10) {
                0..7 if self.trouble == Trouble::Switch => {
                    let name = self.history.any_repository();
                    let outcome = node.migration().advance(&name).await;
                    node.note(format_args!("work on {name}: {outcome:?}"));
                }
                0..3 => drop(node.collector().check(Depth::Data, &Throttle::default()).await),
                _ => collect(node, Duration::ZERO, NEVER).await,
            };
            node.attempt(work).await;
        }
    }

    async fn rot(&self, world: &World) {
        if self.trouble == Trouble::Damage && chance(0.7) {
            sleep(world.climate.rest()).await;
            world.rot.strike(world);
        }
    }

    async fn epilogue(&self, world: &Arc<World>) {
        sleep(SETTLING).await;
        let node = &Node::start(world, "last");
        if self.trouble == Trouble::Switch {
            self.history.read_everything(node).await;
            if timeout(Duration::from_secs(120), self.switch_everything(node)).await.is_err() {
                return world.violate(Promise::Progress, "the migration does not finish");
            }
        }
        collect(node, Duration::ZERO, Duration::ZERO).await;
        let present = self.history.read_everything(node).await;
        self.history.check_commits_of_duplicates(node).await;

        // The runbook: check, and upload the damaged files again. After that, rot excuses nothing.
        if world.rot.has_begun() {
            node.collector().check(Depth::Data, &Throttle::default()).await.ok();
            // An upload that names damaged chunks is refused, and told to run again.
            for (name, file) in present.iter().chain(&present) {
                self.history.push(node, Place { name, file }).await;
            }
            world.rot.forget();
            self.history.read_everything(&Node::start(world, "cold")).await;
        }
    }

    async fn switch_everything(&self, node: &Node) {
        let all_switched = async {
            for name in self.history.repositories() {
                let lookup =
                    async || node.catalog.lookup(&name).await.expect("faults have stopped");
                while !lookup().await.is_some_and(|record| record.authority.is_switched()) {
                    sleep(Duration::from_millis(100)).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = all_switched => {}
            () = node.migration().work() => {}
        }
    }
}

fn model(name: &str) -> RepositoryName {
    RepositoryName::new(Kind::Model, "ada", name).expect("it is a valid name")
}

/// A few files that overlap, and some small ones that lie in their roots.
fn draw_files() -> Vec<File> {
    let large = match below(3) {
        0 => vec![Content::of_blocks(3)],
        _ => Content::nested(),
    };
    let small = [false, true].into_iter().filter(|_| chance(0.4));
    let small = small.map(|is_inline| (Content::small(is_inline.into()), is_inline));
    let all = large.into_iter().map(|content| (content, false)).chain(small).enumerate();
    all.map(|(number, (content, is_inline))| File {
        path: format!("file-{number}"),
        content,
        is_inline,
    })
    .collect()
}
