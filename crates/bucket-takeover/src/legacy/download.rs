//! Reading one version of an object, in as many requests as that takes.
//!
//! Invariant (exact, fresh): every answer must show the ETag and the size of the first, whatever
//! condition was sent, and the bytes end at the stated length or in an error.

use std::ops::Range;

use futures::{StreamExt, stream};
use tessera_keyspace::Object;

use super::{Described, Download, Error, Legacy, Result, patiently};

/// How many answers in a row may break off before their first byte.
const FRUITLESS_ANSWERS: u32 = 3;

#[tessera_runtime::boxed]
impl Legacy {
    /// An object and all its bytes, as of one request.
    pub(crate) async fn fetch(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<Option<(Described, Download)>> {
        let found = patiently(|| self.server.get(bucket, key, None)).await?;
        Ok(found.map(|(described, pieces)| {
            let object = &described.object;
            let pieces = self.resuming((bucket, key), object, 0..object.size, pieces);
            (described, pieces)
        }))
    }

    /// A range of an object that has been described before.
    pub(crate) async fn read(
        &self,
        place: (&str, &str),
        object: &Object,
        range: Range<u64>,
    ) -> Result<Download> {
        if range.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let pieces = self.ask(place, object, range.clone()).await?;
        Ok(self.resuming(place, object, range, pieces))
    }

    async fn ask(
        &self,
        (bucket, key): (&str, &str),
        object: &Object,
        range: Range<u64>,
    ) -> Result<Download> {
        let is_same = |it: &Object| (&it.etag, it.size) == (&object.etag, object.size);
        match patiently(|| self.server.get(bucket, key, Some(range.clone()))).await {
            Ok(Some((described, pieces))) if is_same(&described.object) => Ok(pieces),
            Ok(_) | Err(Error::Refused { status: 416, .. }) => Err(Error::Changed),
            Err(error) => Err(error),
        }
    }

    fn resuming(
        &self,
        (bucket, key): (&str, &str),
        object: &Object,
        left: Range<u64>,
        pieces: Download,
    ) -> Download {
        let source = (self.clone(), bucket.to_owned(), key.to_owned(), object.clone());
        let next = |(source, mut left, mut pieces): (_, Range<u64>, Download)| async move {
            let (legacy, bucket, key, object): &(Self, String, String, Object) = &source;
            let mut fruitless = 0;
            while !left.is_empty() {
                let cause = match pieces.next().await {
                    Some(Ok(piece)) if piece.len() as u64 <= left.end - left.start => {
                        left.start += piece.len() as u64;
                        return Ok(Some((piece, (source, left, pieces))));
                    }
                    Some(Ok(_)) => return Err(Error::NoAnswer("it sent too many bytes".into())),
                    Some(Err(error)) => error,
                    None => Error::NoAnswer("it sent too few bytes".into()),
                };
                fruitless += 1;
                if fruitless > FRUITLESS_ANSWERS {
                    return Err(cause);
                }
                pieces = legacy.ask((bucket, key), object, left.clone()).await?;
            }
            Ok(None)
        };
        stream::try_unfold((source, left, pieces), next).boxed()
    }
}
