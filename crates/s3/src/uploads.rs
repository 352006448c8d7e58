//! Uploads in parts.

use std::time::Duration;

use futures::FutureExt;
use s3s::dto::{
    self, CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart,
    CopyPartResult, CreateMultipartUploadInput, CreateMultipartUploadOutput, ETag,
    ListMultipartUploadsInput, ListMultipartUploadsOutput, ListPartsInput, ListPartsOutput,
    MultipartUpload, Range, UploadPartCopyInput, UploadPartCopyOutput, UploadPartInput,
    UploadPartOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use tessera_accounts::Access;
use tessera_buckets::{
    Buckets, Choice, ChosenPart, Completing, Error, MAX_PARTS, OpenUpload, PartInfo, Requester,
    TAGGING,
};
use tessera_store::{Hashed, UploadId};

use crate::access::admitted;
use crate::checksums::{self, checksum_fields};
use crate::error::refusal;
use crate::listings::{Question, STORAGE_CLASS, owner, page_size};
use crate::objects::{copy_source, escape, fits_xml, time};

/// If hashing takes longer, the answer begins without it and is kept alive, as S3's own is. No client
/// would repeat the request often enough after a refusal, and some fail on an error inside a 200.
const LONGEST_SILENT_HASHING: Duration = Duration::from_secs(10);

pub(crate) async fn create(
    buckets: &Buckets,
    mut request: S3Request<CreateMultipartUploadInput>,
) -> S3Result<CreateMultipartUploadOutput> {
    let ((requester, options), input) = (admitted(&mut request), request.input);
    let algorithm = checksums::named_algorithm(&options)?;
    let is_of_parts = match options.get("x-amz-checksum-type") {
        None => algorithm != Some(tessera_keyspace::Algorithm::Crc64Nvme),
        Some(kind @ ("COMPOSITE" | "FULL_OBJECT")) if algorithm.is_some() => kind == "COMPOSITE",
        Some(_) => {
            return Err(s3_error!(
                InvalidRequest,
                "a checksum's type is COMPOSITE or FULL_OBJECT, and needs an algorithm"
            ));
        }
    };
    let (mut headers, checksum) =
        (options.object_headers()?, algorithm.map(|it| (it, is_of_parts)));
    // So the aws command carries the tags of a large object over to its copy.
    let tags = options.get(TAGGING).filter(|it| !it.is_empty());
    headers.extend(tags.map(|tags| (TAGGING.to_owned(), tags.to_owned())));
    let bucket = buckets.open(&requester, &input.bucket, Access::Write).await.map_err(refusal)?;
    let id = bucket.begin_upload(&input.key, headers, checksum).await.map_err(refusal)?;
    Ok(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: echo(input.key),
        upload_id: Some(hex::encode(id.0)),
        checksum_algorithm: algorithm.map(|it| checksums::name(it).into()),
        checksum_type: algorithm.map(|_| checksums::kind(is_of_parts).into()),
        ..Default::default()
    })
}

pub(crate) async fn put_part(
    buckets: &Buckets,
    mut request: S3Request<UploadPartInput>,
) -> S3Result<S3Response<UploadPartOutput>> {
    let (requester, options) = admitted(&mut request);
    let blob = (request.input.body.take(), request.input.content_length);
    let (body, input) = (checksums::body_of(&request, &options, blob)?, request.input);
    let number = part_number(input.part_number)?;
    let upload =
        open(buckets, &requester, [&input.bucket, &input.key, &input.upload_id], Access::Write)
            .await?;
    let part = upload.put_part(number, body).await.map_err(refusal)?;
    let mut output = UploadPartOutput { e_tag: etag(&part), ..Default::default() };
    checksums::write_fields(checksum_fields!(output), part.digests.checksum.as_ref());
    Ok(S3Response::new(output))
}

pub(crate) async fn copy_part(
    buckets: &Buckets,
    mut request: S3Request<UploadPartCopyInput>,
) -> S3Result<UploadPartCopyOutput> {
    let ((requester, options), input) = (admitted(&mut request), request.input);
    let range = match input.copy_source_range.as_deref().map(Range::parse) {
        None => None,
        Some(Ok(Range::Int { first, last: Some(last) })) => Some(first..last + 1),
        Some(_) => {
            return Err(s3_error!(InvalidArgument, "the range of a copy is bytes=FIRST-LAST"));
        }
    };
    let (number, source) =
        (part_number(input.part_number)?, copy_source(input.copy_source, &options)?);
    let upload =
        open(buckets, &requester, [&input.bucket, &input.key, &input.upload_id], Access::Write)
            .await?;
    let part = upload.copy_part(number, &source, range).await.map_err(refusal)?;
    let mut result = CopyPartResult {
        e_tag: etag(&part),
        last_modified: time(part.modified),
        ..Default::default()
    };
    checksums::write_fields(checksum_fields!(result), part.digests.checksum.as_ref());
    Ok(UploadPartCopyOutput { copy_part_result: Some(result), ..Default::default() })
}

pub(crate) async fn complete(
    buckets: &Buckets,
    mut request: S3Request<CompleteMultipartUploadInput>,
) -> S3Result<CompleteMultipartUploadOutput> {
    let ((requester, options), input) = (admitted(&mut request), request.input);
    let parts = input.multipart_upload.and_then(|it| it.parts).filter(|parts| !parts.is_empty());
    let parts = parts.ok_or_else(|| s3_error!(MalformedXML, "list at least one part"))?;
    let choice = Choice {
        parts: parts.into_iter().map(chosen).collect::<S3Result<_>>()?,
        size: input.mpu_object_size.map(|size| size as u64),
        checksum: checksums::stated(&options)?,
        condition: options.condition()?,
    };
    let (bucket, key) = (input.bucket, input.key);
    let upload =
        open(buckets, &requester, [&bucket, &key, &input.upload_id], Access::Write).await?;
    let kinds = options.get("x-amz-checksum-type").zip(upload.record.checksum);
    if kinds.is_some_and(|(stated, (_, is_of_parts))| stated != checksums::kind(is_of_parts)) {
        return Err(s3_error!(BadDigest, "the upload was opened with another type of checksum"));
    }
    let finish = async move |completing: Result<Completing<Hashed>, Error>| {
        let completion = completing.map_err(refusal)?.finish().await.map_err(refusal)?;
        let checksum = completion.checksum.as_ref();
        let mut output = CompleteMultipartUploadOutput {
            location: Some(format!("/{bucket}/{}", escape(&key))),
            bucket: Some(bucket),
            key: echo(key),
            e_tag: Some(ETag::Strong(completion.etag)),
            checksum_type: checksum.map(|it| checksums::kind(it.parts.is_some()).into()),
            ..Default::default()
        };
        checksums::write_fields(checksum_fields!(output), checksum);
        Ok(output)
    };
    let mut hashing = upload.check(choice).await.map_err(refusal)?.hash().boxed();
    match tokio::time::timeout(LONGEST_SILENT_HASHING, &mut hashing).await {
        Ok(hashed) => finish(hashed).await,
        Err(_) => {
            let future = Some(async move { finish(hashing.await).await }.boxed());
            Ok(CompleteMultipartUploadOutput { future, ..Default::default() })
        }
    }
}

pub(crate) async fn list_parts(
    buckets: &Buckets,
    requester: &Requester,
    input: ListPartsInput,
) -> S3Result<ListPartsOutput> {
    let (limit, after) =
        (page_size(input.max_parts)?, input.part_number_marker.unwrap_or(0).max(0));
    let upload =
        open(buckets, requester, [&input.bucket, &input.key, &input.upload_id], Access::Read)
            .await?;
    let mut parts = upload.list_parts(after as u32, limit + 1).await.map_err(refusal)?;
    let is_truncated = parts.len() > limit;
    parts.truncate(limit);
    let show = |part: &PartInfo| {
        let mut shown = dto::Part {
            part_number: Some(part.number as i32),
            size: Some(part.size as i64),
            e_tag: etag(part),
            last_modified: time(part.modified),
            ..Default::default()
        };
        checksums::write_fields(checksum_fields!(shown), part.digests.checksum.as_ref());
        shown
    };
    Ok(ListPartsOutput {
        bucket: Some(input.bucket),
        key: echo(input.key),
        upload_id: Some(input.upload_id),
        owner: owner(upload.bucket.name.owner()),
        storage_class: Some(STORAGE_CLASS.to_owned().into()),
        checksum_algorithm: upload.record.checksum.map(|it| checksums::name(it.0).into()),
        checksum_type: upload.record.checksum.map(|it| checksums::kind(it.1).into()),
        max_parts: Some(limit as i32),
        part_number_marker: Some(after),
        next_part_number_marker: parts.last().map(|last| last.number as i32),
        is_truncated: Some(is_truncated),
        parts: Some(parts.iter().map(show).collect()),
        ..Default::default()
    })
}

pub(crate) async fn list(
    buckets: &Buckets,
    requester: &Requester,
    input: ListMultipartUploadsInput,
) -> S3Result<ListMultipartUploadsOutput> {
    let texts = [&input.prefix, &input.delimiter, &input.key_marker];
    let question = Question::new(texts, input.max_uploads, input.encoding_type.is_some())?;
    let after =
        input.upload_id_marker.as_deref().filter(|id| !id.is_empty()).map(upload_id).transpose()?;
    let bucket = buckets.open(requester, &input.bucket, Access::Read).await.map_err(refusal)?;
    let entries =
        bucket.uploads((question.selection, after), question.limit + 1).await.map_err(refusal)?;
    let last_id = entries.iter().take(question.limit).next_back().and_then(|last| last.item);
    let page = question.page(entries, |key, (id, opened)| MultipartUpload {
        key: Some(key),
        upload_id: Some(hex::encode(id.0)),
        initiated: time(opened),
        owner: owner(bucket.name.owner()),
        storage_class: Some(STORAGE_CLASS.to_owned().into()),
        ..Default::default()
    });
    Ok(ListMultipartUploadsOutput {
        bucket: Some(input.bucket),
        prefix: Some(question.spell(question.selection.prefix)),
        delimiter: question.delimiter(),
        key_marker: Some(question.spell(question.selection.after)),
        upload_id_marker: input.upload_id_marker,
        max_uploads: Some(question.limit as i32),
        is_truncated: Some(page.next.is_some()),
        next_upload_id_marker: page.next.as_ref().and(last_id).map(|(id, _)| hex::encode(id.0)),
        next_key_marker: page.next.map(|last| question.spell(&last)),
        uploads: Some(page.items),
        common_prefixes: page.prefixes,
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}

pub(crate) async fn open(
    buckets: &Buckets,
    requester: &Requester,
    [bucket, key, id]: [&String; 3],
    access: Access,
) -> S3Result<OpenUpload> {
    buckets.upload(requester, (bucket, key), upload_id(id)?, access).await.map_err(refusal)
}

/// An answer repeats the request's key only if a client could still parse it.
fn echo(key: String) -> Option<String> {
    fits_xml(&key).then_some(key)
}

fn upload_id(text: &str) -> S3Result<UploadId> {
    hex::FromHex::from_hex(text).map(UploadId).map_err(|_| refusal(Error::NoSuchUpload))
}

fn part_number(number: i32) -> S3Result<u32> {
    let number = u32::try_from(number).ok().filter(|number| (1..=MAX_PARTS).contains(number));
    number.ok_or_else(|| s3_error!(InvalidArgument, "a part's number is from 1 to {MAX_PARTS}"))
}

fn chosen(mut part: CompletedPart) -> S3Result<ChosenPart> {
    let number = part_number(part.part_number.unwrap_or(0))?;
    let md5 = part.e_tag.as_ref().and_then(|etag| hex::FromHex::from_hex(etag.value()).ok());
    let md5 = md5.ok_or_else(|| refusal(Error::InvalidPart(number)))?;
    Ok(ChosenPart { number, md5, checksum: checksums::read_fields(checksum_fields!(part))? })
}

fn etag(part: &PartInfo) -> Option<ETag> {
    Some(ETag::Strong(hex::encode(part.digests.md5)))
}
