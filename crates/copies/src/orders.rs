//! Changes to the layout. Each is one transaction, which also wakes every node.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_jobs::Signal;
use tessera_metadata::{FormatLevel, Partition, Transaction, Version};
use tessera_objects::{Cell, CellPlan, CellState, Layout, S3Settings};
use tessera_ownership::NewCell;
use tessera_runtime::{ErrorKind, Reserve, fault, patiently};
use tessera_store::StoredLayout;
use tokio::time::{sleep, timeout};

use crate::{Copies, Error, Result};

/// Every running node has heard of a change after this long.
pub(crate) const NOTICE: Duration = Duration::from_secs(5);

/// Disk servers that have just been started have joined the store within this time.
const JOINING: Duration = Duration::from_secs(10);

/// What an operator can ask for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "order", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are those of the layout")]
pub enum Order {
    /// Claim an empty bucket as the next cell.
    Add { settings: Box<S3Settings>, weight: u16 },
    /// Change a cell's share of new objects.
    Weight { cell: Cell, weight: u16 },
    /// Move a cell's packs to the others.
    Drain { cell: Cell },
    /// Stop draining a cell, and let it take writes again.
    Activate { cell: Cell },
    /// Drain a cell, and then never ask it again.
    Retire { cell: Cell, give_up: bool },
    /// Change how many copies each pack has.
    Copies { count: usize, lost_after_seconds: Option<u64> },
    /// Change how fast each worker copies old packs.
    Rate { bytes_per_second: u64 },
}

#[tessera_runtime::boxed]
impl Copies {
    /// Changes the layout. Any copying that this calls for goes on afterwards.
    pub async fn obey(&self, order: Order) -> Result<()> {
        match order {
            Order::Add { settings, weight } => self.add(*settings, weight).await,
            Order::Weight { cell, weight } => {
                self.change_cell(cell, |plan| plan.weight = weight).await
            }
            Order::Drain { cell } => {
                self.change_cell(cell, |it| it.state = CellState::Draining).await
            }
            Order::Activate { cell } => {
                self.change_cell(cell, |it| it.state = CellState::Active).await
            }
            Order::Retire { cell, give_up } => {
                let is_lost = give_up && !self.answers(cell).await;
                let was_long_silent = is_lost && self.has_been_long_silent(cell).await?;
                self.require_no_way_back(was_long_silent).await?;
                let retire = |plan: &mut CellPlan| {
                    if plan.state != CellState::Retired {
                        (plan.state, plan.was_long_silent) = (CellState::Retiring, was_long_silent);
                        (plan.gives_up, plan.is_lost) =
                            (give_up, if give_up { is_lost } else { plan.is_lost });
                    }
                };
                self.change_cell(cell, retire).await
            }
            Order::Copies { count: count @ (1 | 2), lost_after_seconds } => {
                self.change_checked(|layout| {
                    layout.copies = count;
                    layout.lost_after_seconds =
                        lost_after_seconds.unwrap_or(layout.lost_after_seconds);
                    Ok(())
                })
                .await
            }
            Order::Copies { .. } => Err(Error::WrongCount),
            Order::Rate { bytes_per_second } => {
                self.change(|layout| {
                    layout.bytes_per_second = bytes_per_second;
                    Ok(())
                })
                .await
            }
        }
    }

    /// A retirement moves only the packs that this store knows, and binds the store that it replaced too.
    pub(crate) async fn require_no_way_back(&self, is_lost: bool) -> Result<()> {
        if !is_lost && self.metadata().hold().await?.is_some() {
            Err(Error::OnHold)
        } else {
            Ok(())
        }
    }

    /// The cell takes no writes until every node can read it. Repeating this completes it.
    async fn add(&self, settings: S3Settings, weight: u16) -> Result<()> {
        if settings.retired {
            return Err(Error::AddedAsRetired);
        }
        if settings.disks {
            self.metadata().require_format(FormatLevel::FIVE).await?;
        }
        StoredLayout::follow(self.metadata(), self.objects()).await?;
        let layout = self.objects().layout();
        let is_same = |(it, _): &(S3Settings, _)| {
            it.bucket == settings.bucket && it.endpoint == settings.endpoint
        };
        let known =
            self.objects().cells().find(|&it| layout.of(it).added.as_ref().is_some_and(is_same));
        let is_repeated = |plan: &CellPlan| {
            let has_this_section = plan.added.as_ref().is_some_and(|(it, _)| *it == settings);
            has_this_section && plan.keeps_packs() && [0, weight].contains(&plan.weight)
        };
        let cell = match known.map(|cell| (cell, layout.of(cell))) {
            None => self.add_closed(settings.clone()).await?,
            Some((cell, plan)) if is_repeated(plan) => cell,
            Some((cell, _)) => return Err(Error::AlreadyAdded { cell: cell.0 }),
        };
        NewCell::mark_as_used(self.objects(), cell).await?;
        let _a_round_copies_the_rest =
            tokio::join!(sleep(NOTICE), timeout(NOTICE, self.copy_logs(&[], 1)));
        fault::gate("cell-before-weight").await;
        self.change_cell(cell, |plan| plan.weight = weight).await
    }

    async fn add_closed(&self, settings: S3Settings) -> Result<Cell> {
        let bucket = self.objects().open_bucket(&settings)?;
        if let Some(places) = self.disks.as_ref().filter(|_| settings.disks) {
            let may_pass = |error: &tessera_ownership::Error| error.kind() == ErrorKind::Retry;
            patiently(JOINING, may_pass, || places.open()).await?;
        }
        let new = NewCell::claim(self.metadata(), self.objects(), bucket).await?;
        loop {
            let (listing, id) = new.listing(self.metadata()).await?;
            let plan =
                CellPlan { weight: 0, added: Some((settings.clone(), id)), ..CellPlan::default() };
            let (mut layout, version) = StoredLayout::read(self.metadata()).await?;
            layout.cells.entry(new.cell()).or_insert(plan);
            if self.store_layout(layout, version, listing).await? {
                return Ok(new.cell());
            }
        }
    }

    async fn change_cell(&self, cell: Cell, change: impl Fn(&mut CellPlan)) -> Result<()> {
        self.change_checked(|layout| {
            self.objects()
                .has_cell(cell)
                .then_some(())
                .ok_or(Error::NoSuchCell { cell: cell.0 })?;
            let plan = layout.of_mut(cell);
            let is_final =
                |it: &CellPlan| matches!(it.state, CellState::Retiring | CellState::Retired);
            let was_final = is_final(plan);
            change(plan);
            if was_final && !is_final(plan) { Err(Error::Retired { cell: cell.0 }) } else { Ok(()) }
        })
        .await
    }

    /// Refuses a change that leaves the store shorter of cells than it was.
    async fn change_checked(&self, change: impl Fn(&mut Layout) -> Result<()>) -> Result<()> {
        self.change(|layout| {
            let shortage = |layout: &Layout| {
                let left =
                    self.objects().cells().filter(|it| layout.of(*it).takes_writes()).count();
                (layout.copies.saturating_sub(left), left)
            };
            let (earlier, _) = shortage(layout);
            change(layout)?;
            match shortage(layout) {
                (now, left) if now > earlier => {
                    Err(Error::TooFewCells { left, copies: layout.copies })
                }
                _ => Ok(()),
            }
        })
        .await
    }

    /// Writes nothing if `change` changes nothing.
    pub(crate) async fn change(&self, change: impl Fn(&mut Layout) -> Result<()>) -> Result<()> {
        loop {
            let (earlier, version) = StoredLayout::read(self.metadata()).await?;
            self.objects().adopt(earlier.clone())?;
            let mut layout = earlier.clone();
            change(&mut layout)?;
            if layout == earlier {
                return Ok(());
            }
            layout.walk += u64::from(needs_walk(&earlier, &layout));
            if self.store_layout(layout, version, Transaction::new(Partition(0))).await? {
                return Ok(());
            }
        }
    }

    /// Replaces the layout that was `seen`, as part of `transaction`. Returns `false` after a conflict.
    async fn store_layout(
        &self,
        layout: Layout,
        seen: Option<Version>,
        mut transaction: Transaction,
    ) -> Result<bool> {
        transaction.require(&StoredLayout::key(), seen);
        transaction.put(&StoredLayout::key(), &StoredLayout::after(layout));
        let is_stored =
            Reserve::open_to(Signal::commit(self.metadata(), transaction)).await?.is_committed();
        if is_stored {
            StoredLayout::follow(self.metadata(), self.objects()).await?;
        }
        Ok(is_stored)
    }
}

/// Whether a change alters what a walk must do. That a cell has been retired is a walk's result.
fn needs_walk(earlier: &Layout, layout: &Layout) -> bool {
    let order = |plan: &CellPlan| (plan.state, plan.is_lost, plan.gives_up, plan.was_long_silent);
    let is_changed = |(cell, plan): (&Cell, &CellPlan)| {
        plan.state != CellState::Retired && order(plan) != order(earlier.of(*cell))
    };
    layout.copies != earlier.copies || layout.cells.iter().any(is_changed)
}
