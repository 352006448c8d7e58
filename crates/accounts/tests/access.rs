//! Tokens grant what they should, and stop when they should.

use std::time::Duration;

use proptest::prelude::{any, prop_assert, proptest};
use tessera_accounts::{
    Access, Account, Accounts, Error, Origin, REVOCATION_DELAY, ReportedRights, Scope, Signer,
    Token, TokenId,
};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata};
use tessera_runtime::{Timestamp, simulation};

const HOUR: Duration = Duration::from_secs(3600);

#[tokio::test]
async fn a_scope_narrows_a_users_rights_and_never_widens_them() {
    let accounts = Accounts::new(Metadata::in_memory(4), []);
    accounts.add_member("lab", "ada", Access::Write).await.unwrap();
    let repositories = ["models/ada/a", "datasets/ada/a", "models/lab/b", "models/bob/c"];
    // For each repository, were it private: `w` to write, `r` only to read, `-` for neither.
    for (access, limits, expected) in [
        (Access::Write, &[][..], "www-"),
        (Access::Read, &[], "rrr-"),
        (Access::Write, &["lab"], "--w-"),
        (Access::Write, &["ada/a"], "w---"),
        (Access::Read, &["datasets/ada/a", "bob", "bob/c"], "-r--"),
    ] {
        let limits = limits.iter().map(|limit| limit.parse().unwrap()).collect();
        let scope = Scope { access, limits, expires: None };
        let (_, secret) = accounts.create_token("ada", scope).await.unwrap();
        let caller = accounts.authenticate(&secret).await.unwrap().unwrap();
        let rights = repositories.map(|name| {
            match (
                caller.may(Access::Read, name, Origin::Here),
                caller.may(Access::Write, name, Origin::Here),
            ) {
                (_, true) => 'w',
                (true, false) => 'r',
                (false, false) => '-',
            }
        });
        assert_eq!(String::from_iter(rights), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn revocation_is_immediate_on_its_node_and_prompt_on_others() {
    let metadata = Metadata::in_memory(4);
    let (here, there) = (Accounts::new(metadata.clone(), []), Accounts::new(metadata, []));
    let (id, secret) = here.create_token("ada", Scope::everything()).await.unwrap();
    for node in [&here, &there] {
        assert_eq!(node.authenticate(&secret).await.unwrap().unwrap().token_id(), id);
    }
    here.revoke(id).await.unwrap();
    assert!(here.authenticate(&secret).await.unwrap().is_none());
    tokio::time::sleep(REVOCATION_DELAY).await;
    assert!(there.caller(id).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_suspended_notices_a_revocation_at_once() {
    let _simulation = simulation::enter(0, None);
    let metadata = Metadata::in_memory(4);
    let (here, there) = (Accounts::new(metadata.clone(), []), Accounts::new(metadata, []));
    let (id, secret) = here.create_token("ada", Scope::everything()).await.unwrap();
    let caller = there.authenticate(&secret).await.unwrap().unwrap();
    here.revoke(id).await.unwrap();
    simulation::suspend(HOUR);
    assert!(!there.is_current(&caller));
    assert!(there.authenticate(&secret).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn tokens_and_signatures_expire() {
    let _simulation = simulation::enter(0, None);
    let metadata = Metadata::in_memory(4);
    let (signer, accounts) = (Signer::open(&metadata).await.unwrap(), Accounts::new(metadata, []));
    let expires = Timestamp::now() + HOUR;
    let scope = Scope { expires: Some(expires), ..Scope::everything() };
    let (_, secret) = accounts.create_token("ada", scope).await.unwrap();
    let signed = signer.sign("test", &7u8, expires);

    tokio::time::sleep(HOUR - Duration::from_millis(5)).await;
    assert!(accounts.authenticate(&secret).await.unwrap().is_some());
    assert_eq!(signer.verify::<u8>("test", &signed).unwrap(), 7);
    tokio::time::sleep(Duration::from_millis(10)).await;
    assert!(accounts.authenticate(&secret).await.unwrap().is_none());
    assert!(matches!(signer.verify::<u8>("test", &signed), Err(Error::Expired)));
}

#[tokio::test]
async fn adoption_undoes_disowning_but_neither_removal_nor_revocation() {
    let accounts = Accounts::new(Metadata::in_memory(4), []);
    let hash = Sha256::of(b"hf_old");
    let roles = [("lab".to_owned(), None)].into();
    let vouched = ReportedRights { user: "ada".into(), roles, ..ReportedRights::default() };
    let adopt = || accounts.adopt(hash, &vouched);
    let may_write = async || {
        let caller = accounts.authenticate("hf_old").await.unwrap();
        caller.map(|caller| caller.may(Access::Write, "models/lab/a", Origin::Here))
    };
    adopt().await.unwrap();
    assert_eq!(may_write().await, Some(true));
    accounts.remove_member("lab", "ada").await.unwrap();
    assert_eq!(may_write().await, Some(false));
    accounts.disown(TokenId::of(hash)).await.unwrap();
    assert_eq!(may_write().await, None);
    adopt().await.unwrap();
    assert_eq!(may_write().await, Some(false));
    accounts.revoke(TokenId::of(hash)).await.unwrap();
    adopt().await.unwrap();
    assert_eq!(may_write().await, None);
}

#[tokio::test]
async fn a_stated_limit_outlasts_a_release_that_rewrites_the_token_without_it() {
    let metadata = Metadata::in_memory(4);
    let accounts = Accounts::new(metadata.clone(), []);
    let (hash, whole) =
        (Sha256::of(b"hf_old"), ReportedRights { user: "ada".into(), ..ReportedRights::default() });
    let id = TokenId::of(hash);
    accounts.adopt(hash, &whole).await.unwrap();
    let unlimited = accounts.token(id).await.unwrap().unwrap();
    let limits = vec!["ada/allowed".parse().unwrap()];
    accounts.import(hash, &ReportedRights { limits, ..whole }).await.unwrap();

    let key = Key::<Token>::new(metadata.partition_of(&id.0)).with(id);
    assert!(metadata.get(&key).await.unwrap().is_some());
    metadata.put(&key, &unlimited).await.unwrap();
    let caller = accounts.authenticate("hf_old").await.unwrap().unwrap();
    assert!(caller.may(Access::Write, "models/ada/allowed", Origin::Legacy));
    assert!(!caller.may(Access::Read, "models/ada/secret", Origin::Legacy));
}

#[tokio::test]
async fn an_empty_setting_makes_nobody_an_operator() {
    let accounts = Accounts::new(Metadata::in_memory(4), ["", "root"]);
    assert!(accounts.authenticate("").await.unwrap().is_none());
    assert!(accounts.authenticate("root").await.unwrap().unwrap().may(
        Access::Write,
        "models/a/b",
        Origin::Here
    ));
}

#[test]
fn a_signature_is_good_for_one_store_one_purpose_and_one_text() {
    let open = |metadata: &Metadata| futures::executor::block_on(Signer::open(metadata)).unwrap();
    let metadata = Metadata::in_memory(1);
    let (signer, peer, stranger) =
        (open(&metadata), open(&metadata), open(&Metadata::in_memory(1)));
    let signed = signer.sign("download", &"secret plans", Timestamp::now() + HOUR);
    assert_eq!(peer.verify::<String>("download", &signed).unwrap(), "secret plans");
    assert!(peer.verify::<String>("upload", &signed).is_err());
    assert!(stranger.verify::<String>("download", &signed).is_err());

    proptest!(|(at in 0..signed.len(), cut in 0..3usize, patch in "[-_A-Za-z0-9=%]{0,3}", noise in any::<String>())| {
        let mut altered = signed.clone();
        altered.replace_range(at..signed.len().min(at + cut), &patch);
        prop_assert!(altered == signed || signer.verify::<String>("download", &altered).is_err());
        prop_assert!(signer.verify::<String>("download", &noise).is_err());
    });
}

#[tokio::test]
async fn what_the_operator_took_from_a_user_outlasts_a_rename_on_the_legacy_hub() {
    let accounts = Accounts::new(Metadata::in_memory(4), []);
    let organisations = ["left", "reads", "returned"];
    let adopt_as = async |user: &str| {
        let roles = organisations.map(|name| (name.to_owned(), Some(Access::Write))).into();
        let vouched = ReportedRights { user: user.to_owned(), roles, ..ReportedRights::default() };
        accounts.adopt(Sha256::of(b"hf_bob"), &vouched).await.unwrap();
    };
    let roles = async || {
        let roles = accounts.authenticate("hf_bob").await.unwrap().unwrap().roles();
        organisations.map(|name| roles.get(name).copied())
    };
    adopt_as("bob").await;
    accounts.create_shared("bob", Account::shared_user()).await.unwrap();
    for name in organisations {
        accounts.create_shared(name, Account::Organisation { is_local: false }).await.unwrap();
        accounts.remove_member(name, "bob").await.unwrap();
    }
    accounts.add_member("reads", "bob", Access::Read).await.unwrap();
    accounts.add_member("returned", "bob", Access::Write).await.unwrap();
    for name in ["bob", "robert", "rob"] {
        adopt_as(name).await;
        assert_eq!(roles().await, [None, Some(Access::Read), Some(Access::Write)], "as {name}");
    }

    accounts.create_shared("rob", Account::shared_user()).await.unwrap();
    for name in organisations {
        accounts.add_member(name, "rob", Access::Write).await.unwrap();
    }
    assert_eq!(roles().await, [Some(Access::Write); 3]);
}
