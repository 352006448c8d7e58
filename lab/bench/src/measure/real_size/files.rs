//! The folder that clients upload, and the check of what they download.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use lab_data::Recipe;
use rayon::prelude::*;
use tempfile::TempDir;

use crate::measure::client::compare;

const SMALL_BYTES: std::ops::Range<u64> = 20_000..80_000;
const SUBFOLDERS: u32 = 20;

pub(super) struct Files {
    folder: TempDir,
    recipes: Vec<(String, Recipe)>,
}

impl Files {
    pub(super) fn large(recipe: Recipe) -> Result<Self> {
        Self::of(vec![("model.safetensors".into(), recipe)])
    }

    pub(super) fn small(count: u32) -> Result<Self> {
        let file = |number| {
            let recipe = Recipe::new(rand::random(), rand::random_range(SMALL_BYTES));
            (format!("{}/{number}.bin", number % SUBFOLDERS), recipe)
        };
        Self::of((0..count).map(file).collect())
    }

    fn of(recipes: Vec<(String, Recipe)>) -> Result<Self> {
        let mut files = Self { folder: TempDir::new()?, recipes };
        files.turn_to(0).map(|()| files)
    }

    /// Writes this version of each file, in place of the last.
    pub(super) fn turn_to(&mut self, version: u32) -> Result<()> {
        for (path, recipe) in &mut self.recipes {
            *recipe = recipe.version(version);
            let path = self.folder.path().join(path);
            fs::create_dir_all(path.parent().expect("it is in the folder"))?;
            recipe.build().write_to(File::create(path)?)?;
        }
        // Otherwise the first server to sync would wait for these.
        Ok(rustix::fs::syncfs(File::open(self.folder())?)?)
    }

    pub(super) fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub(super) fn paths(&self) -> impl Iterator<Item = &str> {
        self.recipes.iter().map(|(path, _)| path.as_str())
    }

    pub(super) fn bytes(&self) -> u64 {
        self.recipes.iter().map(|(_, recipe)| recipe.build().size()).sum()
    }

    /// Fails unless `folder` has each file, with its bytes.
    pub(super) fn compare(&self, folder: &Path) -> Result<()> {
        let recipes = self.recipes.par_iter();
        recipes.try_for_each(|(path, recipe)| compare(&folder.join(path), &recipe.build()))
    }
}
