//! Fills a stopped hub's directory directly, with one sync at the end.

use std::path::Path;

use anyhow::{Context, ensure};
use lab_data::Recipe;

use crate::estate::{Change, Estate, File, Heading, MAIN, Name, NewCommit, RefKind, now};
use crate::journal::Journal;
use crate::objects::Object;

/// The content of a seeded path.
#[derive(Debug, Clone)]
pub struct SeedFile {
    file: File,
    object: Option<Object>,
}

impl SeedFile {
    /// A small file, kept in its commit.
    pub fn inline(bytes: &[u8]) -> Self {
        Self { file: File::inline(bytes), object: None }
    }

    /// A large file that is generated whenever it is read, and so takes no disk. This hashes it,
    /// so make many on many threads.
    pub fn generated(recipe: Recipe) -> Self {
        Self::of(Object::generated(recipe))
    }

    pub(crate) fn of(object: Object) -> Self {
        let (sha256, size) = (object.sha256.as_str().into(), object.size);
        Self { file: File::Large { sha256, size, pointer: None }, object: Some(object) }
    }
}

/// Adds model repositories to a hub's directory. Nothing is durable before [`Seeder::finish`].
pub struct Seeder {
    journal: Journal,
    estate: Estate,
}

impl Seeder {
    /// Opens the directory, keeping what it holds. No hub may be running on it.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let (journal, estate) = Journal::open(directory)?;
        Ok(Self { journal, estate })
    }

    /// Creates the repository `OWNER/NAME`.
    pub fn create(&mut self, id: &str, private: bool) -> anyhow::Result<()> {
        let name = Name { dataset: false, id: id.into() };
        ensure!(self.estate.find(&name).is_none(), "{id} has been seeded already");
        self.record(Change::Create {
            initial: Some(NewCommit::initial(name.owner())),
            name,
            private,
        })
    }

    /// Commits files to a repository's main branch, and returns the commit's id.
    pub fn commit(
        &mut self,
        id: &str,
        title: &str,
        files: impl IntoIterator<Item = (String, SeedFile)>,
    ) -> anyhow::Result<String> {
        let name = Name { dataset: false, id: id.into() };
        let found = self.estate.find(&name).with_context(|| format!("create {id} first"))?;
        ensure!(found.history.git().is_none(), "{id} is in git, and cannot be seeded");
        let repository = found.number;
        let heading = Heading {
            parent: found.history.head()?.map(|head| head.id.clone()),
            title: title.into(),
            message: String::new(),
            author: name.owner().into(),
            date: now(),
        };
        let mut edits = Vec::new();
        for (path, SeedFile { file, object }) in files {
            if let Some(object) = object {
                self.record(Change::Hold { repository, object, date: heading.date })?;
            }
            edits.push((path, Some(file)));
        }
        let commit = NewCommit::new(heading, edits);
        let id = commit.id.clone();
        self.record(Change::Commit { repository, branch: MAIN.into(), commit })?;
        Ok(id)
    }

    /// Tells the hub of a generated file that may be uploaded later. Until then it is in no
    /// repository. Its upload is compared with the recipe, takes no disk, and can go to a mirror.
    pub fn expect(&mut self, file: SeedFile) -> anyhow::Result<()> {
        self.record(Change::Expect(file.object.context("only a generated file can be expected")?))
    }

    /// Gives a commit a tag.
    pub fn tag(&mut self, id: &str, tag: &str, commit: &str) -> anyhow::Result<()> {
        let found = self.estate.find(&Name { dataset: false, id: id.into() });
        let repository = found.with_context(|| format!("create {id} first"))?.number;
        let (name, target) = (tag.into(), Some(commit.into()));
        self.record(Change::Point { repository, kind: RefKind::Tag, name, target })
    }

    /// Adds `count` repositories named `small-N/model-M`, a hundred to an account. Each has a
    /// README and one checkpoint of about 10 kB.
    pub fn add_small_repositories(&mut self, count: u64, seed: u64) -> anyhow::Result<()> {
        let first = self.estate.last_number;
        for number in first..first + count {
            let id = format!("small-{}/model-{number}", number / 100);
            let recipe = Recipe::new(lab_data::Dice::new(seed, number).roll(), 8 << 10);
            let files = [
                ("README.md".into(), SeedFile::inline(format!("# {id}\n").as_bytes())),
                ("model.safetensors".into(), SeedFile::generated(recipe)),
            ];
            self.create(&id, false)?;
            self.commit(&id, "Upload the model", files)?;
        }
        Ok(())
    }

    /// Makes everything durable, and frees the directory for a hub.
    pub fn finish(mut self) -> anyhow::Result<()> {
        Ok(self.journal.sync()?)
    }

    fn record(&mut self, change: Change) -> anyhow::Result<()> {
        self.journal.append(&change)?;
        self.estate.apply(change);
        Ok(())
    }
}
