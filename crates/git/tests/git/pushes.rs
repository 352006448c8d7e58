//! What a push may hold, and what a commit by the API leaves of it.

use tessera_catalog::{Change, Error};
use tessera_git::wire::{FLUSH, NO_ID};
use tessera_git::{Commands, Refs, Spool};
use tessera_store::{Error as StoreError, Settings, Store};

use crate::served::Served;

#[tokio::test]
async fn a_commit_by_the_api_spoils_no_submodule_link_or_checkout() {
    let it = Served::new().await;
    it.fetch().await.unwrap();
    it.git("ln -s v1.json latest.json; mkdir lib; echo a > lib/a; git add latest.json lib
        for path in vendor/lib tools lib/sub; do git update-index --add --cacheinfo 160000,$(git rev-parse HEAD),$path; done
        git commit -qm Code");
    it.push().await.unwrap();
    let (before, file) = (it.git("git ls-tree -r HEAD"), it.inline("v1.json").await);
    let put = |path: &str| Change::Put(path.into(), file);
    let paths = ["vendor", "vendor/lib", "tools", "tools/notes", "x\\git~1", "x\\.git .\\config"];
    let over_a_folder = vec![Change::DeleteFile("lib/a".into()), put("lib")];
    for changes in paths.map(|path| vec![put(path)]).into_iter().chain([over_a_folder]) {
        let refused = it.commit(changes.clone()).await;
        assert!(matches!(refused, Err(Error::InvalidPath { .. })), "{changes:?}: {refused:?}");
    }
    it.commit(vec![put("latest.json"), put("vendor/x\\notes")]).await.unwrap();
    it.fetch().await.unwrap();
    assert_eq!(it.git("git ls-tree -r HEAD | grep -v notes"), before);
}

#[test]
fn a_ref_is_reported_under_the_name_that_was_sent() {
    let names: [&[u8]; 2] = ["refs/heads/release\u{a0}".as_bytes(), b"refs/heads/caf\xe9"];
    let line = |text: &[u8]| [format!("{:04x}", text.len() + 5).as_bytes(), text, b"\n"].concat();
    let ids = format!("{NO_ID} {} ", "1".repeat(40));
    let (lines, mut commands) =
        (names.map(|it| line(&[ids.as_bytes(), it].concat())), Commands::default());
    commands.read(&[&lines.concat(), FLUSH].concat()).unwrap();
    assert_eq!(commands.updates[0].name.as_bytes(), names[0]);
    let verdicts = Refs::new(Vec::new(), tessera_catalog::RefName::main()).judge(&commands.updates);
    let report = commands
        .report(&Vec::from_iter(verdicts.iter().map(|it| it.is_err().then(|| "no".into()))));
    let (made, refused) = ([b"ok ", names[0]].concat(), [b"ng ", names[1], b" no"].concat());
    assert_eq!(report, [line(b"unpack ok"), line(&made), line(&refused), FLUSH.into()].concat());
    assert_eq!(commands.made(&report), Some(vec![&commands.updates[0]]));
}

#[tokio::test]
async fn waiting_packs_share_the_disk_that_uploads_have() {
    let (it, settings) =
        (Served::new().await, Settings { upload_disk_bytes: 8 << 20, ..Settings::default() });
    let store =
        Store::new(it.store.metadata().clone(), tessera_objects::Objects::in_memory(), settings);
    let spool = || {
        let mut spool = Spool::of_push(&store, it.repository.id);
        spool.write(&vec![0; 3 << 20]).and_then(|()| spool.into_bytes())
    };
    let first = spool().unwrap();
    assert!(matches!(spool(), Err(tessera_git::Error::Store(StoreError::SpoolFull))));
    drop(first);
    spool().unwrap();
}

#[tokio::test]
async fn a_thin_pack_is_taken_though_git_is_asked_for_none() {
    let it = Served::new().await;
    let text = |lines| String::from_iter((1..=lines).map(|n| format!("{n}\n")));
    it.put(&[("table", it.inline(text(5000)).await)]).await;
    it.fetch().await.unwrap();
    it.git("seq 5001 > table; git commit -qam More");
    it.push().await.unwrap();
    assert_eq!(it.tree().await.get("table").await.unwrap(), Some(it.inline(text(5001)).await));
}
