//! A blob's bytes say what it is, whatever else they have been used as.

use std::collections::BTreeSet;

use rand::prelude::*;
use tessera_catalog::{BlobId, Change, File, GitId, GitObject, lfs_pointer};
use tessera_chunking::Sha256;
use tessera_metadata::{Record, Transaction};

use crate::served::{RULES, Served};

/// A record of the table of objects, as far as a test writes it.
#[derive(serde::Serialize, serde::Deserialize)]
enum Stored {
    Exact,
    File(File),
}

impl Record for Stored {
    const TABLE: &'static str = "git-object";
}

/// Stores these bytes as an inline file in place of their record, as release 0.4 did.
async fn overwrite(it: &Served, bytes: &[u8]) -> File {
    let (file, id) = (it.inline(bytes).await, it.repository.id);
    let mut transaction = Transaction::new(id.partition());
    transaction.put(&id.key().with(file.blob.0), &Stored::File(file));
    assert!(it.store.metadata().commit(transaction).await.unwrap().is_committed());
    assert_eq!(record(it, file.blob).await, GitObject::File(file));
    file
}

async fn record(it: &Served, blob: BlobId) -> GitObject {
    it.catalog.git_objects(it.repository.id, &[GitId(blob.0)]).await.unwrap().remove(0).unwrap()
}

/// A repository with one large file, and the bytes that git has for it and for its rules.
async fn with_weights() -> (Served, File, [Vec<u8>; 2]) {
    let it = Served::new().await;
    let weights = it.large("weights").await;
    it.put(&[("a.bin", weights)]).await;
    it.fetch().await.unwrap();
    let blobs = ["a.bin", RULES].map(|path| it.git_with(&format!("git show HEAD:{path}"), b""));
    (it, weights, blobs)
}

#[tokio::test]
async fn no_record_is_replaced_by_an_inline_files() {
    let (it, _, blobs) = with_weights().await;
    let mut copies = Vec::new();
    for bytes in &blobs {
        let (copy, before) = (it.inline(bytes).await, record(&it, BlobId::of(bytes)).await);
        it.put(&[("copy", copy)]).await;
        assert_eq!(record(&it, copy.blob).await, before);
        copies.push(copy);
    }
    it.commit(vec![Change::DeleteFile("copy".into())]).await.unwrap();
    it.fetch().await.unwrap();
    let before = record(&it, copies[1].blob).await;
    it.git("git checkout -q .; cp .gitattributes copy; git add copy; git commit -qm Copy");
    it.push().await.unwrap();
    assert_eq!(record(&it, copies[1].blob).await, before);
    assert_eq!(it.tree().await.get("copy").await.unwrap(), Some(copies[1]));
}

#[tokio::test]
async fn a_pointer_is_moved_as_one_even_if_its_record_has_been_replaced() {
    let (it, weights, [pointer, _]) = with_weights().await;
    overwrite(&it, &pointer).await;
    it.git("git checkout -q .; git mv a.bin b.bin; git commit -qm Move");
    it.push().await.unwrap();
    assert_eq!(it.tree().await.get("b.bin").await.unwrap(), Some(weights));
    assert_eq!(record(&it, weights.blob).await, GitObject::File(weights));
}

#[tokio::test]
async fn replaced_records_are_mended_for_a_clone_that_lacks_their_files() {
    let (it, weights, [pointer, rules]) = with_weights().await;
    let (pointer, rules) = (overwrite(&it, &pointer).await, overwrite(&it, &rules).await);
    it.objects().mend_for_copy(&BTreeSet::from([weights.sha256, pointer.sha256])).await.unwrap();
    it.store.purge(it.repository.id, &[pointer.sha256, rules.sha256]).await.unwrap();
    it.assert_read_rightly().await;
}

#[test]
fn git_lfs_takes_the_same_texts_for_pointers() {
    let (folder, hash) = (tempfile::TempDir::new().unwrap(), Sha256::of(b"weights"));
    let extension = |key: &str| format!("{key} sha256:{hash}\n");
    let strays = [
        "\n",
        "\r\n",
        " ",
        "\t",
        "\r",
        "\u{a0}",
        "\u{feff}",
        "\0",
        "x",
        "0",
        "+",
        "-",
        "words more\n",
        "size 7\n",
    ];
    let mut strays = Vec::from(strays.map(str::to_owned));
    strays.extend(
        ["ext-0-a", "ext-0-b", "ext-1-a-b", "ext-10-a", "ext-2-", "ext-3-.", "oid"].map(extension),
    );
    let swaps = [
        ("git-lfs.github", "hawser.github"),
        ("https://git-lfs.github.com/spec/v1", "http://git-media.io/v/2"),
        ("v1", "v2"),
        ("\n", "\r\n"),
        ("9a", "9A"),
        ("size 7", "size 9223372036854775808"),
        ("size 7", "size -0"),
        ("size 7\n", ""),
    ];
    let (mut dice, mut texts) = (StdRng::seed_from_u64(1), Vec::new());
    for number in 0..400 {
        let mut text = lfs_pointer(hash, 7);
        for _ in 0..dice.random_range(1..3) {
            if dice.random_ratio(1, 4) {
                let (old, new) = swaps.choose(&mut dice).unwrap();
                text = text.replace(old, new);
            } else {
                let seams = text.match_indices(['\n', ' ']).flat_map(|(at, _)| [at, at + 1]);
                let starts = text.match_indices('\n').map(|(at, _)| at + 1);
                let at = seams.chain(starts).chain([0, 0]).choose(&mut dice).unwrap();
                text.insert_str(at, strays.choose(&mut dice).unwrap());
            }
        }
        std::fs::write(folder.path().join(number.to_string()), &text).unwrap();
        texts.push(text);
    }
    let program = lab_tools::git_lfs().unwrap().program("git-lfs");
    let script = format!(
        "for n in $(seq 0 399); do '{}' pointer --check --file $n 2>/dev/null && printf y || printf n; done",
        program.display()
    );
    let verdicts = crate::run(folder.path(), &script, b"");
    assert!((50..350).contains(&verdicts.iter().filter(|it| **it == b'y').count()));
    for (text, verdict) in texts.iter().zip(verdicts) {
        assert_eq!(File::pointed_to_by(text.as_bytes()).is_some(), verdict == b'y', "{text:?}");
    }
}

#[tokio::test]
async fn a_push_takes_for_pointers_only_what_git_lfs_does() {
    let (it, weights, _) = with_weights().await;
    it.git("git checkout -q .; { echo; cat a.bin; } > b.bin; { cat a.bin; echo Released in May; } > note
        git add b.bin note; git commit -qm More");
    it.push().await.unwrap();
    for (path, is_large) in [("b.bin", true), ("note", false)] {
        let file = it.tree().await.get(path).await.unwrap().unwrap();
        assert_eq!((file.lfs, file.sha256 == weights.sha256), (is_large, is_large));
    }
}
