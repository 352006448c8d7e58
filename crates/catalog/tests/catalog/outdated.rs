//! What a prune by days keeps, whatever dates the commits bear.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use tessera_catalog::{
    Arrival, Commit, CommitId, Edit, File, GitRefMove, Head, PushedCommit, RefName, Retention,
    Sought,
};
use tessera_chunking::Sha256;
use tessera_runtime::Timestamp;

use crate::{World, proposal, put};

const MONTH: Duration = Duration::from_hours(30 * 24);
const WEEK: Retention = Retention { keep_last: None, keep_days: NonZeroU32::new(7) };
const LAST: Retention = Retention { keep_last: NonZeroU32::new(1), keep_days: None };

impl World {
    /// Stores a commit as a push does. Its one file is `version` bytes long.
    pub(crate) async fn push(&self, parent: Option<Head>, version: u64, date: Timestamp) -> Head {
        let (repository, id, mut edit) = (self.repository.id, CommitId::random(), Edit::default());
        edit.put("model.bin".into(), File::lfs(Sha256::of(&version.to_be_bytes()), version));
        let (base, height) = (parent.map(|it| it.commit), parent.map_or(0, |it| it.height + 1));
        let (tree, title, message, authors, merge, arrival) = Default::default();
        let commit =
            Commit { parent: base, height, tree, title, message, authors, date, merge, arrival };
        let commits = [PushedCommit { id, commit, base, edit }];
        let trees = self.catalog.store_pushed_trees(repository, &commits).await.unwrap();
        let pointers = BTreeMap::new();
        self.catalog.store_pushed_commits(repository, &pointers, (&commits, &trees)).await.unwrap();
        self.catalog.commit_by_id(repository, id).await.unwrap().unwrap().head(id)
    }

    async fn rewrite(&self, head: Head, arrival: Arrival) {
        let (metadata, key) = (self.store.metadata(), Commit::key(self.repository.id, head.commit));
        let commit = metadata.get(&key).await.unwrap().unwrap().value;
        metadata.put(&key, &Commit { arrival, ..commit }).await.unwrap();
    }

    /// Two versions that arrived like this, of which the branch `side` has had the second ever since.
    async fn two_versions(&self, date: Timestamp, arrival: Arrival) -> Head {
        let first = self.push(None, 1, date).await;
        let second = self.push(Some(first), 2, date).await;
        self.rewrite(first, arrival).await;
        self.rewrite(second, arrival).await;
        self.catalog.create_ref(&self.repository, &side(), second).await.unwrap();
        second
    }

    async fn fast_forward(&self, to: Head) {
        let (_, without_objects) = self.catalog.git_refs(self.repository.id).await.unwrap();
        let from = without_objects.into_iter().find(|it| it.name == side());
        let (name, to, files) = (side(), Some(to), Vec::new());
        let moves = [GitRefMove { name, from, to, is_forced: false, tag: None, files }];
        self.catalog.move_git_refs(&self.repository, &moves).await.unwrap();
    }

    async fn prunable(&self, rule: Retention) -> Vec<u64> {
        let sought = Sought { history: Some(rule), uploaded_before: None };
        let found = self.catalog.find_outdated(self.repository.id, sought, false).await.unwrap();
        let mut versions = Vec::from_iter(found.files.values().map(|file| file.size));
        versions.sort_unstable();
        versions
    }
}

fn side() -> RefName {
    RefName::Branch("side".into())
}

#[tokio::test]
async fn the_head_that_a_push_leaves_is_kept_although_all_that_follow_it_came_long_ago() {
    let (world, long_ago) = (World::new().await, Timestamp::now() - MONTH);
    let left = world.two_versions(long_ago, Arrival::Pushed(long_ago)).await;
    let third = world.push(Some(left), 3, long_ago).await;
    let fourth = world.push(Some(third), 4, Timestamp::now()).await;
    world.rewrite(third, Arrival::Pushed(long_ago)).await;
    world.rewrite(fourth, Arrival::Pushed(long_ago)).await;
    world.fast_forward(fourth).await;
    assert_eq!(world.prunable(WEEK).await, [1, 3]);
}

#[tokio::test]
async fn a_commit_is_as_old_as_its_arrival_or_else_as_the_upgrade() {
    let (now, long_ago) = (Timestamp::now(), Timestamp::now() - MONTH);
    for (date, arrival, prunable) in [
        (long_ago, Arrival::Made, &[1][..]),
        (long_ago, Arrival::Pushed(now), &[]),
        (long_ago, Arrival::Imported(now), &[]),
        (long_ago, Arrival::Unknown, &[]),
        (now + MONTH, Arrival::Pushed(long_ago), &[1]),
        (Timestamp(0), Arrival::Imported(long_ago), &[1]),
    ] {
        let world = World::new().await;
        world.catalog.finish_upgrade().await.unwrap();
        world.two_versions(date, arrival).await;
        assert_eq!(world.prunable(WEEK).await, prunable, "{date:?}, {arrival:?}");
    }
}

#[tokio::test]
async fn the_files_of_a_push_are_kept_until_it_has_moved_its_branch() {
    let (world, now) = (World::new().await, Timestamp::now());
    let second = world.two_versions(now, Arrival::Made).await;
    let third = world.push(Some(second), 3, now).await;
    let fourth = world.push(Some(third), 4, now).await;
    assert_eq!(world.prunable(LAST).await, [1]);
    world.fast_forward(fourth).await;
    assert_eq!(world.prunable(LAST).await, [1, 2, 3]);
}

#[tokio::test]
async fn an_inline_file_holds_the_file_that_its_text_points_to() {
    let (world, now) = (World::new().await, Timestamp::now());
    let (catalog, repository) = (&world.catalog, &world.repository);
    world.two_versions(now, Arrival::Made).await;
    let (content, size) = (bytes::Bytes::from("weights"), 7);
    let (sha256, body) = (Sha256::of(&content), [Ok::<_, std::convert::Infallible>(content)]);
    let origin = tessera_store::Origin::User;
    let options = tessera_store::WriteOptions { like: Vec::new(), origin, inline: false };
    let claim = tessera_store::DeclaredFile { size, sha256: Some(sha256) };
    world.store.write(repository.id, claim, options, futures::stream::iter(body)).await.unwrap();
    let prunable = async || {
        let sought = Sought { history: Some(LAST), uploaded_before: Some(now + MONTH) };
        catalog.find_outdated(repository.id, sought, false).await.unwrap().files.len()
    };
    assert_eq!(prunable().await, 2);
    for (left, sha256, size) in [(1, sha256, size), (0, Sha256::of(&1_u64.to_be_bytes()), 1)] {
        let text = world.upload(&format!("\n{}", tessera_catalog::lfs_pointer(sha256, size))).await;
        catalog.commit(repository, &proposal([put("pointer", text)])).await.unwrap();
        assert_eq!(prunable().await, left);
    }
}
