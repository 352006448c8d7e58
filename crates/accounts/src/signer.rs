//! Signed, expiring values, for requests that cannot carry a user's token.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_runtime::{Timestamp, random};

use crate::{Error, MAX_ATTEMPTS, Result};

/// Leads every signed value, so that its layout can change.
const FORMAT: u8 = 1;

/// Made by the first node to start, and shared by all.
#[derive(Serialize, Deserialize)]
struct Secret([u8; 32]);

impl Record for Secret {
    const TABLE: &'static str = tessera_metadata::table!("signing-secret", First);
    const REPEATABLE: bool = true;
}

/// Signs values that any node of the same store can verify. It does not hide them.
#[derive(Clone)]
pub struct Signer {
    secret: [u8; 32],
}

#[tessera_runtime::boxed]
impl Signer {
    /// The table of the secret. A store that is restored without it makes a new one.
    pub const TABLE: &str = Secret::TABLE;

    /// Reads the store's secret, or creates it.
    pub async fn open(metadata: &Metadata) -> Result<Self> {
        let key = Key::<Secret>::new(Partition(0));
        for _ in 0..MAX_ATTEMPTS {
            if let Some(found) = metadata.get(&key).await? {
                return Ok(Self { secret: found.value.0 });
            }
            // Whoever wins, the next read finds their secret.
            let _ = metadata.put_if(&key, None, &Secret(random())).await?;
        }
        Err(Error::Contended)
    }

    /// Text that is safe in a URL or a header, and that is good for this `purpose` alone.
    pub fn sign<T: Serialize>(&self, purpose: &str, value: &T, expires: Timestamp) -> String {
        let mut bytes = postcard::to_stdvec(&(FORMAT, expires, value)).expect("values serialize");
        bytes.extend(self.signature(purpose, &bytes).as_bytes());
        URL_SAFE_NO_PAD.encode(bytes)
    }

    /// The value, if `text` was signed for this `purpose` and has not expired.
    pub fn verify<T: DeserializeOwned>(&self, purpose: &str, text: &str) -> Result<T> {
        let (value, expires) = self.verify_at_any_age(purpose, text)?;
        if Timestamp::now() < expires { Ok(value) } else { Err(Error::Expired) }
    }

    /// The value and when it expires, if `text` was signed for this `purpose`.
    pub fn verify_at_any_age<T: DeserializeOwned>(
        &self,
        purpose: &str,
        text: &str,
    ) -> Result<(T, Timestamp)> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| Error::BadSignature)?;
        // BLAKE3's hashes compare in constant time. Nothing is parsed until they match.
        let signed = match bytes.split_last_chunk::<32>() {
            Some((signed, signature)) if self.signature(purpose, signed) == *signature => signed,
            _ => return Err(Error::BadSignature),
        };
        // As in a stored record, last fields that an earlier release did not write read as empty.
        match postcard::from_bytes::<(u8, Timestamp, T)>(&[signed, &[0; 8]].concat()) {
            Ok((FORMAT, expires, value)) => Ok((value, expires)),
            _ => Err(Error::BadSignature),
        }
    }

    /// A key that all nodes share and that says nothing of the secret, for any other `purpose`.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        blake3::keyed_hash(&self.secret, purpose.as_bytes()).into()
    }

    fn signature(&self, purpose: &str, signed: &[u8]) -> blake3::Hash {
        // The zero keeps signing keys apart from those that `derive_key` hands out.
        blake3::keyed_hash(&self.derive_key(&format!("\0{purpose}")), signed)
    }
}
