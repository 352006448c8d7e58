//! The takeover of legacy S3 buckets, while their applications go on working.
//!
//! Each repository of a bucket goes **legacy -> sealed -> frozen -> switched**, and never back
//! ([`tessera_keyspace::Custody`]). From the freeze on, Tessera has authority and only reads the bucket.
//!
//! | Folder | Holds |
//! |---|---|
//! | `legacy/` | The legacy server, as a trait and its HTTP client. |
//! | `forward/` | What gateways do for a repository that has not switched: writes, reads and listings. |
//! | `hidden/` | Remembering the keys that no listing shows. |
//! | `import/` | Fetching keys, and giving them records. |
//! | `switch/` | One repository's way from legacy to switched, and what may block it. |
//! | `work/` | Jobs, and the workers that take them. |
//! | `report/` | `plan`, `status` and `verify`. |
//!
//! `attachment.rs` begins and ends it all, `orders.rs` has the operator's commands, `marks.rs` remembers
//! the old objects' ETags, and `mend.rs` fetches damaged files again.

mod attachment;
mod error;
mod forward;
mod hidden;
mod import;
pub mod legacy;
mod marks;
mod mend;
mod orders;
mod report;
mod switch;
mod work;

use std::sync::Arc;
use std::time::Duration;

use tessera_buckets::{Buckets, Layout, Upstream};
use tessera_catalog::Catalog;
use tessera_jobs::Signal;
use tessera_metadata::Metadata;
use tessera_migration::{Orders, Rates, Waivers};
use tessera_store::Store;
use tokio::sync::Notify;

pub use attachment::{LegacyBucketSpec, detach_released, mend_after_restore};
pub use error::{Error, Result};
pub use switch::obstacle::{Obstacle, Reason};
pub use tessera_migration::Waivable;

use crate::forward::{Blocks, Gateway, Notes};
use crate::hidden::HiddenKeys;
use crate::import::Importer;
use crate::legacy::{Legacy, LegacyS3};
use crate::mend::Mender;
use crate::report::{Planner, Reporter, Unseen, Verifier};
use crate::switch::{Inspector, Switcher};
use crate::work::{Jobs, Worker};

/// The name of its [`Orders`].
pub const ORDERS: &str = "s3";

/// What a node is told about its legacy buckets.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The server's URL.
    pub address: String,
    /// The user who is to own them.
    pub owner: String,
    /// Which they are.
    pub buckets: Vec<LegacyBucketSpec>,
    /// How many keys a worker fetches at once, and how many repositories it works on.
    pub jobs: usize,
    /// How long after a worker was last heard from its jobs go to others.
    pub lease: Duration,
    /// How long a seal waits for the writes that are under way.
    pub seal_patience: Duration,
}

/// One node's part in the takeover, before it has found its buckets in the store.
pub struct Unattached {
    settings: Settings,
    store: Store,
    catalog: Catalog,
    gateway: Gateway,
    orders: Arc<Orders>,
    news: Arc<Notify>,
    waivers: Arc<Waivers>,
}

/// One node's part in the takeover. Clones share it.
#[derive(Clone)]
pub struct BucketTakeover {
    layouts: Arc<[Layout]>,
    metadata: Metadata,
    legacy: Legacy,
    orders: Arc<Orders>,
    waivers: Arc<Waivers>,
    planner: Arc<Planner>,
    reporter: Arc<Reporter>,
    verifier: Arc<Verifier>,
    worker: Arc<Worker>,
    rates: Arc<Rates>,
}

#[tessera_runtime::boxed]
impl Unattached {
    /// Makes no request.
    pub fn new(
        store: Store,
        catalog: Catalog,
        server: Arc<dyn LegacyS3>,
        settings: Settings,
    ) -> Self {
        let (metadata, news) = (store.metadata().clone(), Arc::<Notify>::default());
        let orders = Arc::new(Orders::named(ORDERS, metadata.clone(), news.clone()));
        let waivers = Arc::new(Waivers::new(metadata.clone()));
        let (legacy, rates) = (Legacy::new(server), Rates::new(orders.clone()));
        let notes = Notes { metadata: metadata.clone(), patience: settings.seal_patience };
        let importer =
            Importer::new(metadata, (legacy.clone(), rates), waivers.clone(), settings.jobs);
        let buckets: Arc<[_]> = settings.buckets.iter().map(|it| it.name.clone()).collect();
        let mender = Arc::new(Mender::new(buckets.clone(), legacy.clone()));
        let blocks = Arc::new(Blocks::new(store.metadata().clone(), legacy.clone()));
        let hidden = Arc::new(HiddenKeys::new(store.clone(), legacy.clone()));
        let importer = Arc::new(importer);
        let gateway = Gateway {
            buckets,
            blocks,
            hidden,
            mender,
            legacy,
            notes,
            importer,
            met_prefixes: quick_cache::sync::Cache::new(10_000).into(),
            waivers: waivers.clone(),
        };
        Self { settings, store, catalog, gateway, orders, news, waivers }
    }

    /// What this node's [`Buckets`] must be made with.
    pub fn upstream(&self) -> Arc<dyn Upstream> {
        Arc::new(self.gateway.clone())
    }

    /// Gives the store each bucket that it lacks, and checks the others against the settings.
    pub async fn attach(&self, buckets: &Buckets) -> Result<BucketTakeover> {
        let Self { settings, store, orders, waivers, .. } = self;
        let Gateway { legacy, notes, importer, .. } = self.gateway.clone();
        let mut layouts = Vec::new();
        for wanted in &settings.buckets {
            let attaching =
                attachment::attach(store.metadata(), (buckets, &legacy), settings, wanted);
            layouts.push(attaching.await?);
        }
        let layouts: Arc<[Layout]> = layouts.into();
        let jobs = Jobs { metadata: store.metadata().clone(), lease: settings.lease };
        let inspector = Arc::new(Inspector::new(legacy.clone(), notes.clone(), waivers.clone()));
        let unseen = Arc::new(Unseen {
            metadata: store.metadata().clone(),
            legacy: legacy.clone(),
            hidden: self.gateway.hidden.clone(),
            waivers: waivers.clone(),
        });
        let verifier = Arc::new(Verifier {
            unseen: unseen.clone(),
            inspector: inspector.clone(),
            layouts: layouts.clone(),
            store: store.clone(),
            catalog: self.catalog.clone(),
            mender: self.gateway.mender.clone(),
            legacy: legacy.clone(),
            notes: notes.clone(),
            orders: orders.clone(),
            waivers: waivers.clone(),
            jobs: jobs.clone(),
        });
        let switcher = Switcher {
            orders: orders.clone(),
            notes,
            importer,
            inspector: inspector.clone(),
            waivers: waivers.clone(),
        };
        let worker = Worker {
            layouts: layouts.clone(),
            at_once: settings.jobs,
            orders: orders.clone(),
            news: self.news.clone(),
            jobs: jobs.clone(),
            switcher,
            verifier: verifier.clone(),
        };
        let planner =
            Planner { layouts: layouts.clone(), legacy: legacy.clone(), inspector, unseen };
        Ok(BucketTakeover {
            reporter: Arc::new(Reporter::new(
                layouts.clone(),
                orders.clone(),
                waivers.clone(),
                jobs,
            )),
            layouts,
            metadata: store.metadata().clone(),
            legacy,
            orders: orders.clone(),
            waivers: waivers.clone(),
            planner: Arc::new(planner),
            verifier,
            worker: Arc::new(worker),
            rates: self.gateway.importer.rates.clone(),
        })
    }
}

#[tessera_runtime::boxed]
impl BucketTakeover {
    /// What holds this node to the operator's limits.
    pub fn rates(&self) -> &Rates {
        &self.rates
    }

    /// Takes jobs until it is dropped. It survives that at any point.
    pub async fn work_on(&self, signal: Signal) {
        let Verifier { store, legacy, layouts, .. } = &*self.verifier;
        let withdrawal = attachment::withdraw_outdated_verdicts(store.metadata(), legacy, layouts);
        tokio::join!(biased; self.worker.clone().work_on(signal), withdrawal);
    }
}
