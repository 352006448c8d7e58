//! Clients of S3 that never retry, and the record of what they were told about each key.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use lab_cluster::Minio;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ClientOptions, Error, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};

use super::BUCKET;
use crate::check::register::{Access, Action, Value};
use crate::history::{Id, Recorder};

const PATIENCE: Duration = Duration::from_secs(30);
const PART_BYTES: usize = 5 << 20;
const SIZES: [usize; 8] = [16, 900, 900, 40_000, 40_000, 700_000, 2_500_000, PART_BYTES + 70_000];

pub(super) fn connect(url: &str) -> Result<AmazonS3> {
    let client = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout(PATIENCE).with_allow_http(true))
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_access_key_id(Minio::ACCESS_KEY_ID)
        .with_secret_access_key(Minio::SECRET_ACCESS_KEY);
    Ok(client.with_endpoint(url).with_bucket_name(BUCKET).build()?)
}

/// Its length says which version it is, to a listing too. Most of it is shared with other versions.
fn content(Id(size): Id) -> Bytes {
    let mut bytes = vec![0; size as usize];
    let (own, shared) = bytes.split_at_mut(size.min(30_000) as usize);
    StdRng::seed_from_u64(size).fill_bytes(own);
    StdRng::seed_from_u64(0).fill_bytes(shared);
    bytes.into()
}

pub(super) struct Ledger {
    recorder: Arc<Recorder>,
    pub(super) keys: Vec<String>,
    pub(super) accesses: Mutex<BTreeMap<String, Vec<Access>>>,
    /// How many operations of each kind were answered.
    pub(super) counts: Mutex<BTreeMap<&'static str, u64>>,
    pub(super) wrong_bytes: Mutex<Vec<String>>,
    /// What was said in the place of an answer.
    pub(super) unanswered: Mutex<Vec<String>>,
    /// How many versions of about each size a key has had.
    versions: Mutex<HashMap<(String, usize), usize>>,
}

impl Ledger {
    pub(super) fn new(recorder: Arc<Recorder>, keys: Vec<String>) -> Self {
        let (accesses, counts, wrong_bytes, unanswered, versions) = Default::default();
        Self { recorder, keys, accesses, counts, wrong_bytes, unanswered, versions }
    }

    /// One operation, on one of these keys.
    pub(super) async fn act(&self, client: &AmazonS3, key: &str, random: &mut StdRng) {
        match random.random_range(0..12) {
            0..4 => self.put(client, key, SIZES[random.random_range(0..SIZES.len())]).await,
            4 => self.write((key, None), "deletions", client.delete(&key.into())).await,
            5..10 => drop(self.get(client, key, random.random_bool(0.3)).await),
            _ => {
                let folder = key.split_once('/').filter(|_| random.random_bool(0.7));
                drop(self.list(client, folder.map(|it| it.0)).await)
            }
        }
    }

    pub(super) async fn put(&self, client: &AmazonS3, key: &str, about_bytes: usize) {
        let extra = {
            let mut versions = self.versions.lock();
            let count = versions.entry((key.into(), about_bytes)).or_default();
            *count += 1;
            *count
        };
        // Each size has its own remainder, so that no two versions of a key have one length.
        let class = SIZES.iter().position(|it| *it == about_bytes).unwrap_or_default();
        let id = Id(((about_bytes / SIZES.len() + extra) * SIZES.len() + class) as u64);
        let (bytes, path) = (content(id), key.into());
        if bytes.len() <= PART_BYTES {
            return self.write((key, Some(id)), "puts", client.put(&path, bytes.into())).await;
        }
        let Ok(mut upload) = client.put_multipart(&path).await else { return };
        let parts = [bytes.slice(..PART_BYTES), bytes.slice(PART_BYTES..)];
        if futures::future::try_join_all(parts.map(|it| upload.put_part(it.into()))).await.is_ok() {
            self.write((key, Some(id)), "uploads in parts", upload.complete()).await;
        }
    }

    async fn write<T>(
        &self,
        (key, value): (&str, Value),
        kind: &'static str,
        request: impl Future<Output = object_store::Result<T>>,
    ) {
        let start_us = self.recorder.now_us();
        let (action, end_us, kind) = match request.await {
            Ok(_) => (Action::Write, self.recorder.now_us(), kind),
            // A 409, a 403 or a 404 must have had no effect.
            Err(
                Error::AlreadyExists { .. }
                | Error::PermissionDenied { .. }
                | Error::NotFound { .. },
            ) => {
                return self.count("writes refused");
            }
            Err(error) => {
                self.unanswered.lock().push(format!("a write of {key} failed: {error}"));
                (Action::LostWrite, u64::MAX, "writes without an answer")
            }
        };
        self.count(kind);
        self.add(key, Access { action, value, start_us, end_us });
    }

    pub(super) async fn get(&self, client: &AmazonS3, key: &str, is_range: bool) -> Result<()> {
        let start_us = self.recorder.now_us();
        let options = GetOptions::new().with_range(is_range.then_some(5..1_000_000));
        let found = match client.get_opts(&key.into(), options).await {
            Err(Error::NotFound { .. }) => None,
            found => Some(found?),
        };
        self.saw(key, found.as_ref().map(|it| Id(it.meta.size)), start_us);
        let Some(found) = found else { return Ok(()) };
        let (id, range) =
            (Id(found.meta.size), found.range.start as usize..found.range.end as usize);
        if found.bytes().await? != content(id).slice(range) {
            self.wrong_bytes.lock().push(format!("exact is broken: {key} of {} bytes", id.0));
        }
        self.count("reads");
        Ok(())
    }

    pub(super) async fn list(&self, client: &AmazonS3, folder: Option<&str>) -> Result<()> {
        let (start_us, prefix) = (self.recorder.now_us(), folder.map(Into::into));
        let listed =
            client.list(prefix.as_ref()).map_ok(|it| (it.location.to_string(), Id(it.size)));
        let listed: HashMap<_, _> = listed.try_collect().await?;
        let is_inside = |key: &&String| folder.is_none_or(|it| key.starts_with(&format!("{it}/")));
        for key in self.keys.iter().filter(is_inside) {
            self.saw(key, listed.get(key).copied(), start_us);
        }
        self.count("listings");
        Ok(())
    }

    fn saw(&self, key: &str, value: Value, start_us: u64) {
        self.add(
            key,
            Access { action: Action::Read, value, start_us, end_us: self.recorder.now_us() },
        );
    }

    fn add(&self, key: &str, access: Access) {
        self.accesses.lock().entry(key.into()).or_default().push(access);
    }

    fn count(&self, kind: &'static str) {
        *self.counts.lock().entry(kind).or_default() += 1;
    }
}
