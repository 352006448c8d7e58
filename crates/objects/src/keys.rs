//! A cell's access key and secret, which can be replaced while requests are under way.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

use crate::s3::misconfigured;
use crate::{Result, S3Settings};

pub(crate) struct Keys(Mutex<Arc<AwsCredential>>);

impl Keys {
    pub(crate) fn new(credential: AwsCredential) -> Self {
        Self(Mutex::new(credential.into()))
    }

    /// Returns whether that changes anything.
    pub(crate) fn replace(&self, credential: AwsCredential) -> bool {
        let credential = Arc::new(credential);
        std::mem::replace(&mut *self.0.lock(), credential.clone()) != credential
    }
}

/// The keys that `settings` give, if they give any.
pub(crate) fn credential(settings: &S3Settings) -> Result<Option<AwsCredential>> {
    match (settings.access_key_id.clone(), settings.secret_access_key.clone()) {
        (Some(key_id), Some(secret_key)) => {
            Ok(Some(AwsCredential { key_id, secret_key, token: None }))
        }
        (None, None) => Ok(None),
        _ => Err(misconfigured("give both an access key and its secret, or neither")),
    }
}

#[async_trait]
impl CredentialProvider for Keys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(self.0.lock().clone())
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Keys")
    }
}
