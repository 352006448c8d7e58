//! Signed, expiring URLs. The hub keeps no record of them, so none can be revoked.

use std::time::Duration;

use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use lab_data::Recipe;
use serde::{Deserialize, Serialize};

use crate::estate::now;
use crate::objects::Object;
use crate::refusal::Refusal;

/// What the bearer of a URL may do.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ticket {
    Download(Object),
    Upload {
        repository: u64,
        object: Object,
    },
    /// An upload to a mirror of `hub`.
    UploadFor {
        hub: String,
        repository: u64,
        object: Object,
    },
    /// A mirror's word that such an upload was whole.
    Arrived {
        repository: u64,
        object: Object,
    },
    Hash(Recipe),
    Part {
        upload: u64,
        part: u64,
    },
    Complete {
        repository: u64,
        object: Object,
        upload: u64,
        parts: u64,
    },
}

pub(crate) struct Signer {
    key: [u8; 32],
    lifetime: Duration,
}

impl Signer {
    /// The key follows from the operator's token, so URLs outlive a restart and work at mirrors.
    pub(crate) fn new(operator_token: &str, lifetime: Duration) -> Self {
        Self { key: blake3::derive_key("legacy hub URLs", operator_token.as_bytes()), lifetime }
    }

    pub(crate) fn url(&self, origin: &str, ticket: &Ticket) -> String {
        let content = serde_json::to_vec(&(now() + self.lifetime.as_secs(), ticket));
        let content = BASE64_URL_SAFE_NO_PAD.encode(content.expect("plain data"));
        format!("{origin}/storage/{content}?signature={}", self.sign(&content))
    }

    pub(crate) fn check(&self, content: &str, signature: Option<&str>) -> Result<Ticket, Refusal> {
        let refuse = |message| Refusal::new(StatusCode::FORBIDDEN, message);
        let (expiry, ticket): (u64, Ticket) = signature
            .and_then(|signature| blake3::Hash::from_hex(signature).ok())
            .filter(|signature| *signature == self.sign(content))
            .and_then(|_| BASE64_URL_SAFE_NO_PAD.decode(content).ok())
            .and_then(|content| serde_json::from_slice(&content).ok())
            .ok_or_else(|| refuse("The signature does not match"))?;
        if now() > expiry { Err(refuse("The URL has expired")) } else { Ok(ticket) }
    }

    fn sign(&self, content: &str) -> blake3::Hash {
        blake3::keyed_hash(&self.key, content.as_bytes())
    }
}
