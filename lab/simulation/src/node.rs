//! A node: the product's own crates, wired to a link. It comes back empty after a crash.

use std::fmt::Arguments;
use std::sync::Arc;
use std::time::Duration;

use tessera_accounts::{Accounts, Caller, Signer};
use tessera_catalog::Catalog;
use tessera_collector::{Collector, Settings};
use tessera_hub::Hub;
use tessera_hub_takeover::{Migration, StoredRecords, take_over};
use tessera_metadata::Metadata;
use tessera_objects::{Objects, Owner};
use tessera_store::{Store, StoredLayout};

use crate::content::BLOCK_BYTES;
use crate::dice::{chance, one_of};
use crate::fault_profile::{FaultInjector, racing_stall};
use crate::link::Link;
use crate::overtaking::Halt;
use crate::site::Site;
use crate::world::{World, at_once};

pub(crate) const TOKEN: &str = "operator";

/// Why a node or one of the operator's commands did not get through.
pub(crate) type Failure = Box<dyn std::error::Error>;

#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) link: Link,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) hub: Hub,
    migration: Option<Migration>,
    /// Someone who may do anything.
    pub(crate) caller: Caller,
}

impl Node {
    pub(crate) fn start(world: &Arc<World>, name: &str) -> Self {
        Self::start_with(world, name, Arc::default())
    }

    pub(crate) fn start_with(world: &Arc<World>, name: &str, halt: Arc<Halt>) -> Self {
        let link = Link::new(world, name, Site::original(world), halt);
        let metadata = Metadata::new(Arc::new(link.clone()), world.truth.partitions().len() as u16);
        let cells = world.cells().into_iter().map(|bucket| Arc::new(link.to_bucket(bucket)) as _);
        let disks = world.disks.get().map(|disks| vec![disks.cell(&link, &metadata)]);
        let objects = Objects::new(Owner::default(), disks.unwrap_or_else(|| cells.collect()));
        // It hears of no later change, unless it runs into one.
        at_once(StoredLayout::follow(&world.truth, &objects));
        Self::assemble(link, metadata, objects)
    }

    /// Starts a node as `tessera serve` does, which first proves that the store owns the bucket.
    pub(crate) async fn join(world: &Arc<World>, name: &str, site: &Site) -> Result<Self, Failure> {
        Self::join_through(Link::new(world, name, site.clone(), Arc::default())).await
    }

    async fn join_through(link: Link) -> Result<Self, Failure> {
        let partitions = link.world.truth.partitions().len() as u16;
        let (metadata, identity) = Metadata::open(Arc::new(link.clone()), partitions).await?;
        let owner = Owner { store: identity.store, epoch: identity.epoch };
        let objects = Objects::new(owner, vec![Arc::new(link.clone())]);
        let objects =
            tessera_ownership::join(&metadata, objects, Some(link.site.location())).await?;
        Ok(Self::assemble(link, metadata, objects))
    }

    /// Rests, and starts a node in weather of its own. If it agrees to serve, it runs one operation.
    pub(crate) async fn visit(
        world: &Arc<World>,
        name: &str,
        site: &Site,
        operation: impl AsyncFnOnce(&Self),
    ) {
        tokio::time::sleep(world.climate.rest()).await;
        let link = Link::new(world, name, site.clone(), Arc::default());
        *link.weather.lock() = FaultInjector::draw();
        let visit = async {
            match Self::join_through(link.clone()).await {
                Ok(node) => operation(&node).await,
                Err(error) => world.trace.note(name, format_args!("does not start: {error}")),
            }
        };
        link.life.run_until_cancelled(visit).await;
    }

    fn assemble(link: Link, metadata: Metadata, objects: Objects) -> Self {
        let world = link.world.clone();
        let mut settings = tessera_store::Settings {
            inspect_reused: world.inspects_reused_chunks(),
            ..tessera_store::Settings::default()
        };
        if world.call_log.is_none() {
            // A cache that had to choose what to evict would choose by a hash that no seed controls.
            settings.cache_bytes = if chance(0.7) { 0 } else { 64 << 20 };
            settings.pack_bytes = (one_of(&[1, 2, 4, 4]) * BLOCK_BYTES) as u64;
        }
        let store = Store::new(metadata, objects, settings);
        let accounts = Accounts::new(store.metadata().clone(), [TOKEN])
            .with_legacy_operator(world.call_log.as_ref().map(|_| "hf_operator"));
        let caller = at_once(accounts.authenticate(TOKEN)).expect("it is the operator's");
        let signer = at_once(Signer::open(&world.truth));
        let hub = Hub::new(
            store.clone(),
            accounts,
            signer,
            tessera_hub::Settings { url_lifetime: Duration::MAX, ..Default::default() },
        );
        let (hub, migration) = match world.migration.get() {
            Some(settings) => {
                let (hub, migration) = take_over(hub, Arc::new(link.clone()), settings.clone());
                (hub, Some(migration))
            }
            None => (StoredRecords::add_to(hub), None),
        };
        Self { link, store, catalog: hub.catalog().clone(), hub, migration, caller }
    }

    pub(crate) fn migration(&self) -> &Migration {
        self.migration.as_ref().expect("the story has a legacy hub")
    }

    pub(crate) fn world(&self) -> &Arc<World> {
        &self.link.world
    }

    /// A collector with limits so low that spills and helpers come into play.
    pub(crate) fn collector(&self) -> Collector {
        let usual = Settings::default();
        let settings = Settings {
            marked_packs: if chance(0.15) { 2 } else { usual.marked_packs },
            mark_alone_for: if chance(0.15) { Duration::ZERO } else { usual.mark_alone_for },
            ..usual
        };
        let collector = Collector::new(self.store.clone(), self.catalog.clone(), settings);
        collector.set_workers(2);
        collector
    }

    pub(crate) fn note(&self, what: Arguments<'_>) {
        self.world().trace.note(&self.link.name, what);
    }

    /// Rests, and then runs one operation in weather of its own. `None` if the node crashed in it.
    pub(crate) async fn attempt<T>(
        &mut self,
        operation: impl AsyncFnOnce(&Self) -> T,
    ) -> Option<T> {
        tokio::time::sleep(self.world().climate.rest()).await;
        if self.link.life.is_cancelled() {
            *self = Self::start(self.world(), &self.link.name);
        }
        *self.link.weather.lock() = FaultInjector::draw();
        self.link.life.run_until_cancelled(operation(self)).await
    }

    /// Runs one operation on a node of its own, with stalls at every turn.
    pub(crate) async fn race(world: &Arc<World>, name: &str, operation: impl AsyncFnOnce(&Self)) {
        if chance(0.7) {
            tokio::time::sleep(racing_stall()).await;
        }
        let node = Self::start(world, name);
        *node.link.weather.lock() = FaultInjector::of_a_race();
        node.link.life.run_until_cancelled(operation(&node)).await;
    }
}
