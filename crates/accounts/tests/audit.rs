//! No user's action runs without its entry in the audit log.

use std::cell::Cell;

use tessera_accounts::{Accounts, AuditLog, Scope};
use tessera_metadata::{MAX_BYTES, Metadata};

const OPERATOR_TOKEN: &str = "the-operators-token-0123456789";

#[tokio::test]
async fn only_the_operator_acts_when_the_store_refuses_the_entry() {
    let metadata = Metadata::in_memory(4);
    let accounts = Accounts::new(metadata.clone(), [OPERATOR_TOKEN]);
    let log = AuditLog::new(metadata, "node");
    let (_, ada) = accounts.create_token("ada", Scope::everything()).await.unwrap();
    // An entry of `MAX_BYTES` fits in no transaction.
    for (token, size, acts, entries) in
        [(&*ada, MAX_BYTES, false, 0), (OPERATOR_TOKEN, MAX_BYTES, true, 0), (&*ada, 1, true, 1)]
    {
        let caller = accounts.authenticate(token).await.unwrap().unwrap();
        let acted = Cell::new(false);
        let work = async { acted.set(true) };
        let outcome = log.record(&caller, "DELETE /", vec!["x".repeat(size)], work, |()| 200).await;
        assert_eq!((acted.get(), outcome.is_ok()), (acts, acts));
        assert_eq!(log.list(1, 10).await.unwrap().len(), entries);
    }
}
