//! After any commit by the API, `git check-attr` gives git-lfs the large files and no others.

use rand::prelude::*;
use tessera_catalog::{Change, Error};

use crate::served::{RULES, Served};

const FOLDERS: [&str; 5] = ["", "", "a/", "a/b/", "c d/"];
const NAMES: [&str; 9] =
    ["x.bin", "y.bin", "x.txt", "é.bin", "x y.bin", "[x].bin", "*", "#x", "!x"];
const PATTERNS: &str = r#"* *.bin x.* x.bin /x.bin a/* a/** **/b/* b/*.bin a/ a !x.bin \!x \#x #x [xy].bin \[x].bin
    "x\040y.bin" "\303\251.bin" "x.bin "x.bin"x ?.bin *.BIN a**/x.bin a/**/x.bin **x.bin x[[:space:]]y.bin \* [!x].bin
    [attr]big [attr]big [attr]small [attr]binary "[attr]big" [attr]"#;
const SETTINGS: &str = "filter=lfs filter=lfs filter=lfs filter=lfs -filter !filter filter filter=other filter=lfs, \
    -filter=lfs -text -text, # big big -big !big big=1 small binary - filter=";

fn random_rules(dice: &mut StdRng) -> Vec<u8> {
    let mut text = String::from(if dice.random_ratio(1, 8) { "\u{feff}" } else { "" });
    for _ in 0..dice.random_range(0..8) {
        text += PATTERNS.split_whitespace().choose(dice).unwrap();
        for _ in 0..dice.random_range(1..3) {
            text += [" ", " ", "\t"].choose(dice).unwrap();
            text += SETTINGS.split_whitespace().choose(dice).unwrap();
        }
        let length = text.len() - text.rfind('\n').map_or(0, |at| at + 1);
        if dice.random_ratio(1, 10) {
            text += &" ".repeat(dice.random_range(2046_usize..2050).saturating_sub(length));
        }
        text += ["\n", "\n", "\n", "\n", "\n", "\r\n", "\r\n", "\n  ", "\0\n", ""]
            .choose(dice)
            .unwrap();
    }
    text.into()
}

#[tokio::test]
async fn git_agrees_whatever_the_rules_are() {
    for seed in 0..12 {
        let (it, mut dice) = (Served::new().await, StdRng::seed_from_u64(seed));
        let kinds = [it.inline("small").await, it.large("large").await];
        for round in 0..16 {
            let (folder, mut changes) = (*FOLDERS.choose(&mut dice).unwrap(), Vec::new());
            let (rules, tree) = (format!("{folder}{RULES}"), it.tree().await);
            match dice.random_range(0..8) {
                0 if tree.get(&rules).await.unwrap().is_some() => {
                    changes.push(Change::DeleteFile(rules))
                }
                1 if tree.is_folder("a/b").await.unwrap() => {
                    changes.push(Change::DeleteFolder("a/b".into()))
                }
                2..6 => changes.push(Change::Put(rules, it.inline(random_rules(&mut dice)).await)),
                _ => {}
            }
            for _ in 0..if round == 0 { 40 } else { 4 } {
                let path = [*FOLDERS.choose(&mut dice).unwrap(), NAMES.choose(&mut dice).unwrap()];
                changes.push(Change::Put(path.concat(), *kinds.choose(&mut dice).unwrap()));
            }
            it.commit(changes).await.unwrap();
            it.assert_read_rightly().await;
        }
    }
}

#[tokio::test]
async fn rules_are_widened_when_there_is_no_room_for_more() {
    let long = "x".repeat(200);
    let shapes: [&dyn Fn(usize) -> String; 4] = [
        &|n| format!("data/{long}{n}.jpg"),
        &|n| format!("data/{long}{n}/a.jpg"),
        &|n| format!("data/{long}{n}"),
        &|n| format!("data/{long}{n}/a.{n}"),
    ];
    for shape in shapes {
        let it = Served::new().await;
        let (small, large) = (it.inline("small").await, it.large("large").await);
        it.put(&[("data/small.jpg", small), ("README", small), ("first.pt", large)]).await;
        for numbers in [0..600, 600..1200, 1200..1201] {
            it.commit(numbers.map(|n| Change::Put(shape(n), large)).collect()).await.unwrap();
        }
        it.put(&[("data/later.jpg", small), (&format!("{long}/last.gguf"), large)]).await;
        it.assert_read_rightly().await;
        assert!(
            it.git("git cat-file -s HEAD:.gitattributes").trim().parse::<u32>().unwrap() < 100_000
        );
    }
}

#[tokio::test]
async fn a_file_keeps_a_rule_however_many_sort_before_it() {
    let it = Served::new().await;
    let (large, of_pictures) = (it.large("large").await, "*.jpg filter=lfs\n");
    it.put(&[
        (RULES, it.inline(format!("{of_pictures}z.bin filter=lfs\n")).await),
        ("z.bin", large),
    ])
    .await;
    it.commit((0..11_000).map(|n| Change::Put(format!("p/{n}.jpg"), large)).collect())
        .await
        .unwrap();
    it.put(&[(RULES, it.inline(of_pictures).await)]).await;
    it.assert_read_rightly().await;
}

#[tokio::test]
async fn rules_are_added_to_a_file_as_people_really_save_it() {
    let wide = "\u{feff}*.bin filter=lfs\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let long = (0..17_000)
        .map(|n| format!("data/train/shard-{n:06}.jsonl filter=lfs diff=lfs merge=lfs -text\n"));
    for (text, mode) in
        [(wide, 644), (String::from_iter(long).into_bytes(), 644), (b"# None".into(), 755)]
    {
        let it = Served::new().await;
        it.fetch().await.unwrap();
        it.git_with(
            &format!("cat > {RULES}; chmod {mode} {RULES}; git add {RULES}; git commit -qm Rules"),
            &text,
        );
        it.push().await.unwrap();
        for path in ["a.bin", "b.bin", &format!("{}/c.bin", "a b ".repeat(100))] {
            it.put(&[(path, it.large(path).await)]).await;
        }
        it.assert_read_rightly().await;
        assert!(it.git(&format!("git ls-tree HEAD {RULES}")).starts_with(&format!("100{mode}")));
    }
    let it = Served::new().await;
    it.put(&[(RULES, it.large("Too long to be inline").await), ("a.bin", it.large("a").await)])
        .await;
    it.put(&[("b.bin", it.large("b").await)]).await;
    assert_eq!(Vec::from_iter(it.misread().await.into_keys()), [RULES]);
}

#[tokio::test]
async fn lines_that_git_lfs_has_written_after_ours_stay_in_force() {
    let it = Served::new().await;
    let (small, large) = (it.inline("small").await, it.large("large").await);
    it.put(&[(RULES, it.inline("*.bin filter=lfs\n").await), ("a.bin", small), ("b.pt", large)])
        .await;
    it.fetch().await.unwrap();
    it.git("git checkout -q .; echo a.bin filter=lfs >> .gitattributes; cp b.pt a.bin; git commit -qam Track");
    it.push().await.unwrap();
    for path in ["c.bin", "d.pt"] {
        it.put(&[(path, large)]).await;
        it.assert_read_rightly().await;
    }
}

#[tokio::test]
async fn any_commit_mends_the_rules_of_a_small_repository() {
    for spoil in ["git mv a/b.bin c.bin", "echo '* -filter' > a/.gitattributes; git add a"] {
        let it = Served::new().await;
        it.put(&[("a/b.bin", it.large("large").await)]).await;
        it.fetch().await.unwrap();
        it.git(&format!("git checkout -q .; {spoil}; git commit -qm Spoil"));
        it.push().await.unwrap();
        assert_eq!(it.misread().await.len(), 1);
        it.put(&[("README.md", it.inline("small").await)]).await;
        it.assert_read_rightly().await;
    }
}

#[tokio::test]
async fn a_commit_is_refused_if_its_rules_would_have_no_place() {
    let it = Served::new().await;
    it.put(&[(".gitattributes/notes", it.inline("small").await)]).await;
    let large = Change::Put("a.bin".into(), it.large("large").await);
    let refused = it.commit(vec![large.clone()]).await;
    assert!(
        matches!(&refused, Err(Error::InvalidPath { path, .. }) if path == RULES),
        "{refused:?}"
    );
    it.commit(vec![Change::DeleteFolder(RULES.into()), large]).await.unwrap();
    it.assert_read_rightly().await;
}

#[tokio::test]
async fn a_pack_can_have_many_versions_of_the_rules() {
    let it = Served::new().await;
    let large = it.large("large").await;
    it.put(&[(RULES, it.inline("*.pt filter=lfs\n").await)]).await;
    for number in 0..210 {
        it.put(&[(&format!("{number}.png"), large)]).await;
    }
    it.assert_read_rightly().await;
}
