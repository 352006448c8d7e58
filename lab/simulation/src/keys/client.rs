//! What clients of S3 do, and what they note of the answers.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use tessera_accounts::Access;
use tessera_buckets::{
    Body, Choice, ChosenPart, DeclaredBody, Error, Precondition, Requester, Result, Source,
};
use tessera_keyspace::{Condition, Headers, Selection};
use tokio::time::timeout;

use super::legacy::{UNLISTED, etag_of};
use super::{BUCKET, Gateway, Plot};
use crate::Promise;
use crate::dice::{below, chance, one_of};
use crate::promises::key_history::{Step, Version};

/// The S3 bridge drops a request after this long.
const LONGEST_HOLD: Duration = Duration::from_secs(19);
const NUMBER: &str = "x-amz-meta-number";

fn body(bytes: &Bytes) -> Body {
    let pieces = stream::iter([Ok(bytes.clone())]).boxed();
    Body { size: bytes.len() as u64, claims: DeclaredBody::default(), pieces }
}

fn source(key: &str, if_match: Option<String>) -> Source {
    let precondition = Precondition { if_match, ..Precondition::default() };
    Source { bucket: BUCKET.into(), key: key.into(), precondition }
}

/// The ETag of an object that came as this one part.
fn etag_in_parts(bytes: &[u8]) -> String {
    format!("{}-1", etag_of(&Md5::digest(bytes)))
}

impl Gateway {
    fn requester(&self) -> Requester {
        Requester { caller: self.node.caller.clone() }
    }
}

impl Plot {
    pub(super) fn new_version(&self, etag: String) -> (Version, Headers) {
        let number = self.tick() as usize;
        (Version { number, etag }, [(NUMBER.to_owned(), number.to_string())].into())
    }

    pub(super) async fn request(&self, gateway: &Gateway) {
        let (key, bytes) = (one_of(&self.keys), one_of(&self.contents));
        let condition = match below(6) {
            0 => Condition::Absent,
            1 => Condition::Present(Some(etag_of(&one_of(&self.contents)))),
            _ => Condition::None,
        };
        match below(14) {
            0..4 => self.put(gateway, (key, condition), bytes).await,
            4..6 => self.delete(gateway, key).await,
            6 => self.copy(gateway, (one_of(&self.keys), key), &bytes).await,
            7 => drop(self.upload(gateway, key, bytes).await),
            8..11 => drop(self.read(gateway, key).await),
            _ => drop(self.list(gateway, one_of(&["", "", "a/"]), one_of(&["", "", "/"])).await),
        }
    }

    /// Sends a write. Returns whether it was acknowledged.
    async fn write<T>(
        &self,
        (gateway, deed): (&Gateway, &'static str),
        (key, condition, version): (&str, &Condition, Option<Version>),
        request: impl AsyncFnOnce(&Requester) -> Result<T>,
    ) -> bool {
        let (step, requester) = (Step::Write(condition.clone(), version), gateway.requester());
        gateway.node.note(format_args!("{key}: {step:?}"));
        let place =
            self.histories.lock().entry(key.into()).or_default().send(step.clone(), self.tick());
        let effects = tessera_metadata::Effects::default();
        let outcome =
            timeout(LONGEST_HOLD, effects.watch(request(&requester))).await.map(|it| it.map(drop));
        gateway.node.note(format_args!("{key}: {outcome:?}"));
        let step = match &outcome {
            Ok(Ok(())) => Some(step),
            Ok(Err(Error::ConditionFailed | Error::NoSuchKey)) if *condition != Condition::None => {
                Some(Step::Refused(condition.clone()))
            }
            _ if effects.may_have_written() => return false,
            _ => None,
        };
        self.histories.lock().entry(key.into()).or_default().end(place, step, self.tick());
        let is_done = matches!(outcome, Ok(Ok(())));
        gateway.node.world().trace.count(deed, is_done.into());
        is_done
    }

    pub(super) async fn put(
        &self,
        gateway: &Gateway,
        (key, condition): (&str, Condition),
        bytes: Bytes,
    ) {
        let (version, headers) = self.new_version(etag_of(&bytes));
        let put = async |requester: &Requester| {
            gateway.buckets.put(requester, (BUCKET, key), (headers, &condition), body(&bytes)).await
        };
        self.write((gateway, "puts"), (key, &condition, Some(version)), put).await;
    }

    pub(super) async fn delete(&self, gateway: &Gateway, key: &str) {
        let delete = async |requester: &Requester| {
            let bucket = gateway.buckets.open(requester, BUCKET, Access::Write).await?;
            match chance(0.5) {
                true => bucket.delete_key(key, &Condition::None).await,
                false => {
                    bucket.delete_keys([key].into()).await?.pop().map_or(Ok(()), |it| Err(it.1))
                }
            }
        };
        self.write((gateway, "deletions"), (key, &Condition::None, None), delete).await;
    }

    /// Copies a key if it has these bytes. Onto itself, it must still have them when it is written.
    async fn copy(&self, gateway: &Gateway, (from, key): (&str, &str), bytes: &Bytes) {
        let ((version, headers), source) =
            (self.new_version(etag_of(bytes)), source(from, Some(etag_of(bytes))));
        let copy = async |requester: &Requester| {
            let bucket = gateway.buckets.open(requester, BUCKET, Access::Write).await?;
            bucket.copy(&source, (key, &Condition::None), (Some(headers), None), true).await
        };
        let condition =
            if from == key { Condition::Present(Some(etag_of(bytes))) } else { Condition::None };
        self.write((gateway, "copies"), (key, &condition, Some(version)), copy).await;
    }

    /// Sends one part, perhaps after another of its number, and asks up to twice to complete the upload.
    async fn upload(&self, gateway: &Gateway, key: &str, bytes: Bytes) -> Result<()> {
        let (version, headers) = self.new_version(etag_in_parts(&bytes));
        let (buckets, requester) = (&gateway.buckets, &gateway.requester());
        let id = buckets
            .open(requester, BUCKET, Access::Write)
            .await?
            .begin_upload(key, headers, None)
            .await?;
        let open =
            async |it: &Requester| buckets.upload(it, (BUCKET, key), id, Access::Write).await;
        if chance(0.3) {
            open(requester).await?.put_part(1, body(&one_of(&self.contents))).await.ok();
        }
        let md5 = open(requester).await?.put_part(1, body(&bytes)).await?.digests.md5;
        let parts = vec![ChosenPart { number: 1, md5, checksum: None }];
        let choice = Choice { parts, size: None, checksum: None, condition: Condition::None };
        let complete = async |requester: &Requester| {
            open(requester).await?.check(choice.clone()).await?.hash().await?.finish().await
        };
        let (began, condition) = (self.tick(), &Condition::None);
        let first = (key, condition, Some(version.clone()));
        if !self.write((gateway, "uploads in parts"), first, &complete).await {
            // This may only learn that the first request has made the object.
            let step = Step::Write(Condition::None, Some(version));
            let place =
                self.histories.lock().entry(key.into()).or_default().send(step.clone(), began);
            complete(&gateway.requester()).await?;
            self.histories.lock().entry(key.into()).or_default().end(
                place,
                Some(step),
                self.tick(),
            );
        }
        Ok(())
    }

    pub(super) async fn read(&self, gateway: &Gateway, key: &str) -> Result<()> {
        let (start, requester, source) = (self.tick(), gateway.requester(), source(key, None));
        let reading =
            match gateway.buckets.read(&requester, (&source, true), |it| Some(0..it.size)).await {
                Err(Error::NoSuchKey) => {
                    self.saw(gateway, key, Step::Read(None), start);
                    return Ok(());
                }
                read => read?.1,
            };
        let (object, world) = (reading.found.object, gateway.node.world());
        let number = object.headers.get(NUMBER).and_then(|it| it.parse().ok()).unwrap_or_default();
        self.saw(
            gateway,
            key,
            Step::Read(Some(Version { number, etag: object.etag.clone() })),
            start,
        );
        let bytes = reading.pieces.try_collect::<Vec<_>>().await?.concat();
        if ![etag_of(&bytes), etag_in_parts(&bytes)].contains(&object.etag) {
            world.violate(Promise::Exact, format!("{key} has other bytes than its ETag says"));
        }
        world.trace.count("reads", 1);
        Ok(())
    }

    /// Lists in pages of a few entries. Each page says something of every key in its range.
    pub(super) async fn list(
        &self,
        gateway: &Gateway,
        prefix: &str,
        delimiter: &str,
    ) -> Result<()> {
        let (limit, mut after) = (one_of(&[1, 2, 9]), String::new());
        loop {
            let (start, selection) = (self.tick(), Selection { prefix, delimiter, after: &after });
            let (_, page) =
                gateway.buckets.list_keys(&gateway.requester(), BUCKET, selection, limit).await?;
            let end = page.get(limit - 1).map(|last| last.name.clone());
            let names = [&*after].into_iter().chain(page.iter().map(|it| &*it.name));
            if !names.is_sorted_by(|one, next| one < next) {
                gateway
                    .node
                    .world()
                    .violate(Promise::Fresh, format!("after {after:?} came {page:?}"));
            }
            for key in self.keys.iter().filter(|key| key.starts_with(prefix)) {
                let name = selection.common_prefix(key).unwrap_or(key);
                let is_alone =
                    self.keys.iter().filter(|other| other.starts_with(name)).count() == 1;
                let step = match page.iter().find(|it| it.name == name).map(|it| &it.item) {
                    _ if *name <= *after || end.as_ref().is_some_and(|end| *name > **end) => {
                        continue;
                    }
                    None if *key == UNLISTED => continue,
                    None => Step::Listed(None),
                    Some(Some(object)) => Step::Listed(Some(object.etag.clone())),
                    Some(None) if is_alone => Step::Refused(Condition::Absent),
                    Some(None) => continue,
                };
                self.saw(gateway, key, step, start);
            }
            gateway.node.world().trace.count("pages listed", 1);
            let Some(end) = end else { return Ok(()) };
            after = end;
        }
    }

    fn saw(&self, gateway: &Gateway, key: &str, step: Step, start: u64) {
        gateway.node.note(format_args!("{key}: {step:?}"));
        let mut histories = self.histories.lock();
        let history = histories.entry(key.into()).or_default();
        let place = history.send(step.clone(), start);
        history.end(place, Some(step), self.tick());
    }
}
