//! The text in which a client carries a file's [`VerifiedPrefix`] from one request to the next.

use std::time::Duration;

use axum::http::HeaderMap;
use tessera_accounts::Signer;
use tessera_chunking::Prefix;
use tessera_runtime::Timestamp;
use tessera_store::VerifiedPrefix;

const HEADER: &str = "x-tessera-prefix";
const STATES_HEADER: &str = "x-tessera-hash-states";
const PURPOSE: &str = "prefix of a file";
const LIFETIME: Duration = Duration::from_secs(24 * 3600);

pub(super) fn write(signer: &Signer, prefix: &VerifiedPrefix) -> String {
    let text = serde_json::to_string(prefix).expect("it serializes");
    signer.sign(PURPOSE, &signer.seal_text(&text), Timestamp::now() + LIFETIME)
}

/// The prefix that a request shows. A false one counts as none, which costs its sender only time.
pub(super) fn shown(signer: &Signer, headers: &HeaderMap) -> Option<VerifiedPrefix> {
    let sealed = signer.verify(PURPOSE, headers.get(HEADER)?.to_str().ok()?).ok()?;
    serde_json::from_str(&signer.unseal_text(&sealed)?).ok()
}

/// The states that a request says the file's SHA-256 has. Malformed ones are left out likewise.
pub(super) fn claimed_states(headers: &HeaderMap) -> Vec<Prefix> {
    let text = headers.get(STATES_HEADER).and_then(|it| it.to_str().ok()).unwrap_or_default();
    text.split(',').filter_map(Prefix::from_text).collect()
}
