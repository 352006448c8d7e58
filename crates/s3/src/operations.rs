//! Every operation that we answer. Those on buckets and the deletions are short enough to be here.
//!
//! Deletions go in the audit log, as those of the Hub API do.

use std::collections::BTreeSet;

use async_trait::async_trait;
#[allow(clippy::wildcard_imports, reason = "each operation has two types of its own")]
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use serde_json::json;
use tessera_accounts::{Access, AuditLog};
use tessera_admission::Admission;
use tessera_buckets::{Buckets, Found, Precondition, Requester, Source};

use crate::access::admitted;
use crate::error::{of_kind, refusal};
use crate::listings::owner;
use crate::options::lists_annotations;
use crate::{listings, objects, uploads};

const MOST_DELETED_KEYS: usize = 1000;
const KEYS_PER_AUDIT_ENTRY: usize = 100;
const NO_ANNOTATIONS: &str = "<ListObjectAnnotationsOutput><Annotations/>\
    <AnnotationCount>0</AnnotationCount></ListObjectAnnotationsOutput>";

type Answer<T> = S3Result<S3Response<T>>;

pub(crate) struct Operations {
    pub(crate) buckets: Buckets,
    pub(crate) audit_log: AuditLog,
    pub(crate) admission: Option<Admission>,
}

impl Operations {
    async fn open(
        &self,
        requester: &Requester,
        name: &str,
        access: Access,
    ) -> S3Result<tessera_buckets::Bucket> {
        self.buckets.open(requester, name, access).await.map_err(refusal)
    }

    /// The bucket and what the key names, if it has that key.
    async fn open_at(
        &self,
        requester: &Requester,
        bucket: String,
        key: String,
    ) -> S3Result<(tessera_buckets::Bucket, Found)> {
        let source = Source { bucket, key, precondition: Precondition::default() };
        let read = self.buckets.read(requester, (&source, false), |_| Some(0..0));
        read.await.map(|(bucket, reading)| (bucket, reading.found)).map_err(refusal)
    }

    /// Runs the deletion of these keys, or with none of the bucket itself.
    async fn audited<T>(
        &self,
        requester: &Requester,
        (bucket, keys): (&str, &[&str]),
        deletion: impl Future<Output = tessera_buckets::Result<T>>,
    ) -> S3Result<T> {
        let subjects =
            keys.chunks(KEYS_PER_AUDIT_ENTRY).map(|keys| json!({ "bucket": bucket, "keys": keys }));
        let subjects = subjects.chain(keys.is_empty().then(|| json!({ "bucket": bucket })));
        let details = subjects.map(|subject| subject.to_string()).collect();
        let status = |outcome: &S3Result<T>| match outcome {
            Ok(_) => 200,
            Err(error) => error.status_code().map_or(500, |status| status.as_u16()),
        };
        // Some keys may have gone before others are refused.
        let log = if keys.len() > 1 {
            self.audit_log.clone().keeping_refusals()
        } else {
            self.audit_log.clone()
        };
        let (action, deletion) =
            (format!("DELETE s3://{bucket}"), async { deletion.await.map_err(refusal) });
        tessera_runtime::Reserve::open_to(log.record(
            &requester.caller,
            &action,
            details,
            deletion,
            status,
        ))
        .await
        .map_err(|error| of_kind(error.kind(), &error))?
    }
}

#[async_trait]
impl S3 for Operations {
    async fn create_bucket(
        &self,
        mut request: S3Request<CreateBucketInput>,
    ) -> Answer<CreateBucketOutput> {
        let ((requester, _), input) = (admitted(&mut request), request.input);
        if input
            .create_bucket_configuration
            .is_some_and(|it| it.bucket.is_some() || it.location.is_some())
        {
            return Err(s3_error!(NotImplemented, "directory buckets are not supported"));
        }
        if input.bucket == "health" {
            return Err(s3_error!(
                InvalidBucketName,
                "load balancers ask this address for /health/ready"
            ));
        }
        self.buckets.create(&requester, &input.bucket).await.map_err(refusal)?;
        Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{}", input.bucket)) }))
    }

    async fn delete_bucket(
        &self,
        mut request: S3Request<DeleteBucketInput>,
    ) -> Answer<DeleteBucketOutput> {
        let ((requester, _), name) = (admitted(&mut request), &request.input.bucket);
        let bucket = self.open(&requester, name, Access::Write).await?;
        self.audited(&requester, (name, &[]), bucket.delete()).await?;
        Ok(S3Response::new(DeleteBucketOutput {}))
    }

    async fn list_buckets(
        &self,
        mut request: S3Request<ListBucketsInput>,
    ) -> Answer<ListBucketsOutput> {
        let ((requester, _), input) = (admitted(&mut request), request.input);
        let mut buckets = self.buckets.list(&requester).await.map_err(refusal)?;
        let [prefix, after] =
            [&input.prefix, &input.continuation_token].map(|it| it.as_deref().unwrap_or(""));
        buckets.retain(|(name, _)| name.starts_with(prefix) && **name > *after);
        let limit = input.max_buckets.map_or(usize::MAX, |most| most.max(1) as usize);
        let continuation_token = (buckets.len() > limit).then(|| buckets[limit - 1].0.clone());
        let show = |(name, made)| Bucket {
            name: Some(name),
            creation_date: objects::time(made),
            bucket_region: None,
        };
        let (buckets, owner) = (
            Some(buckets.into_iter().take(limit).map(show).collect()),
            owner(requester.caller.name()),
        );
        Ok(S3Response::new(ListBucketsOutput {
            buckets,
            continuation_token,
            owner,
            prefix: input.prefix,
        }))
    }

    async fn head_bucket(
        &self,
        mut request: S3Request<HeadBucketInput>,
    ) -> Answer<HeadBucketOutput> {
        self.open(&admitted(&mut request).0, &request.input.bucket, Access::Read).await?;
        Ok(S3Response::new(Default::default()))
    }

    /// No location means `us-east-1`, although a request may be signed for any region.
    async fn get_bucket_location(
        &self,
        mut request: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        self.open(&admitted(&mut request).0, &request.input.bucket, Access::Read).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_versioning(
        &self,
        mut request: S3Request<GetBucketVersioningInput>,
    ) -> Answer<GetBucketVersioningOutput> {
        self.open(&admitted(&mut request).0, &request.input.bucket, Access::Read).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn get_bucket_acl(
        &self,
        mut request: S3Request<GetBucketAclInput>,
    ) -> Answer<GetBucketAclOutput> {
        let name =
            self.open(&admitted(&mut request).0, &request.input.bucket, Access::Read).await?.name;
        Ok(S3Response::new(GetBucketAclOutput {
            grants: private(name.owner()),
            owner: owner(name.owner()),
        }))
    }

    async fn get_object_acl(
        &self,
        mut request: S3Request<GetObjectAclInput>,
    ) -> Answer<GetObjectAclOutput> {
        let name = self
            .open_at(&admitted(&mut request).0, request.input.bucket, request.input.key)
            .await?
            .0
            .name;
        let (grants, owner) = (private(name.owner()), owner(name.owner()));
        Ok(S3Response::new(GetObjectAclOutput { grants, owner, request_charged: None }))
    }

    /// Only a legacy bucket's object can have tags. The aws command asks before it copies a large one.
    async fn get_object_tagging(
        &self,
        mut request: S3Request<GetObjectTaggingInput>,
    ) -> Answer<GetObjectTaggingOutput> {
        let ((requester, _), input) = (admitted(&mut request), request.input);
        let (bucket, found) = self.open_at(&requester, input.bucket, input.key.clone()).await?;
        let tags = bucket.tags(&input.key, &found).await.map_err(refusal)?.unwrap_or_default();
        let tag_set = form_urlencoded::parse(tags.as_bytes())
            .map(|(key, value)| Tag { key: Some(key.into()), value: Some(value.into()) })
            .collect();
        Ok(S3Response::new(GetObjectTaggingOutput { tag_set, ..Default::default() }))
    }

    /// No object has annotations, which the same command may ask for.
    async fn get_object(&self, mut request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        if !lists_annotations(&request.uri) {
            return objects::get(&self.buckets, self.admission.as_ref(), request).await;
        }
        self.open_at(&admitted(&mut request).0, request.input.bucket, request.input.key).await?;
        let (body, content_type) =
            (s3s::Body::from(NO_ANNOTATIONS.to_owned()).into(), Some("application/xml".into()));
        Ok(S3Response::new(GetObjectOutput {
            body: Some(body),
            content_type,
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, range, .. } = request.input.clone();
        let (headers, ..) = objects::read(&self.buckets, request, (bucket, key), range).await?;
        Ok(S3Response::with_headers(Default::default(), headers))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        objects::put(&self.buckets, request).await
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Answer<CopyObjectOutput> {
        objects::copy(&self.buckets, request).await
    }

    async fn delete_object(
        &self,
        mut request: S3Request<DeleteObjectInput>,
    ) -> Answer<DeleteObjectOutput> {
        let ((requester, options), input) = (admitted(&mut request), request.input);
        let (bucket, condition) =
            (self.open(&requester, &input.bucket, Access::Write).await?, options.condition()?);
        self.audited(
            &requester,
            (&input.bucket, &[&input.key]),
            bucket.delete_key(&input.key, &condition),
        )
        .await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        mut request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        let ((requester, _), input) = (admitted(&mut request), request.input);
        let Delete { objects, quiet } = input.delete;
        if !(1..=MOST_DELETED_KEYS).contains(&objects.len()) {
            return Err(s3_error!(MalformedXML, "list from 1 to {MOST_DELETED_KEYS} keys"));
        }
        let is_answered = |object| quiet != Some(true) || objection_to(object).is_some();
        if objects.iter().any(|object| is_answered(object) && !objects::fits_xml(&object.key)) {
            return Err(s3_error!(
                MalformedXML,
                "XML cannot hold a key with a control character: delete it by itself, or set Quiet"
            ));
        }
        let bucket = self.open(&requester, &input.bucket, Access::Write).await?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for object in objects {
            let (objection, key, version_id) =
                (objection_to(&object), Some(object.key), object.version_id);
            match objection {
                None => deleted.push(DeletedObject { key, version_id, ..Default::default() }),
                Some((code, message)) => {
                    errors.push(Error {
                        key,
                        version_id,
                        code: Some(code.into()),
                        message: Some(message.into()),
                    });
                }
            }
        }
        let keys = BTreeSet::from_iter(deleted.iter().filter_map(|object| object.key.as_deref()));
        if !keys.is_empty() {
            let listed = Vec::from_iter(keys.iter().copied());
            let deletion = bucket.delete_keys(keys);
            for (key, error) in self.audited(&requester, (&input.bucket, &listed), deletion).await?
            {
                let (key, error) = (Some(key), refusal(error));
                deleted.retain(|object| object.key != key);
                errors.push(Error {
                    key: key.filter(|key| objects::fits_xml(key)),
                    version_id: None,
                    code: Some(error.code().as_str().into()),
                    message: error.message().map(Into::into),
                });
            }
        }
        let deleted = (quiet != Some(true)).then_some(deleted);
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted,
            errors: Some(errors),
            request_charged: None,
        }))
    }

    async fn list_objects(
        &self,
        mut request: S3Request<ListObjectsInput>,
    ) -> Answer<ListObjectsOutput> {
        listings::first_version(&self.buckets, &admitted(&mut request).0, request.input)
            .await
            .map(S3Response::new)
    }

    async fn list_objects_v2(
        &self,
        mut request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        listings::second_version(&self.buckets, &admitted(&mut request).0, request.input)
            .await
            .map(S3Response::new)
    }

    async fn list_object_versions(
        &self,
        mut request: S3Request<ListObjectVersionsInput>,
    ) -> Answer<ListObjectVersionsOutput> {
        listings::versions(&self.buckets, &admitted(&mut request).0, request.input)
            .await
            .map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        uploads::create(&self.buckets, request).await.map(S3Response::new)
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
        uploads::put_part(&self.buckets, request).await
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Answer<UploadPartCopyOutput> {
        uploads::copy_part(&self.buckets, request).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        uploads::complete(&self.buckets, request).await.map(S3Response::new)
    }

    async fn abort_multipart_upload(
        &self,
        mut request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let ((requester, _), input) = (admitted(&mut request), request.input);
        let names = [&input.bucket, &input.key, &input.upload_id];
        uploads::open(&self.buckets, &requester, names, Access::Write)
            .await?
            .abort()
            .await
            .map_err(refusal)?;
        Ok(S3Response::new(Default::default()))
    }

    async fn list_parts(&self, mut request: S3Request<ListPartsInput>) -> Answer<ListPartsOutput> {
        uploads::list_parts(&self.buckets, &admitted(&mut request).0, request.input)
            .await
            .map(S3Response::new)
    }

    async fn list_multipart_uploads(
        &self,
        mut request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        uploads::list(&self.buckets, &admitted(&mut request).0, request.input)
            .await
            .map(S3Response::new)
    }
}

/// The grants of the `private` ACL.
fn private(owner: &str) -> Option<Vec<Grant>> {
    let (name, type_) = (Some(owner.to_owned()), Type::from_static(Type::CANONICAL_USER));
    let grantee =
        Grantee { display_name: name.clone(), id: name, type_, email_address: None, uri: None };
    let permission = Some(Permission::from_static(Permission::FULL_CONTROL));
    Some(vec![Grant { grantee: Some(grantee), permission }])
}

/// The code and the message with which one entry of a batch is refused.
fn objection_to(object: &ObjectIdentifier) -> Option<(&'static str, &'static str)> {
    if object.key.len() > tessera_keyspace::MAX_KEY_BYTES {
        Some(("KeyTooLongError", "a key has at most 1,024 bytes"))
    } else if object.version_id.as_ref().is_some_and(|id| id != "null") {
        Some(("NoSuchVersion", "buckets keep no versions, so the only id is null"))
    } else if object.e_tag.is_some() || object.size.is_some() || object.last_modified_time.is_some()
    {
        Some(("NotImplemented", "a batch takes no conditions: use DeleteObject with If-Match"))
    } else {
        None
    }
}
