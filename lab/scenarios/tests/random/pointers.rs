//! The API takes a blob for a pointer exactly if git-lfs does.

use anyhow::{Result, ensure};
use lab_driver::Protocol;
use lab_scenarios::files::noise;
use rand::Rng;
use rand::rngs::StdRng;

use crate::{Fresh, any, for_seeds};

const TEXTS: usize = 120;

/// The usual form of one part of a pointer, or now and then another.
fn part(dice: &mut StdRng, usual: &str, others: &[&str]) -> String {
    if dice.random_ratio(1, 7) { any(dice, others) } else { usual }.to_owned()
}

/// Something like a pointer. If it is one, it names this file.
fn nearly_a_pointer(dice: &mut StdRng, sha256: &str, size: u64) -> String {
    let versions = [
        "https://hawser.github.com/spec/v1",
        "http://git-media.io/v/2",
        "https://git-lfs.github.com/spec/v2",
        "https://git-lfs.github.com/spec/v1/",
    ];
    let version = part(dice, "https://git-lfs.github.com/spec/v1", &versions);
    let method = part(dice, "sha256:", &["SHA256:", "sha1:", "", "sha256: "]);
    let hash = part(dice, sha256, &[&sha256.to_uppercase(), &sha256[1..], &format!("{sha256}0")]);
    let sign = part(dice, "", &["+", "0", "-", "0x", "+0"]);
    let mut lines = vec![
        ("version", version),
        ("oid", format!("{method}{hash}")),
        ("size", format!("{sign}{size}")),
    ];
    let at = dice.random_range(0..3);
    match dice.random_range(0..24) {
        0 => lines.swap(at, (at + 1) % 3),
        1 => _ = lines.remove(at),
        2 => lines.insert(at, lines[at].clone()),
        3 => lines.insert(at + 1, ("note", "text".into())),
        _ => {}
    }
    let mut text = part(dice, "", &["\n", " ", "\u{feff}", "\u{a0}", "\r\n\t", "# "]);
    for (key, value) in lines {
        text += &format!("{key}{}{value}", part(dice, " ", &[" ", " ", "  ", "\t"]));
        text += &part(dice, "\n", &["\r\n", "\r\n", "\n\n", " \n", "\r", "\n \n", "\r\r\n"]);
    }
    match dice.random_range(0..12) {
        0 => text.trim_end().to_owned(),
        1 => text.clone() + &"\n".repeat(dice.random_range(1021..1028) - text.len()),
        2 => text + any(dice, &["\0", "\u{85}", "\u{2003}", "\x0b", "x"]),
        _ => text,
    }
}

#[tokio::test]
async fn the_api_and_git_lfs_agree_on_what_a_pointer_is() -> Result<()> {
    for_seeds(2, async |mut dice| {
        let (it, weights) = (Fresh::start().await?, noise(1, 5000));
        let file = it.model.push(Protocol::WholeFile, "main", "a.bin", &weights[..]).await?.pointer;
        let texts = (0..TEXTS).map(|_| nearly_a_pointer(&mut dice, &file.sha256, file.size));
        let texts = Vec::from_iter(texts);
        for (number, text) in texts.iter().enumerate() {
            it.write(&format!("texts/{number}"), text)?;
        }
        let push = "git pull -q; git add texts; git commit -qm Texts; git push -q --no-verify";
        it.clone.run(push).await?;
        // It lists what it would push and fetch. `pointer --check` reads only the start of a long text.
        let pointers = it.clone.run("git lfs ls-files -n HEAD | grep texts/ | xargs").await?;
        let pointers = Vec::from_iter(pointers.split(' '));
        ensure!((TEXTS / 10..TEXTS).contains(&pointers.len()), "the pointers are {pointers:?}");
        for (number, text) in texts.iter().enumerate() {
            let path = format!("texts/{number}");
            let is_a_pointer = pointers.contains(&&*path);
            let expected = if is_a_pointer { &weights[..] } else { text.as_bytes() };
            let got = it.model.pull(Protocol::WholeFile, "main", &path).await?;
            ensure!(got == expected, "git-lfs says {is_a_pointer} to {text:?}");
        }
        Ok(())
    })
    .await
    .map(drop)
}
