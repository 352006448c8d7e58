//! A repository with a random history, of the kinds that people make with git.

use anyhow::Result;
use lab_data::Dice;
use lab_legacy_hub::{CommitBuilder, GitBackedHub, GitRepository};
use lab_scenarios::files::noise;

const STEPS: u64 = 24;
const FIRST_DATE: u64 = 1_700_000_000;
/// `a.b`, `a/b` and `a0` sort differently as whole paths and as git's trees.
const PATHS: &[&str] = &[
    "README.md",
    "readme.md",
    "config.json",
    "model.safetensors",
    "a.b",
    "a/b",
    "a0",
    "step-1/model.bin",
    "step-1/deep/er/state.pt",
    "with space/and + plus.txt",
    "100%25 #1?.txt",
    "données/模型.bin",
    "tab\there",
    "line\nbreak/inside.bin",
    "back\\slash \"quoted\"",
    ".hidden/-dash",
];
const BRANCHES: &[&str] = &["dev", "v1", "feature/long/name", "größe", "fix#1+2%", "deadbeef"];
const TAGS: &[&str] = &["v1", "v2.0", "release/2024", "dev"];
const OTHER_REFS: &[&str] = &["refs/pr/1", "refs/pr/2", "refs/convert/parquet"];
const MESSAGES: &[&str] =
    &["Update", "Add a checkpoint\n\nIt took a week.\nReally.", "Größer \"und\" besser", ""];

pub(super) struct History {
    pub(super) git: GitRepository,
    pub(super) dataset: bool,
    /// `OWNER/NAME`.
    pub(super) name: String,
    pub(super) former_name: Option<String>,
}

impl History {
    /// The repository's number chooses its kind, so that every scenario has each kind.
    pub(super) fn build(hub: &GitBackedHub, number: u64, dice: &mut Dice) -> Result<Self> {
        let dataset = number % 4 == 1;
        let id = |name: &str| format!("{}{name}", if dataset { "datasets/" } else { "" });
        let name = format!("ada/Repo-{number}");
        let former_name = (number % 4 == 2).then(|| format!("lab/former-{number}"));
        let first_id = id(former_name.as_ref().unwrap_or(&name));
        let git =
            if number % 4 == 3 { hub.create_private(&first_id) } else { hub.create(&first_id) }?;
        let default_branch = if number % 2 == 1 { "master" } else { "main" };
        git.set_default_branch(default_branch)?;

        let branches = vec![default_branch.to_owned()];
        let mut author = Author { git: &git, dice, branches, commits: Vec::new(), now: FIRST_DATE };
        author.commit(git.commit(default_branch))?;
        for _ in 0..STEPS {
            author.step()?;
        }
        if former_name.is_some() {
            hub.rename(&first_id, &id(&name))?;
        }
        Ok(Self { git, dataset, name, former_name })
    }

    /// Adds commits and merges to the branches. No ref loses a commit.
    pub(super) fn grow(&self, dice: &mut Dice) -> Result<()> {
        let git = &self.git;
        let branches = git.git(&["for-each-ref", "--format=%(refname:lstrip=2)", "refs/heads"])?;
        let (branches, commits) = (branches.lines().map(String::from).collect(), git.log("--all")?);
        let mut author = Author { git, dice, branches, commits, now: FIRST_DATE + 60 * STEPS };
        for _ in 0..STEPS / 2 {
            let branch = pick(author.dice, &author.branches).to_owned();
            let other = pick(author.dice, &author.commits).to_owned();
            let is_merge =
                author.dice.below(2) == 0 && git.log(&format!("refs/heads/{branch}"))?[0] != other;
            let commit = git.commit(&branch);
            author.commit(if is_merge { commit.merge(&other) } else { commit })?;
        }
        Ok(())
    }
}

pub(super) fn pick<'a>(dice: &mut Dice, items: &'a [impl AsRef<str>]) -> &'a str {
    items[dice.below(items.len() as u64) as usize].as_ref()
}

/// Makes one random change after another.
struct Author<'a> {
    git: &'a GitRepository,
    dice: &'a mut Dice,
    branches: Vec<String>,
    commits: Vec<String>,
    now: u64,
}

impl Author<'_> {
    fn step(&mut self) -> Result<()> {
        let git = self.git;
        let branch = pick(self.dice, &self.branches).to_owned();
        let earlier = pick(self.dice, &self.commits).to_owned();
        match self.dice.below(20) {
            0..6 => self.commit(git.commit(&branch)),
            6..9 => {
                // If the branch exists, this is a forced push.
                let name = self.new_branch();
                self.commit(git.commit(&name).parent(&earlier))
            }
            9..14 => {
                let mut merge = git.commit(&branch);
                for _ in 0..1 + self.dice.below(5) / 4 {
                    let other = pick(self.dice, &self.branches);
                    if other != branch {
                        merge = merge.merge(&format!("refs/heads/{other}"));
                    }
                }
                self.commit(merge)
            }
            14 => {
                // If the branch is new, this commit has no parent.
                let name = self.new_branch();
                self.commit(git.commit(&name))
            }
            15 => git.set_ref(&format!("refs/tags/{}", pick(self.dice, TAGS)), &earlier),
            16 | 17 => git.annotated_tag(pick(self.dice, TAGS), &earlier).map(drop),
            18 => {
                let name = pick(self.dice, OTHER_REFS);
                self.commit(git.commit(name).parent(&earlier))
            }
            _ => git.upload(&self.large_bytes()).map(drop),
        }
    }

    fn new_branch(&mut self) -> String {
        let name = pick(self.dice, BRANCHES).to_owned();
        if !self.branches.contains(&name) {
            self.branches.push(name.clone());
        }
        name
    }

    fn commit(&mut self, mut commit: CommitBuilder<'_>) -> Result<()> {
        for _ in 0..self.dice.below(5) {
            commit = self.edit(commit)?;
        }
        // Some commits share a second, and some come from a machine whose clock is behind.
        self.now += 60 * self.dice.below(4);
        let behind = if self.dice.below(6) == 0 { self.dice.below(1000) } else { 0 };
        let id = commit.date(self.now - behind).message(pick(self.dice, MESSAGES)).make()?;
        self.commits.push(id);
        Ok(())
    }

    fn edit<'a>(&mut self, commit: CommitBuilder<'a>) -> Result<CommitBuilder<'a>> {
        let path = pick(self.dice, PATHS);
        Ok(match self.dice.below(20) {
            0..6 => {
                let line = format!("line {}\n", self.dice.below(5));
                commit.text(path, line.repeat(self.dice.log_uniform(1, 2000) as usize))
            }
            6 => commit.text(path, ""),
            7 => commit.text(path, noise(self.dice.roll(), 300)),
            8 => commit.link(path, "step-1"),
            9..15 => commit.large(path, &self.large_bytes()),
            15 => {
                let bytes = self.large_bytes();
                let (sha256, size) = (self.git.upload(&bytes)?, bytes.len());
                let version = "version https://git-lfs.github.com/spec/v1";
                commit.text(path, format!("{version}\r\noid sha256:{sha256}\r\nsize {size}"))
            }
            16 => {
                let bytes = self.large_bytes();
                commit.pointer(path, &self.git.upload(&bytes)?, bytes.len() as u64 + 1)
            }
            17 => commit.delete(path.split('/').next().unwrap_or(path)),
            _ => commit.delete(path),
        })
    }

    /// One of a few contents, so that the same bytes turn up at several paths and commits.
    fn large_bytes(&mut self) -> Vec<u8> {
        let number = self.dice.below(12);
        noise(number, [5, 3_000, 70_000, 300_000][number as usize % 4])
    }
}
