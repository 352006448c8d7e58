//! Who is asking. `s3s` checks the signature, and this sees to it that the signature covers the request.

use async_trait::async_trait;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::GetObjectInput;
use s3s::{S3Request, S3Result, s3_error};
use tessera_accounts::Caller;
use tessera_buckets::{Buckets, Requester};
use tessera_runtime::{Holder, identify};

use crate::Hosts;
use crate::error::refusal;
use crate::options::{Options, query, query_names};

/// As in S3. A lifetime in the wrong unit would otherwise open an object for years.
const LONGEST_PRESIGNED_SECONDS: u64 = 7 * 24 * 3600;

pub(crate) struct Keys {
    pub(crate) buckets: Buckets,
    pub(crate) hosts: Hosts,
}

impl Keys {
    /// Lets in a request whose signature, if it has one, is right.
    pub(crate) async fn admit<T>(&self, request: &mut S3Request<T>) -> S3Result<()> {
        let unsigned = || s3_error!(AccessDenied, "every bucket is private: sign the request");
        let (caller, _) =
            self.find(&request.credentials.as_ref().ok_or_else(unsigned)?.access_key).await?;
        identify(Holder::account(caller.name()));
        require_signed_headers(&request.headers, &request.uri)?;
        require_short_life(&request.uri)?;
        self.hosts.refuse_doubt(request)?;
        request.extensions.insert(Options::of(&request.headers, &request.uri)?);
        request.extensions.insert(Requester { caller });
        Ok(())
    }

    async fn find(&self, access_key_id: &str) -> S3Result<(Caller, String)> {
        let unknown =
            || s3_error!(InvalidAccessKeyId, "this access key is unknown, revoked or expired");
        self.buckets.access_key(access_key_id).await.map_err(refusal)?.ok_or_else(unknown)
    }
}

#[async_trait]
impl S3Auth for Keys {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        Ok(self.find(access_key_id).await?.1.into())
    }
}

#[async_trait]
impl S3Access for Keys {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let (operation, uri) = (context.s3_op().name().to_owned(), context.uri().clone());
        let options: &Options = context.extensions_mut().get().expect("it has been admitted");
        options.refuse_unknown(&operation, &uri)
    }

    /// `s3s` would refuse a file name that is not ASCII. `objects.rs` takes it from the query.
    async fn get_object(&self, request: &mut S3Request<GetObjectInput>) -> S3Result<()> {
        request.input.response_content_disposition = None;
        Ok(())
    }
}

/// Who sent a request that has been let in, and its options.
pub(crate) fn admitted<T>(request: &mut S3Request<T>) -> (Requester, Options) {
    let extensions = &mut request.extensions;
    extensions.remove().zip(extensions.remove()).expect("every request passes `Keys::admit`")
}

fn require_short_life(uri: &Uri) -> S3Result<()> {
    let is_short = |text: &str| text.parse().is_ok_and(|it: u64| it <= LONGEST_PRESIGNED_SECONDS);
    match query(uri).all(|(name, seconds)| name != "X-Amz-Expires" || is_short(&seconds)) {
        true => Ok(()),
        false => Err(s3_error!(
            AuthorizationQueryParametersError,
            "X-Amz-Expires must be at most a week, which is {LONGEST_PRESIGNED_SECONDS} seconds"
        )),
    }
}

/// Otherwise whoever holds a presigned PUT could add `x-amz-copy-source`, and so read any object.
fn require_signed_headers(headers: &HeaderMap, uri: &Uri) -> S3Result<()> {
    // A URL of version 2 signs all such headers.
    if query_names(uri).any(|name| name == "Signature") {
        // `s3s` leaves a parameter out of what is signed if it comes twice.
        let mut seen = std::collections::BTreeSet::new();
        return match query_names(uri).find(|name| !seen.insert(name.to_string())) {
            Some(_) => Err(s3_error!(AccessDenied, "a parameter that comes twice is not signed")),
            None => Ok(()),
        };
    }
    let authorization = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()).unwrap_or("");
    // `s3s` never compares the date of such a signature with the time.
    if authorization.starts_with("AWS ") {
        return Err(s3_error!(InvalidRequest, "sign requests with AWS4-HMAC-SHA256"));
    }
    let signed = match query_names(uri).any(|name| name == "X-Amz-Signature") {
        true => query(uri).find(|(name, _)| name == "X-Amz-SignedHeaders").map(|(_, list)| list),
        false => authorization
            .split_once("SignedHeaders=")
            .and_then(|it| it.1.split(',').next())
            .map(Into::into),
    };
    let is_signed =
        |name: &str| signed.iter().flat_map(|list| list.split(';')).any(|it| it == name);
    let mut names =
        headers.keys().map(|name| name.as_str()).filter(|name| name.starts_with("x-amz-"));
    match names.find(|name| *name != "x-amz-content-sha256" && !is_signed(name)) {
        Some(name) => Err(s3_error!(AccessDenied, "the header {name} was not signed")),
        None => Ok(()),
    }
}
