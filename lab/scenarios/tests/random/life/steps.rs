//! The steps of a life, and the choice of one that must succeed.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::model::{Commit, File, Model, Tree, Weights};
use crate::any;

const LARGE: [&str; 5] = ["model.safetensors", "run/a.bin", "run/state.odd", "my data", "deep/é/w"];
const SMALL: [&str; 4] = ["README.md", "run/train.sh", "deep", "notes/1.txt"];
const LINK: &str = "latest";
const REFS: [&str; 4] = ["side", "fix/1", "v1", "v2"];
/// 1970, 2017, about now, and 2099.
const DATES: [u64; 4] = [1, 1_500_000_000, 1_800_000_000, 4_080_000_000];

#[derive(Clone, Debug)]
pub(super) enum Step {
    /// By the API, with its large files sent whole or by Xet.
    Commit {
        branch: &'static str,
        tree: Tree,
        by_xet: bool,
    },
    /// By git. It may merge, and drop commits.
    Push {
        branch: &'static str,
        commit: Commit,
        date: u64,
    },
    AddRef {
        name: &'static str,
        commit: String,
        by_git: bool,
    },
    DeleteRef {
        name: &'static str,
        by_git: bool,
    },
    ToggleVisibility,
    Rename,
    Switch,
    Squash(&'static str),
    PruneByCount,
    PruneByDays,
    Purge(Weights),
    UndeleteFile(Weights),
    Duplicate {
        by_a_reader: bool,
    },
    DeleteAndUndelete,
    Collect,
    ExportToTheLegacyHub,
    /// It must release the legacy hub, which is then turned off.
    Verify,
    BackUp,
    Restore,
}

/// How far the store has come.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Legacy,
    Switched,
    Alone,
}

/// Changes a few files. Only git can make a link or set a mode.
fn edit(
    dice: &mut StdRng,
    model: &Model,
    mut tree: Tree,
    by_git: bool,
    large: &[&'static str],
) -> Tree {
    for _ in 0..dice.random_range(1..4) {
        let text = format!("{}", dice.random::<u32>());
        let (path, file) = match dice.random_range(0..10) {
            0 => {
                let path = tree.keys().choose(dice).cloned();
                tree.retain(|it, _| Some(it) != path.as_ref());
                continue;
            }
            1 if by_git => (LINK, File::Link(text)),
            2 if by_git => (any(dice, &SMALL), File::Program(text)),
            1..5 => match any(dice, &SMALL) {
                path if matches!(tree.get(path), Some(File::Program(_))) => {
                    (path, File::Program(text))
                }
                path => (path, File::Text(text)),
            },
            5..7 => match model.weights_of(model.commits.keys()).into_iter().choose(dice) {
                Some(earlier) => (any(dice, large), File::Large(earlier)),
                None => continue,
            },
            _ => (any(dice, large), File::Large(Weights(dice.random::<u32>().into()))),
        };
        let is_below = |inner: &str, outer: &str| inner.starts_with(&format!("{outer}/"));
        tree.retain(|it, _| !is_below(it, path) && !is_below(path, it));
        tree.insert(path.into(), file);
    }
    tree
}

/// The dice may choose a step that cannot be taken now.
pub(super) fn choose(
    dice: &mut StdRng,
    model: &Model,
    stage: Stage,
    has_a_backup: bool,
) -> Option<Step> {
    let (branch, by_git) = (any(dice, &model.branches()), dice.random_bool(0.5));
    let earlier = any(dice, &model.whole_commits());
    Some(match dice.random_range(0..56) {
        0..7 | 48..52 => {
            let (before, by_xet) = (model.tree(branch), dice.random());
            // The laboratory's hub adds no rule for a path that its own do not cover.
            let large = if stage == Stage::Legacy { &LARGE[..1] } else { &LARGE };
            let tree = edit(dice, model, before.clone(), false, large);
            // That hub resets the mode of a file that it writes. We keep it, even if a commit deletes the file first.
            let keeps_modes = before.iter().all(|(path, file)| match (file, tree.get(path)) {
                (File::Program(_), Some(File::Text(_))) => false,
                (File::Program(_), Some(after)) => stage != Stage::Legacy || after == file,
                _ => true,
            });
            (tree != *before && keeps_modes).then_some(Step::Commit { branch, tree, by_xet })?
        }
        7..14 | 52.. => {
            let head = model.refs[branch].clone();
            let parents = match dice.random_range(0..4) {
                0 => vec![earlier],
                1 if earlier != head => vec![head, earlier],
                _ => vec![head],
            };
            let tree = edit(dice, model, model.commits[&parents[0]].tree.clone(), true, &LARGE);
            Step::Push { branch, commit: Commit { parents, tree }, date: any(dice, &DATES) }
        }
        14..19 => match *REFS.choose(dice)? {
            name if model.refs.contains_key(name) => Step::DeleteRef { name, by_git },
            name => Step::AddRef { name, commit: earlier, by_git },
        },
        19 if stage != Stage::Legacy => Step::ToggleVisibility,
        20..22 if !has_a_backup => Step::Rename,
        22..25 if stage == Stage::Legacy => Step::Switch,
        _ if stage == Stage::Legacy => return None,
        25..28 => Step::Purge(model.old_weights().into_iter().choose(dice)?),
        28..30 => Step::DeleteAndUndelete,
        30..32 => Step::PruneByDays,
        32..41 if has_a_backup => Step::Restore,
        _ if has_a_backup => return None,
        32..34 => Step::Squash(branch),
        34..37 => Step::PruneByCount,
        37..39 => Step::UndeleteFile(*model.in_grace.iter().choose(dice)?),
        39..41 => Step::Duplicate { by_a_reader: !model.is_private && dice.random() },
        41..43 => Step::Collect,
        43..45 => Step::BackUp,
        45..47 if stage == Stage::Switched && !model.is_private => Step::ExportToTheLegacyHub,
        47 if stage == Stage::Switched => Step::Verify,
        _ => return None,
    })
}
