//! A tree behaves as a `BTreeMap` does, and an edit leaves the trees before it alone.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::{ProptestConfig, Strategy, any, prop_oneof, proptest};
use tessera_catalog::{Edit, File, Tree, TreeId};

use crate::World;

type Model = BTreeMap<String, File>;

#[derive(Clone, Debug)]
enum Step {
    Put(String, u8),
    /// Enough files at once to add levels to the tree.
    Fill(String, usize),
    Delete(String),
    DeleteFolder(String),
}

/// `.` and `0` are the neighbours of `/`, around which a folder's range could go wrong.
fn path() -> impl Strategy<Value = String> {
    "[ab](|\\.|0)(/[ab](|\\.|0)){0,2}(|/[0-9]{1,2})"
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => (path(), any::<u8>()).prop_map(|(path, content)| Step::Put(path, content)),
        1 => (path(), prop_oneof![1..80usize, 1000..1400usize]).prop_map(|(path, count)| Step::Fill(path, count)),
        3 => path().prop_map(Step::Delete),
        2 => "[ab](|\\.|0)(/[ab](|\\.|0)){0,1}".prop_map(Step::DeleteFolder),
    ]
}

fn take(step: Step, edit: &mut Edit, model: &mut Model) {
    match step {
        Step::Put(path, content) => {
            model.insert(path.clone(), File::inline(&[content]));
            edit.put(path, File::inline(&[content]));
        }
        Step::Fill(folder, count) => {
            (0..count)
                .for_each(|number| take(Step::Put(format!("{folder}/{number}"), 0), edit, model));
        }
        Step::Delete(path) => {
            model.remove(&path);
            edit.delete(path);
        }
        Step::DeleteFolder(folder) => {
            let prefix = format!("{folder}/");
            model.retain(|path, _| !path.starts_with(&prefix));
            edit.delete_folder(&folder);
        }
    }
}

fn expected_listing(model: &Model, prefix: &str, recursive: bool) -> Vec<String> {
    let mut keys = BTreeSet::new();
    for rest in model.keys().filter_map(|path| path.strip_prefix(prefix)) {
        let mut key = prefix.to_owned();
        for part in rest.split_inclusive('/').take(if recursive { usize::MAX } else { 1 }) {
            key.push_str(part);
            keys.insert(key.clone());
        }
    }
    keys.into_iter().collect()
}

async fn paged_listing(
    tree: &Tree<'_>,
    prefix: &str,
    recursive: bool,
    limit: usize,
) -> Vec<String> {
    let mut keys = Vec::<String>::new();
    loop {
        let page = tree
            .list(prefix, recursive, keys.last().map_or("", String::as_str), limit)
            .await
            .unwrap();
        keys.extend(page.iter().map(|entry| entry.sort_key()));
        if page.len() < limit {
            return keys;
        }
    }
}

async fn check(edits: Vec<Vec<Step>>, probes: Vec<String>, limit: usize) {
    let world = World::new().await;
    let mut versions = vec![(TreeId::default(), Model::new())];
    for steps in edits {
        let (base, mut model) = versions.last().unwrap().clone();
        let mut edit = Edit::default();
        steps.into_iter().for_each(|step| take(step, &mut edit, &mut model));
        let mut tree = world.catalog.tree(world.repository.id, base);
        tree.apply(&edit).await.unwrap();
        let rest = tree.save().await.unwrap();
        assert!(world.store.metadata().commit(rest).await.unwrap().is_committed());
        versions.push((tree.id(), model));
    }
    let reader = world.other_node();
    for (id, model) in versions {
        let tree = reader.tree(world.repository.id, id);
        assert_eq!(tree.files("", "", usize::MAX).await.unwrap(), Vec::from_iter(model.clone()));
        for probe in &probes {
            assert_eq!(tree.get(probe).await.unwrap().as_ref(), model.get(probe), "{probe}");
        }
        for prefix in ["", "a/", "b./", "a/b/"] {
            for recursive in [false, true] {
                let listing = paged_listing(&tree, prefix, recursive, limit).await;
                assert_eq!(
                    listing,
                    expected_listing(&model, prefix, recursive),
                    "{prefix:?} {recursive}"
                );
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn every_version_reads_back_as_its_map(
        edits in vec(vec(step(), 0..12), 1..8),
        probes in vec(path(), 16),
        limit in 1..100usize,
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(check(edits, probes, limit));
    }
}

#[tokio::test]
async fn a_rebase_sees_each_of_its_paths_that_was_changed_and_put_back_in_a_large_tree() {
    use tessera_catalog::{Change, Error, Proposal, Rebase};

    use crate::{proposal, put};

    let world = World::new().await;
    let (old, new) = (world.upload("old").await, world.upload("new").await);
    let commit = async |proposal| world.catalog.commit(&world.repository, &proposal).await;
    let paths = Vec::from_iter((1000..3000).map(|it| it.to_string()));
    commit(proposal(paths.iter().map(|path| put(path, old)))).await.unwrap();
    let delete = |path: &str| Change::DeleteFile(path.to_owned());
    for (there, back, lands) in [
        (put("2000", new), put("2000", old), false),
        (delete("2999"), put("2999", old), false),
        (put("absent", new), delete("absent"), false),
        (put("2001", new), delete("2001"), true),
    ] {
        let base = world.at("main").await.unwrap().head.commit;
        for change in [there, back] {
            commit(proposal([change])).await.unwrap();
        }
        let rebase =
            Some(Rebase { base, kept: ["2000", "2999", "absent"].map(String::from).into() });
        match commit(Proposal { rebase, ..proposal([put("1000", new)]) }).await {
            Ok(_) => assert!(lands),
            Err(error) => assert!(!lands && matches!(error, Error::StaleParent(_)), "{error}"),
        }
    }
}
