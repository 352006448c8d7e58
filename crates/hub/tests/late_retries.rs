//! A client that sleeps between two tries of a commit, as a closed laptop does.

use std::time::Duration;

use bytes::Bytes;
use tessera_accounts::{Accounts, Scope, Signer};
use tessera_catalog::RepositoryName;
use tessera_hub::{Announced, CommitHeader, Effect, Hub, Operation, Prepared};
use tessera_metadata::Metadata;
use tessera_objects::Objects;
use tessera_runtime::simulation;
use tessera_store::Store;
use tokio::time::sleep;

const NIGHT: Duration = Duration::from_secs(8 * 3600);

#[tokio::test(start_paused = true)]
async fn a_retry_after_a_night_undoes_no_correction_but_a_repeat_on_purpose_does() {
    let _simulation = simulation::enter(0, None);
    let metadata = Metadata::in_memory(4);
    let store = Store::new(metadata.clone(), Objects::in_memory(), Default::default());
    let signer = Signer::open(&metadata).await.unwrap();
    let hub = &Hub::new(store, Accounts::new(metadata, []), signer, Default::default());
    let (_, secret) = hub.accounts().create_token("ada", Scope::everything()).await.unwrap();
    let caller = &hub.authenticate(Some(&secret)).await.unwrap();
    let name: &RepositoryName = &"ada/model".parse().unwrap();
    hub.catalog().create(name, hub.catalog().new_id(name), true, "ada").await.unwrap();

    let prepare = async |text: &str| {
        let file =
            [Announced { path: "note".into(), size: text.len() as u64, sample: text.into() }];
        let placed = hub.preupload_unless_ignored(caller, (name, "main"), &file, None).await;
        Prepared::of(&file, &placed.unwrap())
    };
    let commit = async |text: &'static str, prepared| {
        let header = CommitHeader { title: "Save".into(), ..CommitHeader::default() };
        let mut draft = hub.begin_commit(caller, name, "main", header).await.unwrap();
        let put = Operation::Inline("note".into(), Bytes::from(text));
        hub.add_to_commit(&mut draft, put).await.unwrap();
        (draft.is_from_retrying_client, draft.prepared) = (true, prepared);
        match hub.effect_of(&mut draft).await.unwrap() {
            Effect::New => Ok(hub.finish_commit(draft).await.unwrap()),
            effect => Err(effect),
        }
    };
    let prepared = prepare("draft").await;
    let first_try = commit("draft", prepared).await.unwrap();
    commit("corrected", None).await.unwrap();
    let on_purpose = prepare("draft").await;
    sleep(NIGHT).await;
    assert_eq!(commit("draft", prepared).await, Err(Effect::Repeat(first_try)));
    assert!(commit("draft", on_purpose).await.is_ok());
}
