//! The checksum that goes with every PUT to S3, so that S3 refuses a body that was damaged on the way.
//!
//! `Content-MD5` is the only one that every server verifies, and `object_store` cannot send it. So
//! it is added to the finished request, which is then signed again: Amazon may refuse a request
//! whose `Content-MD5` the signature does not cover.

use std::sync::Arc;

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use md5::{Digest, Md5};
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::{Deserialize, Serialize};

use crate::Payload;

/// Which checksum a cell is sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Checksum {
    /// `Content-MD5`, which every S3 server verifies.
    #[default]
    Md5,
    /// `x-amz-checksum-crc64nvme`, which costs far less. A server that does not know it accepts any
    /// body, so `Content-MD5` goes with it until a reply has repeated it.
    // A debug build stored a GB in 3.5 processor seconds with it, and in 5.2 with MD5. It is off
    // because a server that ignores it is sent both. Choose it if yours verifies it (journal/trash.md).
    Crc64Nvme,
}

/// The value of `Content-MD5` for a body. It takes a core about 0.1 s for a full pack.
pub(crate) fn content_md5(payload: &Payload) -> String {
    let mut md5 = Md5::new();
    payload.iter().for_each(|part| md5.update(part));
    BASE64_STANDARD.encode(md5.finalize())
}

/// The extension of a request that is to be sent with `Content-MD5`.
#[derive(Clone)]
pub(crate) struct WithMd5 {
    pub(crate) digest: String,
    pub(crate) credential: Arc<AwsCredential>,
}

/// Makes HTTP clients that obey [`WithMd5`].
#[derive(Debug)]
pub(crate) struct Md5Connector {
    pub(crate) region: String,
}

#[derive(Debug)]
struct Md5Client {
    client: HttpClient,
    region: String,
}

impl HttpConnector for Md5Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Md5Client { client, region: self.region.clone() }))
    }
}

#[async_trait]
impl HttpService for Md5Client {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(WithMd5 { digest, credential }) = request.extensions_mut().remove() {
            request.headers_mut().insert("content-md5", digest.parse().expect("it is base64"));
            let signer =
                AwsAuthorizer::new(&credential, "s3", &self.region).with_sign_payload(false);
            let signed = signer.try_authorize(&mut request, None);
            signed.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        }
        self.client.execute(request).await
    }
}
