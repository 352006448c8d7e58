//! The repository that is raced for, and what rivals do to it.

use std::sync::Arc;
use std::time::Duration;

use tessera_accounts::{Accounts, Error as AccountsError};
use tessera_catalog::{CommitId, EarlyPurge, Kind, RefName, RepositoryName};
use tessera_hub::{Error, Operation, Result};
use tessera_hub_takeover::{Goal, Selection, Settings, SwitchOutcome};
use tessera_legacy::Write;
use tokio::time::timeout;

use super::requests::{commit, upload};
use crate::collection::collect;
use crate::content::{Content, by_hash};
use crate::node::Node;
use crate::world::World;

/// How far the repository's migration has come when the request is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Beginning {
    /// It does not exist, and the migration has not started.
    Unborn,
    NotStarted,
    Started,
    Converted,
    Switched,
}

impl Beginning {
    pub(super) const ALL: [Self; 5] =
        [Self::Unborn, Self::NotStarted, Self::Started, Self::Converted, Self::Switched];
}

/// What overtakes a request. A collection with no grace follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rival {
    /// Deletes the repository.
    Deletion,
    /// Deletes it on the legacy hub, as a gateway would that then stalled.
    HalfADeletion,
    /// Deletes it, and makes another of the same name.
    Rebirth,
    /// Starts the migration, and switches it, or makes it if there is none.
    Switch,
    /// Makes the tag again and deletes the branch `side`, in case of a request to the contrary. Then
    /// switches.
    UndoingAndSwitch,
    /// Switches, and then deletes it and makes another.
    SwitchAndRebirth,
    /// Purges a file that it has.
    Purge,
    /// Switches, and then purges that file.
    SwitchAndPurge,
}

pub(super) struct Scene {
    pub(super) world: Arc<World>,
    beginning: Beginning,
    pub(super) name: RepositoryName,
    /// A repository that has the file `new`, and is switched once the migration has started.
    pub(super) other: RepositoryName,
    /// The head of `main`, and of `tag`.
    pub(super) head: CommitId,
    pub(super) tag: RefName,
    /// At the path `kept`.
    pub(super) kept: Content,
    /// At the path `old`. It did not pass through a gateway.
    pub(super) old: Content,
    /// It was at the path `purged`.
    pub(super) purged: Content,
    pub(super) new: Content,
}

impl Scene {
    pub(super) async fn set(world: Arc<World>, beginning: Beginning) -> Self {
        world.put_in_front_of_legacy_hub(Settings::default());
        let name = |name| RepositoryName::new(Kind::Model, "ada", name).expect("it is valid");
        let [kept, old, purged, new] = [0, 1, 2, 3].map(Content::of_block);
        let (head, tag) = (CommitId::random(), RefName::Tag("v1".into()));
        let (name, other) = (name("model"), name("other"));
        let mut scene = Self { world, beginning, name, other, head, tag, kept, old, purged, new };
        scene.fill().await.expect("nothing overtakes this");
        scene
    }

    async fn fill(&mut self) -> Result<()> {
        let beginning = self.beginning;
        let node = &Node::start(&self.world, "first");
        let (Node { hub, caller, .. }, name) = (node, &self.name);
        if beginning == Beginning::Unborn {
            return Ok(());
        }
        hub.create_repository(caller, name, Some(false)).await?;
        hub.create_repository(caller, &self.other, Some(false)).await?;
        upload(node, &self.other, &self.new).await?;
        upload(node, name, &self.kept).await?;
        upload(node, name, &self.purged).await?;
        self.world
            .legacy
            .lock()
            .open(name)?
            .objects
            .insert(self.old.sha256, self.old.bytes.clone());
        for (path, file) in [("kept", &self.kept), ("old", &self.old), ("purged", &self.purged)] {
            let put = Operation::Lfs(path.into(), file.sha256, Some(file.size()));
            self.head = commit(node, name, put).await?;
        }
        hub.create_ref(caller, name, &self.tag, "main").await?;
        // A store may hold such a tombstone, although no request can make one before the switch.
        let id = self.world.record_of(name).expect("it has been made").id;
        let (key, metadata) = (EarlyPurge::key(id, &self.purged.sha256), node.store.metadata());
        metadata.put(&key, &EarlyPurge(None)).await.expect("there are no faults");
        node.store.purge(id, &[self.purged.sha256]).await?;
        if beginning != Beginning::NotStarted {
            migrate(node, &self.other, Goal::Switch).await?;
        }
        match beginning {
            Beginning::Converted => migrate(node, name, Goal::Convert).await,
            Beginning::Switched => migrate(node, name, Goal::Switch).await,
            _ => Ok(()),
        }
    }

    pub(super) fn legacy_hub_has(&self, path: &str) -> bool {
        self.world.legacy.lock().open(&self.name).is_ok_and(|it| it.has(path))
    }

    /// All that a write can change, as a client sees it now.
    pub(super) async fn look(&self) -> String {
        let (Node { hub, caller, .. }, name) = (&Node::start(&self.world, "onlooker"), &self.name);
        let files = [&self.kept, &self.old, &self.purged, &self.new].map(|file| file.sha256);
        let seen = async {
            let info = hub.info(caller, name, "main", true).await?;
            let paths: Vec<_> = info.files.into_iter().map(|(path, _)| path).collect();
            let refs: Vec<_> = hub.refs(caller, name).await?.into_iter().map(|it| it.0).collect();
            let offers = hub.offer_downloads(caller, name, &files.map(by_hash)).await?;
            let offered: Vec<_> = offers.iter().map(Option::is_some).collect();
            Result::Ok(format!("{:?}", (info.summary.private, paths, refs, offered)))
        };
        let seen =
            seen.await.unwrap_or_else(|error: tessera_hub::Error| format!("{:?}", error.kind()));
        let copy = hub.offer_downloads(caller, &self.other, &[by_hash(self.kept.sha256)]).await;
        format!("{seen} {}", copy.is_ok_and(|offers| offers[0].is_some()))
    }
}

impl Rival {
    pub(super) fn deletes(self) -> bool {
        !matches!(self, Self::Switch | Self::UndoingAndSwitch | Self::Purge | Self::SwitchAndPurge)
    }

    /// A step may be refused, if the request has already done the same.
    pub(super) async fn overtake(self, scene: &Scene) {
        let node = &Node::start(&scene.world, "rival");
        let (Node { hub, caller, .. }, name) = (node, &scene.name);
        if self == Self::UndoingAndSwitch {
            hub.create_ref(caller, name, &scene.tag, &scene.head.to_string()).await.ok();
            hub.delete_ref(caller, name, &RefName::Branch("side".into())).await.ok();
        }
        if matches!(
            self,
            Self::Switch | Self::UndoingAndSwitch | Self::SwitchAndRebirth | Self::SwitchAndPurge
        ) {
            migrate(node, name, Goal::Switch).await.ok();
            if scene.beginning == Beginning::Unborn {
                hub.create_repository(caller, name, Some(false)).await.ok();
            }
        }
        match self {
            Self::Deletion => drop(hub.delete_repository(caller, name).await),
            Self::HalfADeletion => drop(scene.world.legacy.lock().write(name, Write::Delete)),
            Self::Rebirth | Self::SwitchAndRebirth => {
                hub.delete_repository(caller, name).await.ok();
                let create = || hub.create_repository(caller, name, Some(false));
                // The operator may be asked whose name it is, and then says so.
                if let Err(Error::Accounts(AccountsError::NameUnsettled(owner))) = create().await {
                    let accounts = Accounts::new(node.store.metadata().clone(), [""; 0]);
                    accounts.share_name(&owner).await.expect("there are no faults");
                    create().await.ok();
                }
            }
            Self::Purge | Self::SwitchAndPurge => {
                drop(hub.purge(caller, name, &[scene.kept.sha256]).await)
            }
            Self::Switch | Self::UndoingAndSwitch => {}
        }
        collect(node, Duration::ZERO, Duration::MAX).await;
    }
}

async fn migrate(node: &Node, name: &RepositoryName, goal: Goal) -> Result<()> {
    let migration = node.migration();
    migration
        .start(&Selection { repositories: [name.clone()].into(), ..Selection::default() }, goal)
        .await?;
    while matches!(migration.advance(name).await?, SwitchOutcome::Copying) {
        timeout(Duration::from_millis(300), migration.work()).await.ok();
    }
    Ok(())
}
