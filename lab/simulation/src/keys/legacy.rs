//! A legacy bucket, as a node sees it through its [`Link`]. It has no fence: a write that its sender gave
//! up on may land at any later time. While faults strike, it also answers some whole GETs falsely.
//! Its listings can have the flaws of MinIO's.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use tessera_bucket_takeover::Obstacle;
use tessera_bucket_takeover::legacy::{Described, Download, Error, LegacyS3, Page, Result};
use tessera_buckets::{BodyPieces, Write};
use tessera_keyspace::{Condition, Headers, Listed, Object, Selection};
use tessera_runtime::Timestamp;

use crate::dice::{below, chance};
use crate::fault_profile::racing_stall;
use crate::link::{Failure, Kind, Link};

const PAGE_ENTRIES: usize = 2;
/// It stores and serves this key, but never lists it.
pub(super) const UNLISTED: &str = "a/1/below";

#[derive(Default)]
pub(crate) struct LegacyBucket {
    pub(super) is_off: bool,
    pub(super) lies: bool,
    /// Whether it is often so slow to apply a write that the sender gives up first.
    pub(super) lags: bool,
    /// Whether it forgets its tokens, and can go on in an inner folder only by one that it remembers.
    pub(super) forgets: bool,
    /// Whether it may yet cut one of a worker's pages short, even a first one, as if it were stopping.
    pub(super) may_cut_a_page: bool,
    objects: BTreeMap<String, (Object, Bytes)>,
    /// Each with its key, its headers and its parts.
    uploads: BTreeMap<String, (String, Headers, BTreeMap<u32, Bytes>)>,
    uploads_opened: usize,
}

pub(super) fn etag_of(bytes: &[u8]) -> String {
    hex::encode(Md5::digest(bytes))
}

fn refuse<T>(status: u16, code: &str) -> Result<T> {
    Err(Error::Refused { status, code: code.into() })
}

impl LegacyBucket {
    pub(super) fn put(
        &mut self,
        key: &str,
        (etag, headers): (String, Headers),
        bytes: Bytes,
    ) -> String {
        let modified = Timestamp(Timestamp::now().seconds() * 1000);
        let blank = Object::without_md5(Default::default(), bytes.len() as u64);
        self.objects
            .insert(key.into(), (Object { etag: etag.clone(), modified, headers, ..blank }, bytes));
        etag
    }

    fn describe(&self, key: &str) -> Option<(Described, Bytes)> {
        let (object, bytes) = self.objects.get(key)?.clone();
        let md5 = hex::FromHex::from_hex(&object.etag).ok();
        Some((
            Described { object, md5, has_kms_key: false, has_tags: false, has_odd_header: false },
            bytes,
        ))
    }

    fn judge(&self, key: &str, condition: &Condition) -> Result<()> {
        let judged = condition.judge(self.objects.get(key).map(|(object, _)| object));
        judged.or_else(|_| refuse(412, "PreconditionFailed"))
    }

    fn write(&mut self, key: &str, write: Write, body: Bytes) -> Result<String> {
        let no_upload = || refuse(404, "NoSuchUpload");
        match write {
            Write::Put { headers, condition, .. } => {
                self.judge(key, &condition)?;
                Ok(self.put(key, (etag_of(&body), headers), body))
            }
            Write::Copy { key: source, etag, headers, .. } => {
                self.judge(&source, &Condition::Present(Some(etag)))?;
                let bytes = self.objects[&source].1.clone();
                let headers = headers.unwrap_or_else(|| self.objects[&source].0.headers.clone());
                Ok(self.put(key, (etag_of(&bytes), headers), bytes))
            }
            Write::Delete { condition } => {
                self.judge(key, &condition)?;
                self.objects.remove(key);
                Ok(String::new())
            }
            Write::Open { headers } => {
                self.uploads_opened += 1;
                let id = self.uploads_opened.to_string();
                self.uploads.insert(id.clone(), (key.into(), headers, BTreeMap::new()));
                Ok(id)
            }
            Write::Part { upload, number, .. } => {
                let Some((_, _, parts)) = self.uploads.get_mut(&upload) else { return no_upload() };
                parts.insert(number, body.clone());
                Ok(etag_of(&body))
            }
            Write::Complete { upload, parts, etag, condition, .. } => {
                let Some((_, headers, stored)) = self.uploads.get(&upload).cloned() else {
                    return no_upload();
                };
                let find = |(number, md5): &(u32, [u8; 16])| {
                    stored.get(number).filter(|it| etag_of(it) == hex::encode(md5)).cloned()
                };
                let Some(chosen) = parts.iter().map(find).collect::<Option<Vec<_>>>() else {
                    return refuse(400, "InvalidPart");
                };
                self.judge(key, &condition)?;
                self.uploads.remove(&upload);
                Ok(self.put(key, (etag, headers), chosen.concat().into()))
            }
            Write::Abort { upload } => {
                self.uploads.remove(&upload).map_or_else(no_upload, |_| Ok(String::new()))
            }
        }
    }

    fn list(&self, selection: Selection<'_>) -> Page {
        let mut entries = Vec::<Listed>::new();
        for (key, (object, _)) in self
            .objects
            .iter()
            .filter(|(key, _)| key.starts_with(selection.prefix) && *key != UNLISTED)
        {
            let entry = match selection.common_prefix(key) {
                Some(common) => Listed { name: common.into(), item: None },
                None => Listed {
                    name: key.clone(),
                    item: Some(Object { headers: [].into(), ..object.clone() }),
                },
            };
            if *entry.name > *entries.last().map_or(selection.after, |last| &last.name) {
                entries.push(entry);
            }
        }
        let next = (entries.len() > PAGE_ENTRIES).then(|| entries[PAGE_ENTRIES - 1].name.clone());
        entries.truncate(PAGE_ENTRIES);
        Page { entries, next }
    }
}

/// Keeps bytes out of the trace.
struct Quiet<T>(T);

impl<T> Debug for Quiet<T> {
    fn fmt(&self, _: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Ok(())
    }
}

impl Link {
    async fn ask_bucket<T: Debug + Send + 'static>(
        &self,
        (kind, subject): (Kind<'_>, &str),
        question: impl FnOnce(&mut LegacyBucket) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let world = self.world.clone();
        let effect = async move {
            match &mut *world.legacy_bucket.lock() {
                LegacyBucket { is_off: true, .. } => Err(Error::Unreachable("it is off".into())),
                bucket => question(bucket),
            }
        };
        let (Kind::Read(verb, _) | Kind::Write(verb, _)) = kind;
        let answer = self.call(kind, || format!("legacy {verb} {subject}"), effect).await;
        answer.map_err(|failure| match failure {
            Failure::Refused => Error::Unreachable("refused".into()),
            Failure::Unknown => Error::NoAnswer("none came".into()),
        })?
    }
}

#[tessera_runtime::boxed]
impl LegacyS3 for Link {
    async fn head(&self, _: &str, key: &str) -> Result<Option<Described>> {
        let name = key.to_owned();
        let head = move |bucket: &mut LegacyBucket| Ok(bucket.describe(&name).map(|it| it.0));
        self.ask_bucket((Kind::Read("head", b"legacy"), key), head).await
    }

    async fn has_versions(&self, bucket: &str, key: &str) -> Result<bool> {
        Ok(self.head(bucket, key).await?.is_some())
    }

    async fn tags(&self, _: &str, _: &str) -> Result<String> {
        unreachable!("no object is described as having any")
    }

    async fn get(
        &self,
        _: &str,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<(Described, Download)>> {
        let name = key.to_owned();
        let get = move |bucket: &mut LegacyBucket| Ok(Quiet(bucket.describe(&name)));
        let Quiet(found) = self.ask_bucket((Kind::Read("get", b"legacy"), key), get).await?;
        let Some((described, mut bytes)) = found else { return Ok(None) };
        if let Some(Range { start, end }) = range {
            if end > bytes.len() as u64 {
                return Err(Error::Changed);
            }
            bytes = bytes.slice(start as usize..end as usize);
        } else if self.world.legacy_bucket.lock().lies && !self.world.is_calm() && chance(0.2) {
            self.world.trace.count("false answers of the legacy bucket", 1);
            match below(3) {
                0 => return Ok(None),
                1 if described.md5.is_some() => bytes = bytes.iter().map(|byte| !byte).collect(),
                _ => bytes.truncate(bytes.len() / 2),
            }
        }
        Ok(Some((described, stream::iter([Ok(bytes)]).boxed())))
    }

    async fn list(
        &self,
        _: &str,
        selection: Selection<'_>,
        token: Option<&str>,
        _: usize,
    ) -> Result<Page> {
        let texts = [selection.prefix, selection.delimiter, token.unwrap_or(selection.after)];
        let [prefix, delimiter, after] = texts.map(str::to_owned);
        let is_in_a_folder = after.strip_prefix(&prefix).is_some_and(|it| it.contains('/'));
        let (has_token, is_worker) = (token.is_some(), self.name.starts_with("worker"));
        let world = self.world.clone();
        let list = move |bucket: &mut LegacyBucket| {
            let mut page =
                bucket.list(Selection { prefix: &prefix, delimiter: &delimiter, after: &after });
            let is_stopping = bucket.may_cut_a_page && is_worker && chance(0.1);
            bucket.may_cut_a_page &= !is_stopping;
            if is_stopping || bucket.forgets && is_in_a_folder && (!has_token || chance(0.3)) {
                world.trace.count("listings cut short", 1);
                page.entries.truncate(below(PAGE_ENTRIES));
                page.next = None;
            }
            Ok(page)
        };
        self.ask_bucket((Kind::Read("list", b"legacy"), selection.prefix), list).await
    }

    async fn write(
        &self,
        _: &str,
        key: &str,
        write: &Write,
        body: Option<(u64, BodyPieces)>,
    ) -> Result<String> {
        let pieces = stream::iter(body.map(|(_, pieces)| pieces)).flatten();
        let pieces: Vec<Bytes> = pieces.try_collect().await.expect("a relay passes on no error");
        let (name, write) = (key.to_owned(), write.clone());
        let apply =
            move |bucket: &mut LegacyBucket| bucket.write(&name, write, pieces.concat().into());
        // The trial of the key takes many writes. If those failed too, few freezes would meet a fault.
        if key.contains("tessera-trial-") {
            return apply(&mut self.world.legacy_bucket.lock());
        }
        if self.world.legacy_bucket.lock().lags && !self.world.is_calm() && chance(0.4) {
            let world = self.world.clone();
            tokio::spawn(async move {
                tokio::time::sleep(racing_stall() * 2).await;
                let answer = apply(&mut world.legacy_bucket.lock());
                world.trace.note("legacy", format_args!("applies a write late: {answer:?}"));
            });
            return Err(Error::NoAnswer("it is slow".into()));
        }
        self.ask_bucket((Kind::Write("write", b"legacy"), key), apply).await
    }

    async fn features(&self, _: &str) -> Result<Vec<Obstacle>> {
        Ok(Vec::new())
    }

    async fn has_upload(&self, _: &str, _: &str, id: &str) -> Result<bool> {
        let id = id.to_owned();
        let look = move |it: &mut LegacyBucket| Ok(it.uploads.contains_key(&id));
        self.ask_bucket((Kind::Read("uploads", b"uploads"), ""), look).await
    }

    async fn open_uploads(&self, _: &str) -> Result<Vec<String>> {
        let list =
            |it: &mut LegacyBucket| Ok(it.uploads.values().map(|(key, ..)| key.clone()).collect());
        self.ask_bucket((Kind::Read("uploads", b"uploads"), ""), list).await
    }
}
