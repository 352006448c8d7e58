//! What the legacy hub holds at the start: chains of checkpoints, a thousandth of their real size.
//!
//! The seed decides the bytes but not the shape, and a larger estate extends a smaller one. So the
//! most popular repositories have the same sizes in every run, and runs can be compared.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use lab_cluster::LEGACY_TOKEN;
use lab_data::{Checkpoint, Dice, Overlap, Precision, Recipe};
use lab_legacy_hub::{Mirrors, Seeder};

use super::users;
use super::workload::{CACHE_SHARE, MIGRATION_SHARE, PUSH_SHARE, Workload};

/// A user who belongs to every account. The legacy hub reads all its users from [`USERS_FILE`].
pub(crate) const TOKEN: &str = "laboratory-user-token";
pub(crate) const USERS_FILE: &str = "users";

const LEAST_FILE_BYTES: f64 = 1e6;
const MAX_FILE_BYTES: f64 = 200e6;
const GIANT_SHARE: f64 = 1.0 / 3.0;
const TEAMS: usize = 15;
/// The accounts are numbered: the teams, and then the giant.
const GIANT: usize = TEAMS;
pub(crate) const OWNERS: usize = TEAMS + 1;
/// Two of the longest chunks, so that one lies whole in it wherever the one before ends.
const COMMON_BYTES: u64 = 256 << 10;
const ONE_FORK_IN: usize = 7;
/// The backlog is a little more than the run can migrate, so that migration lasts throughout.
const BACKLOG_MARGIN: f64 = 1.05;

/// One repository, with a chain of checkpoints at a path each.
pub(crate) struct Model {
    pub(crate) id: String,
    /// The number of its account.
    pub(crate) owner: usize,
    pub(crate) is_private: bool,
    pub(crate) chain: Recipe,
    pub(crate) versions: Vec<Arc<Checkpoint>>,
    /// Whether it migrates during the run. The rest have switched before it.
    pub(crate) in_backlog: bool,
}

impl Model {
    pub(crate) fn bytes(&self) -> u64 {
        self.versions.iter().map(|checkpoint| checkpoint.size()).sum()
    }
}

pub(crate) fn path(version: usize) -> String {
    format!("checkpoint-{version}/model.safetensors")
}

pub(crate) struct Estate {
    seed: u64,
    /// Every repository, the most popular first.
    pub(crate) models: Vec<Model>,
    /// The most versions that the run adds to one repository.
    pushed_versions: u32,
}

impl Estate {
    pub(crate) fn of(workload: &Workload) -> Self {
        let backlog_bytes = workload.read_bytes() * MIGRATION_SHARE * BACKLOG_MARGIN;
        let mut estate =
            Self::new(workload.seed, workload.shape.least_estate_bytes as f64, backlog_bytes);
        for model in estate.models.iter_mut().filter(|_| workload.shape.common_chunk) {
            model.chain.padding_bytes = COMMON_BYTES;
            for (version, checkpoint) in (0..).zip(&mut model.versions) {
                *checkpoint = model.chain.version(version).build().into();
            }
        }
        let round_bytes: u64 = estate.models.iter().map(|model| model.versions[0].size()).sum();
        let rounds = workload.read_bytes() * PUSH_SHARE / round_bytes as f64;
        Self { pushed_versions: rounds.ceil() as u32, ..estate }
    }

    pub(crate) fn new(seed: u64, wanted_bytes: f64, wanted_backlog_bytes: f64) -> Self {
        let mut models: Vec<Model> = Vec::new();
        let (mut bytes, mut backlog_bytes, mut giant_bytes) = (0.0, 0.0, 0.0);
        while bytes < wanted_bytes || backlog_bytes < wanted_backlog_bytes {
            let number = models.len();
            let mut dice = Dice::new(0, number as u64);
            let chain = match number % ONE_FORK_IN == ONE_FORK_IN - 1 {
                true => {
                    models[dice.below(number as u64) as usize].chain.version(1).fork(dice.roll())
                }
                false => chain(seed, number, &mut dice),
            };
            let versions =
                (0..3 + dice.below(8) as u32).map(|version| chain.version(version).build());
            let is_giant = giant_bytes < bytes * GIANT_SHARE;
            let account = if is_giant { GIANT } else { number % TEAMS };
            let model = Model {
                id: format!("{}/run-{seed}-model-{number}", owner(account)),
                owner: account,
                is_private: number % 3 == 1,
                chain,
                versions: versions.map(Arc::new).collect(),
                // Popular and unpopular repositories alike have yet to move.
                in_backlog: number % 2 == 1 && backlog_bytes < wanted_backlog_bytes,
            };
            let size = model.bytes() as f64;
            bytes += size;
            backlog_bytes += if model.in_backlog { size } else { 0.0 };
            giant_bytes += if is_giant { size } else { 0.0 };
            models.push(model);
        }
        Self { seed, models, pushed_versions: 0 }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.models.iter().map(Model::bytes).sum()
    }

    /// Caches are keyed by content, so their share is of the distinct bytes, not of all.
    pub(crate) fn cache_bytes(&self) -> u64 {
        let checkpoints = self.models.iter().flat_map(|model| &model.versions).map(Arc::as_ref);
        (Checkpoint::distinct_bytes(checkpoints) as f64 * CACHE_SHARE) as u64
    }

    /// Adds the estate to a stopped legacy hub, and tells it what may be pushed to the backlog.
    /// That takes no disk, but every byte is hashed, here or by the hub's `mirrors`.
    pub(crate) async fn seed(&self, legacy_data: &Path, mirrors: &[String]) -> Result<()> {
        let pushed = |model: &Model| if model.in_backlog { self.pushed_versions } else { 0 };
        let recipes = self.models.iter().flat_map(|model| {
            (0..model.versions.len() as u32 + pushed(model)).map(|it| model.chain.version(it))
        });
        let hashed = Mirrors::new(mirrors)?.hash(LEGACY_TOKEN, &Vec::from_iter(recipes)).await;
        let (mut files, mut seeder) = (hashed.into_iter(), Seeder::open(legacy_data)?);
        for model in &self.models {
            seeder.create(&model.id, model.is_private)?;
            for (version, file) in files.by_ref().take(model.versions.len()).enumerate() {
                let title = format!("Checkpoint {version}");
                seeder.commit(&model.id, &title, [(path(version), file)])?;
            }
            files.by_ref().take(pushed(model) as usize).try_for_each(|file| seeder.expect(file))?;
        }
        let owners = (0..OWNERS).map(owner).collect::<Vec<_>>().join(",");
        let mut file = std::fs::File::options()
            .create(true)
            .append(true)
            .open(legacy_data.join(USERS_FILE))?;
        write!(file, "user:{TOKEN}:{owners}\n{}", users::list(self.seed))?;
        seeder.finish()
    }
}

/// The name of an account.
pub(crate) fn owner(number: usize) -> String {
    if number == GIANT { "giant".into() } else { format!("team-{number}") }
}

fn chain(seed: u64, number: usize, dice: &mut Dice) -> Recipe {
    // Steps of the golden ratio spread even the first few sizes over the whole range.
    let scale = (0.7 + number as f64 * 0.618_033_988_75).fract();
    let bytes = LEAST_FILE_BYTES * (MAX_FILE_BYTES / LEAST_FILE_BYTES).powf(scale);
    Recipe {
        precision: if dice.below(4) == 0 { Precision::Fp32 } else { Precision::Bf16 },
        overlap: Overlap::ALL[number % Overlap::ALL.len()],
        shared_percent: 60 + dice.below(31) as u8,
        zero_percent: if dice.below(10) == 0 { 5 } else { 0 },
        ..Recipe::new(Dice::new(seed, number as u64).roll(), bytes as u64)
    }
}
