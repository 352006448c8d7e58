//! Uploads in parts, by S3's rules. [`tessera_store::Parts`] stores, hashes and joins the bytes.

use std::ops::Range;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt};
use md5::{Digest, Md5};
use tessera_accounts::Access;
use tessera_keyspace::{
    Algorithm, Checksum, Completion, Condition, Custody, Headers, Held, Listed, Object, Selection,
    Upload,
};
use tessera_metadata::{Effect, Effects};
use tessera_runtime::{Reserve, Timestamp, charge};
use tessera_store::{Chosen, Error as StoreError, FileId, Hashed, Part, Parts, UploadId};

use crate::copy::as_copy_refusal;
use crate::{
    Body, Bucket, Buckets, DeclaredBody, Digests, Error, ListingBounds, Portion, Reading,
    Requester, Result, Source, TAGGING, Write, checksum, hold,
};

/// The highest number that a part may have.
pub const MAX_PARTS: u32 = 10_000;
const SMALLEST_PART_BYTES: u64 = 5 << 20;
/// The most that the store takes for one file.
const LARGEST_OBJECT_BYTES: u64 = 2 << 40;
/// The most that a listed upload takes on the way to a reply.
const LISTED_UPLOAD_BYTES: usize = 8 << 10;

/// An upload for which one request has been authorised. It may have been completed.
#[derive(Clone)]
pub struct OpenUpload {
    /// Its bucket.
    pub bucket: Bucket,
    portion: Portion,
    key: String,
    id: UploadId,
    /// Its record when it was opened.
    pub record: Upload,
}

/// What is known of a stored part.
#[derive(Clone, Debug)]
pub struct PartInfo {
    /// Its number.
    pub number: u32,
    /// Its length in bytes.
    pub size: u64,
    /// When it was stored.
    pub modified: Timestamp,
    /// Its MD5 and its checksum.
    pub digests: Digests,
}

/// What a request to complete an upload says of a part.
#[derive(Clone, Debug)]
pub struct ChosenPart {
    /// Its number.
    pub number: u32,
    /// Its MD5.
    pub md5: [u8; 16],
    /// Its checksum.
    pub checksum: Option<Checksum>,
}

/// The parts and conditions in a request to complete an upload.
#[derive(Clone, Debug)]
pub struct Choice {
    /// The parts that make the object.
    pub parts: Vec<ChosenPart>,
    /// The object's length.
    pub size: Option<u64>,
    /// The object's checksum.
    pub checksum: Option<Checksum>,
    /// What the key must be.
    pub condition: Condition,
}

/// An upload that is being completed. Its parts are [`Chosen`], and then [`Hashed`].
pub struct Completing<P> {
    upload: OpenUpload,
    condition: Condition,
    completion: Completion,
    /// The number and the MD5 of each part.
    listed: Vec<(u32, [u8; 16])>,
    /// `None` if another request has completed it.
    parts: Option<P>,
}

impl PartInfo {
    fn of(part: &Part) -> Self {
        let digests = postcard::from_bytes(&part.label).expect("`put_part` wrote it");
        Self { number: part.number, size: part.size(), modified: part.created(), digests }
    }
}

#[tessera_runtime::boxed]
impl Buckets {
    /// An upload to a key of a bucket.
    pub async fn upload(
        &self,
        requester: &Requester,
        (bucket, key): (&str, &str),
        id: UploadId,
        access: Access,
    ) -> Result<OpenUpload> {
        let read = |bucket: Bucket| async move {
            let key = bucket.spelled(key).await?;
            let portion = bucket.layout.look_up(key).await?.map_err(|_| Error::NoSuchUpload)?;
            Ok((
                portion.keys.upload(key, id).await?.ok_or(Error::NoSuchUpload)?.value,
                portion,
                key,
            ))
        };
        let (bucket, (record, portion, key)) =
            self.open_with(requester, (bucket, access), read).await?;
        Ok(OpenUpload { bucket, portion, key: key.into(), id, record })
    }
}

#[tessera_runtime::boxed]
impl Bucket {
    /// Opens an upload. With an algorithm comes whether its object's checksum is to be one of its
    /// parts' checksums.
    pub async fn begin_upload(
        &self,
        key: &str,
        headers: Headers,
        checksum: Option<(Algorithm, bool)>,
    ) -> Result<UploadId> {
        let key = self.spelled(key).await?;
        if checksum.is_some_and(|(it, of_parts)| !of_parts && checksum::as_crc(it).is_none()) {
            return Err(Error::Invalid(
                "only a CRC can be taken of a whole object that comes in parts",
            ));
        }
        let (opened, portion) = (Timestamp::now(), hold(|| self.layout.make(key)).await?);
        let upload = Upload { opened, headers, checksum, completion: None, legacy_id: None };
        let open = || hold(|| portion.keys.open_upload(key, &upload));
        if !self.is_legacy(&portion).await? {
            return if upload.headers.contains_key(TAGGING) {
                Err(Error::Tags)
            } else {
                open().await
            };
        }
        // Our record comes first, so that the legacy bucket has no upload of ours that we do not know.
        let (ours, theirs) = (Effect::begin(), Effects::default());
        let id = Effects::ignoring(open()).await?;
        let forward =
            self.forward((&portion, key), Write::Open { headers: upload.headers.clone() });
        match theirs.watch(forward).await {
            Ok(Some(theirs)) => hold(|| portion.keys.pair_upload((key, id), &theirs)).await?,
            Ok(None) => {}
            Err(refusal) => {
                let (bucket, key) = (self.clone(), key.into());
                let upload = OpenUpload { bucket, portion, key, id, record: upload };
                if !theirs.may_have_written() && Effects::ignoring(upload.abort()).await.is_ok() {
                    ours.withdraw();
                }
                return Err(refusal);
            }
        }
        Ok(id)
    }

    /// The first `limit` entries of a listing of open uploads, which begins after the upload `after`
    /// of the selection's key, if that is given. Each has its id and the time at which it was opened.
    pub async fn uploads(
        &self,
        (selection, after): (Selection<'_>, Option<UploadId>),
        limit: usize,
    ) -> Result<Vec<Listed<(UploadId, Timestamp)>>> {
        // A client looks for its key as it has spelled it, so the names get the prefix's slashes back.
        let prefix = self.spelled(selection.prefix).await?;
        let slashes = &selection.prefix[..selection.prefix.len() - prefix.len()];
        let marker = selection.after.strip_prefix(slashes).unwrap_or(selection.after);
        let selection = Selection { prefix, after: marker, ..selection };
        let list = |portion: Portion, ListingBounds { limit, .. }| async move {
            let mut uploads =
                pin!(portion.keys.open_uploads(selection.prefix, (selection.after, after)));
            let mut entries = Vec::<Listed<_>>::new();
            while entries.len() < limit
                && let Some((key, id, upload)) = uploads.try_next().await?
            {
                let last = entries.last().map_or(selection.after, |last| &last.name);
                entries.push(match selection.common_prefix(&key) {
                    Some(common) if common <= last => continue,
                    Some(common) => Listed { name: common.into(), item: None },
                    None => Listed { name: key, item: Some((id, upload.opened)) },
                });
                charge(LISTED_UPLOAD_BYTES).await;
            }
            Ok(entries)
        };
        let mut entries = hold(|| self.layout.merge(selection, limit, list)).await?;
        entries.iter_mut().for_each(|entry| entry.name.insert_str(0, slashes));
        Ok(entries)
    }
}

#[tessera_runtime::boxed]
impl OpenUpload {
    /// Stores a part, whose number is from 1 to [`MAX_PARTS`].
    pub async fn put_part(&self, number: u32, body: Body) -> Result<PartInfo> {
        let (keys, key) = (&self.portion.keys, [&*self.key]);
        let (Held::Known(earlier) | Held::Unknown(earlier)) =
            hold(|| keys.look(&key)).await?.1.remove(0);
        let like = earlier.map(|it| FileId { repository: keys.repository(), sha256: it.sha256 });
        self.store_part(number, like, body).await
    }

    /// Makes a part of an object or a range of it. Its bytes are read for their MD5, and their chunks
    /// are shared.
    pub async fn copy_part(
        &self,
        number: u32,
        source: &Source,
        range: Option<Range<u64>>,
    ) -> Result<PartInfo> {
        let choose = |&Object { size, .. }: &Object| {
            Some(range.clone().unwrap_or(0..size)).filter(|range| range.end <= size)
        };
        let read = self.bucket.buckets.read(&self.bucket.requester, (source, true), choose);
        let (_, Reading { found, range, pieces }) = read.await.map_err(as_copy_refusal)?;
        let (size, pieces) = (range.end - range.start, pieces.err_into().boxed());
        let sha256 = found.object.sha256;
        let like = found.home.map(|home| FileId { repository: home.keys.repository(), sha256 });
        self.store_part(number, like, Body { size, claims: DeclaredBody::default(), pieces }).await
    }

    /// The first `limit` parts whose numbers are greater than `after`.
    pub async fn list_parts(&self, after: u32, limit: usize) -> Result<Vec<PartInfo>> {
        self.require_open()?;
        hold(|| self.parts().list(after).take(limit).map_ok(|it| PartInfo::of(&it)).try_collect())
            .await
    }

    /// Ends the upload, and gives up its parts.
    pub async fn abort(&self) -> Result<()> {
        if let Some(upload) = self.record.legacy_id.clone()
            && self.bucket.is_legacy(&self.portion).await?
        {
            self.bucket.forward((&self.portion, &self.key), Write::Abort { upload }).await?;
        }
        Reserve::open_to(self.end(None)).await?;
        self.clear_parts().await;
        Ok(())
    }

    /// The first step of completing the upload.
    pub async fn check(self, choice: Choice) -> Result<Completing<Chosen>> {
        if !choice.parts.is_sorted_by(|left, right| left.number < right.number) {
            return Err(Error::InvalidPartOrder);
        }
        let md5s = Vec::from_iter(choice.parts.iter().map(|part| part.md5));
        let etag = format!("{}-{}", hex::encode(Md5::digest(md5s.as_flattened())), md5s.len());
        let mut completion = Completion { etag, checksum: None, at: Timestamp::now() };
        let choose = |stored: &[&Part]| {
            completion.checksum = self.judge(&choice, stored)?;
            Ok::<_, Error>(choice.parts.iter().map(|part| part.number).collect())
        };
        let chosen = self.parts().choose(choose).await;
        let listed = choice.parts.iter().map(|part| (part.number, part.md5)).collect();
        Completing::after(chosen, self, (choice.condition, listed), completion).await
    }

    /// Refuses a choice that does not fit the `stored` parts. Returns the object's checksum.
    fn judge(&self, choice: &Choice, stored: &[&Part]) -> Result<Option<Checksum>> {
        let find = |chosen: &ChosenPart| {
            let at = stored.binary_search_by_key(&chosen.number, |part| part.number);
            let part = at.ok().map(|at| PartInfo::of(stored[at])).filter(
                |PartInfo { digests, .. }| {
                    digests.md5 == chosen.md5
                        && (chosen.checksum.is_none() || chosen.checksum == digests.checksum)
                },
            );
            part.ok_or(Error::InvalidPart(chosen.number))
        };
        let parts = choice.parts.iter().map(find).collect::<Result<Vec<_>>>()?;
        let (_, leading) = parts.split_last().ok_or(Error::Invalid("list at least one part"))?;
        if let Some(small) = leading.iter().find(|part| part.size < SMALLEST_PART_BYTES) {
            return Err(Error::PartTooSmall(small.number));
        }
        match parts.iter().map(|part| part.size).sum::<u64>() {
            size if size > LARGEST_OBJECT_BYTES => return Err(StoreError::TooLarge.into()),
            size if choice.size.is_some_and(|stated| stated != size) => {
                return Err(Error::Invalid("the parts do not add up to the size that was stated"));
            }
            _ => {}
        }
        let stated = choice.checksum.as_ref();
        let Some((algorithm, is_of_parts)) =
            self.record.checksum.or(stated.map(|it| (it.algorithm, it.parts.is_some())))
        else {
            return Ok(None);
        };
        let checksums = parts.iter().map(|part| {
            let checksum = part.digests.checksum.as_ref().filter(|it| it.algorithm == algorithm);
            checksum.map(|it| (it, part.size)).ok_or(Error::InvalidPart(part.number))
        });
        let whole =
            checksum::combine(algorithm, is_of_parts, &checksums.collect::<Result<Vec<_>>>()?);
        match stated.is_none_or(|it| (it.algorithm, &it.digest) == (algorithm, &whole.digest)) {
            true => Ok(Some(whole)),
            false => Err(Error::WrongDigest("checksum")),
        }
    }

    async fn store_part(
        &self,
        number: u32,
        like: Option<FileId>,
        mut body: Body,
    ) -> Result<PartInfo> {
        self.require_open()?;
        match (self.record.checksum, &body.claims.checksum) {
            (Some((wanted, _)), None) => {
                body.claims.checksum = DeclaredBody::taking(Some(wanted)).checksum
            }
            (Some((wanted, _)), Some((stated, _))) if wanted != *stated => {
                return Err(Error::Invalid("the upload was opened with another kind of checksum"));
            }
            _ => {}
        }
        let (size, (mut pieces, seen)) = (body.size, body.checked());
        let mut forward = None;
        if let Some(upload) = self.legacy_id().await? {
            let (bucket, part) =
                (&self.bucket, Write::Part { upload, number, digests: seen.clone() });
            let place = (&bucket.layout, &self.portion, &*self.key);
            forward = Some(bucket.upstream()?.forward(place, part, Some((size, &mut pieces))));
        }
        let label =
            || postcard::to_stdvec(seen.get().expect("the body has ended")).expect("it serializes");
        let refusal = |error| match error {
            StoreError::UploadEnded => Error::NoSuchUpload,
            error => error.into(),
        };
        let parts = self.parts();
        let stored = parts.store((number, size), like, pieces, label).await.map_err(refusal)?;
        // Whatever may refuse the part comes before it takes the place of an earlier one.
        hold(|| self.bucket.require_writer()).await?;
        if let Some(forward) = forward {
            forward.finish(None).await?;
        }
        Ok(PartInfo::of(&parts.add(stored).await.map_err(refusal)?))
    }

    /// The legacy bucket's id for the upload, unless the repository is frozen.
    async fn legacy_id(&self) -> Result<Option<String>> {
        match self.bucket.is_legacy(&self.portion).await? {
            true => self.record.legacy_id.clone().map(Some).ok_or(Error::NoSuchUpload),
            false => Ok(None),
        }
    }

    /// Whether a request from before the freeze has made the object, and its answer was lost.
    async fn was_completed_there(&self, etag: &str) -> Result<bool> {
        let Self { bucket, portion, key, record, .. } = self;
        if record.legacy_id.is_none() || hold(|| portion.keys.custody()).await? == Custody::Detached
        {
            return Ok(false);
        }
        let upstream = bucket.upstream()?;
        hold(|| upstream.has_completed((&bucket.layout, portion, key), record, etag)).await
    }

    /// Ends the upload, and changes no key.
    async fn end(&self, completion: Option<&Completion>) -> Result<()> {
        hold(|| async {
            let transaction = self.ending(completion.cloned()).await?;
            let outcome = self.bucket.buckets.0.store.metadata().commit(transaction).await?;
            outcome.is_committed().then_some(()).ok_or(Error::Contended)
        })
        .await
    }

    /// A transaction that ends the upload, unless it has ended.
    async fn ending(
        &self,
        completion: Option<Completion>,
    ) -> Result<tessera_metadata::Transaction> {
        let seen = self.portion.keys.upload(&self.key, self.id).await?;
        let seen = seen.filter(|it| it.value.completion.is_none()).ok_or(Error::NoSuchUpload)?;
        Ok(self.portion.keys.ending_upload((&self.key, self.id), &seen, completion))
    }

    /// What another request was told, if it has completed the upload with the same parts. That would
    /// explain any `refusal`.
    async fn completed_alike(&self, ours: &Completion, refusal: Error) -> Result<Completion> {
        let upload = hold(|| self.portion.keys.upload(&self.key, self.id)).await?;
        match upload.map(|upload| upload.value.completion) {
            Some(None) => Err(refusal),
            Some(Some(theirs)) if theirs.etag == ours.etag => {
                self.bucket.buckets.0.store.exclude_clones().await?;
                Ok(theirs)
            }
            _ => Err(Error::NoSuchUpload),
        }
    }

    /// What this has no time for, or fails to do, goes on by itself or is left to the collector.
    async fn clear_parts(&self) {
        let parts = self.parts();
        let clearing = tokio::spawn(Reserve::open_to(async move { parts.clear().await }));
        tokio::time::timeout(std::time::Duration::from_secs(1), clearing).await.ok();
    }

    fn require_open(&self) -> Result<()> {
        self.record.completion.is_none().then_some(()).ok_or(Error::NoSuchUpload)
    }

    fn parts(&self) -> Parts {
        self.portion.keys.parts(self.id)
    }
}

impl<P> Completing<P> {
    /// Goes on after a `step`, unless that failed for a reason of its own.
    async fn after(
        step: Result<P>,
        upload: OpenUpload,
        (condition, listed): (Condition, Vec<(u32, [u8; 16])>),
        completion: Completion,
    ) -> Result<Self> {
        let (parts, completion) = match step {
            Ok(parts) => (Some(parts), completion),
            Err(refusal) => (None, upload.completed_alike(&completion, refusal).await?),
        };
        Ok(Self { upload, condition, completion, listed, parts })
    }
}

#[tessera_runtime::boxed]
impl Completing<Chosen> {
    /// The second step. It waits for nothing if the parts came in order, and is long only if many
    /// came long before an earlier one.
    pub async fn hash(self) -> Result<Completing<Hashed>> {
        let Self { upload, condition, completion, listed, parts } = self;
        let Some(chosen) = parts else {
            return Ok(Completing { upload, condition, completion, listed, parts: None });
        };
        let hashed = Effects::ignoring(upload.parts().hash(chosen)).await.map_err(Error::from);
        Completing::after(hashed, upload, (condition, listed), completion).await
    }
}

#[tessera_runtime::boxed]
impl Completing<Hashed> {
    /// The last step, and the only one that changes anything: it makes the object.
    pub async fn finish(self) -> Result<Completion> {
        let Self { upload, condition, completion, listed, parts } = self;
        let Some(hashed) = parts else { return Ok(completion) };
        let finish = async {
            let (bucket, portion, key) = (&upload.bucket, &upload.portion, &*upload.key);
            let mut forward = None;
            if let Some(id) = upload.legacy_id().await? {
                let (etag, condition) = (completion.etag.clone(), condition.clone());
                let headers = upload.record.headers.clone();
                let write = Write::Complete { upload: id, parts: listed, etag, headers, condition };
                forward =
                    Some(bucket.upstream()?.forward((&bucket.layout, portion, key), write, None));
            }
            let file = upload.parts().join(hashed).await?;
            let Completion { etag, checksum, .. } = completion.clone();
            let (mut headers, modified) = (upload.record.headers.clone(), Timestamp::now());
            let has_tags = headers.remove(TAGGING).is_some();
            let object = Object {
                sha256: file.sha256(),
                size: file.size(),
                etag,
                modified,
                headers,
                checksum,
                epochs: Default::default(),
            };
            let ending = || async { upload.ending(Some(completion.clone())).await.map(Some) };
            let keys = &portion.keys;
            if let Some(forward) = forward
                && let Some(etag) =
                    bucket.name_file_there((keys, key), (&object, &file), forward, ending).await?
            {
                return Ok(etag);
            }
            let was_completed = match upload.was_completed_there(&object.etag).await {
                Ok(false) if has_tags && !bucket.waives_tags(key).await? => Err(Error::Tags),
                was_completed => was_completed,
            };
            match was_completed {
                Ok(false) => Ok(bucket
                    .name_file((keys, key, &condition), (object, file), ending)
                    .await?
                    .etag),
                was_completed => {
                    keys.roots().abandon(file).await;
                    was_completed?;
                    upload.end(Some(&completion)).await.map(|()| object.etag)
                }
            }
        };
        let etag = match finish.await {
            Ok(etag) => etag,
            Err(refusal) => return upload.completed_alike(&completion, refusal).await,
        };
        upload.clear_parts().await;
        Ok(Completion { etag, ..completion })
    }
}
