//! Limits that the legacy hub has not agreed to, as earlier releases recorded them.

use tessera_accounts::{Access, Account, Accounts, ReportedRights, Scope};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Partition, Record};

const READ: Option<Access> = Some(Access::Read);
const WRITE: Option<Access> = Some(Access::Write);

/// The hub lets everybody write in `lab`.
struct Lab(Accounts);

impl Lab {
    async fn new() -> Self {
        let accounts = Accounts::new(Metadata::in_memory(4), []);
        accounts.create_shared("lab", Account::Organisation { is_local: false }).await.unwrap();
        Self(accounts)
    }

    /// What a token may do in `lab`, once the hub has said that it is this user's.
    async fn role_as(&self, token: &str, user: &str) -> Option<Access> {
        let roles = [("lab".into(), WRITE)].into();
        let vouched = ReportedRights { user: user.into(), roles, ..ReportedRights::default() };
        self.0.adopt(Sha256::of(token.as_bytes()), &vouched).await.unwrap();
        self.0.authenticate(token).await.unwrap().unwrap().roles().get("lab").copied()
    }

    /// Gives a user this role, or removes them.
    async fn rule(&self, user: &str, role: Option<Access>) {
        self.0.create_shared(user, Account::shared_user()).await.unwrap();
        match role {
            Some(role) => self.0.add_member("lab", user, role).await.unwrap(),
            None => self.0.remove_member("lab", user).await.unwrap(),
        }
    }

    async fn is_unsettled(&self) -> bool {
        self.0.has_unsettled_limit(|it| it == "lab").await.unwrap()
    }
}

#[tokio::test]
async fn a_known_token_takes_its_limit_to_a_new_name_whatever_role_that_had() {
    for limit in [None, READ] {
        let lab = Lab::new().await;
        lab.rule("bob", WRITE).await;
        lab.role_as("first", "robert").await;
        lab.rule("robert", limit).await;
        for (token, user) in [("first", "bob"), ("second", "bob"), ("second", "rob")] {
            assert_eq!(lab.role_as(token, user).await, limit, "{token} as {user}");
        }
        lab.rule("bob", WRITE).await;
        assert_eq!(lab.role_as("first", "bob").await, WRITE);
    }
}

#[tokio::test]
async fn a_limit_is_unsettled_until_the_hub_agrees_or_it_is_lifted() {
    let lab = Lab::new().await;
    lab.rule("bob", None).await;
    lab.rule("cat", READ).await;
    assert!(
        lab.is_unsettled().await && !lab.0.has_unsettled_limit(|it| it == "acme").await.unwrap()
    );
    lab.0.settle_limit("lab", "cat").await.unwrap();
    assert!(lab.is_unsettled().await);
    lab.rule("bob", WRITE).await;
    assert!(!lab.is_unsettled().await);
}

#[tokio::test]
async fn a_limit_on_a_user_who_is_not_the_hubs_needs_no_settling() {
    let lab = Lab::new().await;
    lab.0.create_token("carl", Scope::everything()).await.unwrap();
    lab.0.remove_member("lab", "carl").await.unwrap();
    assert!(!lab.is_unsettled().await);
}

#[derive(serde::Serialize, serde::Deserialize)]
struct IndexEntry;

impl Record for IndexEntry {
    const TABLE: &'static str = "limited-member";
}

#[tokio::test]
async fn a_node_that_starts_finds_the_limits_from_before_and_after_their_index() {
    let metadata = Metadata::in_memory(4);
    let start = || Accounts::new(metadata.clone(), []);
    let is_unsettled =
        async |name: &str| start().has_unsettled_limit(|it| it == name).await.unwrap();
    start().remove_member("lab", "bob").await.unwrap();
    // An earlier release made no entry.
    metadata.delete_all(Key::<IndexEntry>::new(Partition(0))).await.unwrap();
    assert!(!is_unsettled("acme").await);
    start().remove_member("acme", "cat").await.unwrap();
    assert!(is_unsettled("lab").await && is_unsettled("acme").await);
    start().settle_limit("lab", "bob").await.unwrap();
    assert!(!is_unsettled("lab").await && is_unsettled("acme").await);
}
