//! What the operator has taken from a user stays taken, whatever the legacy hub comes to call them.

use std::time::Duration;

use tessera_accounts::{Access, Account, Accounts, Origin, ReportedRights, Scope};
use tessera_chunking::Sha256;
use tessera_metadata::Metadata;

const READ: Option<Access> = Some(Access::Read);
const WRITE: Option<Access> = Some(Access::Write);

/// One user, whom the hub lets write in `lab`.
struct Lab {
    accounts: Accounts,
    id: Option<&'static str>,
}

impl Lab {
    async fn new(id: Option<&'static str>) -> Self {
        let accounts = Accounts::new(Metadata::in_memory(4), []);
        accounts.create_shared("lab", Account::Organisation { is_local: false }).await.unwrap();
        Self { accounts, id }
    }

    fn vouched(&self, user: &str) -> ReportedRights {
        let (roles, user_id) = ([("lab".into(), WRITE)].into(), self.id.map(str::to_owned));
        ReportedRights { user: user.into(), user_id, roles, ..ReportedRights::default() }
    }

    /// What a token may do in `lab`, once the hub has said this of it.
    async fn role_by(&self, token: &str, vouched: &ReportedRights) -> Option<Access> {
        self.accounts.adopt(Sha256::of(token.as_bytes()), vouched).await.unwrap();
        self.accounts.authenticate(token).await.unwrap().unwrap().roles().get("lab").copied()
    }

    async fn role_as(&self, token: &str, user: &str) -> Option<Access> {
        self.role_by(token, &self.vouched(user)).await
    }

    /// Gives a user this role, or removes them.
    async fn rule(&self, user: &str, role: Option<Access>) {
        // Rulings are dated to the millisecond.
        tokio::time::sleep(Duration::from_millis(5)).await;
        self.accounts.create_shared(user, Account::shared_user()).await.unwrap();
        match role {
            Some(role) => self.accounts.add_member("lab", user, role).await.unwrap(),
            None => self.accounts.remove_member("lab", user).await.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_limit_reaches_new_tokens_by_the_hubs_id_or_by_an_older_token() {
    for (id, limit) in [(Some("7"), None), (Some("7"), READ), (None, None), (None, READ)] {
        let lab = Lab::new(id).await;
        lab.role_as("first", "bob").await;
        lab.rule("bob", limit).await;
        if id.is_none() {
            lab.role_as("first", "robert").await;
        }
        for token in ["second", "third"] {
            assert_eq!(lab.role_as(token, "robert").await, limit, "with the id {id:?}");
        }
    }
}

#[tokio::test]
async fn a_removal_reaches_a_token_that_there_is_no_room_to_store() {
    let lab = Lab::new(Some("7")).await;
    lab.role_as("first", "bob").await;
    lab.rule("bob", None).await;
    let vouched = ReportedRights { is_limited: true, ..lab.vouched("robert") };
    let caller = lab.accounts.unrecorded_caller("second", &vouched).await.unwrap().unwrap();
    assert!(!caller.relies_on_legacy_hub(Access::Read, "models/lab/one", Origin::Legacy));
}

#[tokio::test]
async fn an_earlier_role_under_an_old_name_does_not_lift_a_limit() {
    for limit in [None, READ] {
        let lab = Lab::new(None).await;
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
async fn nor_does_a_later_one_that_was_meant_for_somebody_else() {
    let lab = Lab::new(Some("7")).await;
    for token in ["first", "second"] {
        lab.role_as(token, "bob").await;
    }
    lab.rule("bob", None).await;

    let (_, carls) = lab.accounts.create_token("carl", Scope::everything()).await.unwrap();
    lab.accounts.add_member("lab", "carl", Access::Write).await.unwrap();
    assert_eq!(lab.role_as("first", "carl").await, None);
    let carl = lab.accounts.authenticate(&carls).await.unwrap().unwrap();
    assert_eq!(carl.roles().get("lab").copied(), WRITE);

    lab.rule("dan", WRITE).await;
    let namesakes = [("dan".into(), Some("7".into()))].into();
    assert_eq!(
        lab.role_by("second", &ReportedRights { namesakes, ..lab.vouched("dan") }).await,
        None
    );
}

#[tokio::test]
async fn a_token_that_reports_a_rename_late_does_not_undo_a_later_role() {
    for limit in [None, READ] {
        let lab = Lab::new(Some("7")).await;
        for token in ["early", "late"] {
            lab.role_as(token, "bob").await;
        }
        lab.rule("bob", limit).await;
        assert_eq!(lab.role_as("early", "robert").await, limit);
        lab.rule("robert", WRITE).await;
        for (token, user) in [("late", "robert"), ("early", "rob"), ("new", "rob")] {
            assert_eq!(lab.role_as(token, user).await, WRITE, "{token} as {user}");
        }
    }
}
