//! The repositories that git is timed on. Their files are lines of words, and each commit changes one line.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use lab_legacy_hub::GitBackedHub;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::git;

/// So many more commits follow `main`, and end at `refs/later`.
const LATER_COMMITS: usize = 10;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(super) enum History {
    /// 20 commits to 200 files of about 3 kB, in 10 folders.
    Short,
    /// 10,000 commits to the same.
    Long,
    /// 20 commits to 20,000 such files, in 100 folders.
    ManyFiles,
    /// 2,000 commits to 200 files, each with a branch and a tag.
    ManyRefs,
    /// 40 commits to 10 files of 4 MB.
    LargeFiles,
}

impl History {
    /// Makes a bare repository, packed as well as git can.
    pub(super) async fn make(self, folder: &Path) -> Result<()> {
        git(folder, "init --bare -b main").await?;
        let mut import = GitBackedHub::git_client(folder)?;
        let mut import = import.args(["fast-import", "--quiet"]).stdin(Stdio::piped()).spawn()?;
        self.write(BufWriter::new(import.stdin.take().context("no pipe")?))?;
        ensure!(import.wait()?.success(), "git did not take the history");
        git(folder, "repack -adf").await?;
        git(folder, "pack-refs --all").await.map(drop)
    }

    fn write(self, mut out: impl Write) -> Result<()> {
        let (commits, count, folders, lines) = match self {
            Self::Short => (20, 200, 10, 20..60),
            Self::Long => (10_000, 200, 10, 20..60),
            Self::ManyFiles => (20, 20_000, 100, 20..60),
            Self::ManyRefs => (2000, 200, 10, 20..60),
            Self::LargeFiles => (40, 10, 1, 50_000..60_000),
        };
        let mut random = StdRng::seed_from_u64(1);
        let words = Vec::from_iter((0..2000).map(|_| format!("{:x}", random.random::<u32>() >> 8)));
        let line = |random: &mut StdRng| {
            Vec::from_iter((0..10).map(|_| &*words[random.random_range(0..words.len())])).join(" ")
        };
        let mut files = Vec::from_iter((0..count).map(|_| {
            Vec::from_iter((0..random.random_range(lines.clone())).map(|_| line(&mut random)))
        }));
        for number in 1..=commits + LATER_COMMITS {
            let name = if number <= commits { "refs/heads/main" } else { "refs/later" };
            let (who, title) = ("Ada <ada@example.org>", format!("Step {number}"));
            writeln!(
                out,
                "commit {name}\nmark :{number}\ncommitter {who} {} +0000",
                1_700_000_000 + 60 * number
            )?;
            writeln!(out, "data {}\n{title}", title.len())?;
            let mut changed = 0..count;
            if number > 1 {
                writeln!(out, "from :{}", number - 1)?;
                let file = random.random_range(0..count);
                let at = random.random_range(0..files[file].len());
                (files[file][at], changed) = (line(&mut random), file..file + 1);
            }
            for file in changed {
                let text = files[file].join("\n");
                writeln!(out, "M 100644 inline folder-{}/{file}.txt", file % folders)?;
                writeln!(out, "data {}\n{text}", text.len())?;
            }
            if matches!(self, Self::ManyRefs) && number <= commits {
                writeln!(out, "reset refs/heads/run-{number}\nfrom :{number}")?;
                writeln!(out, "reset refs/tags/v{number}\nfrom :{number}")?;
            }
        }
        Ok(out.flush()?)
    }
}
