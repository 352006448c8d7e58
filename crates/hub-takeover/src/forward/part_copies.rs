//! Sends a file that comes in parts to the legacy hub while its later parts are still arriving.
//!
//! This only saves time, and only if all the parts come to one gateway. Otherwise the file is sent from
//! the store when its upload is completed.
//!
//! Invariant (saved): the legacy hub gets the last piece only once the very parts that it was sent have
//! made a root.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_catalog::Repository;
use tessera_hub::Object;
use tessera_legacy as legacy;
use tessera_store::{Part, PartId, RepositoryId, UploadId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Forwarding;
use super::early_copy::{EarlyCopy, hold_last_piece};

/// A proxy before the legacy hub would end a request that is silent for much longer.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// The uploads of which this gateway has lately stored a part.
#[derive(Default)]
pub(super) struct PartCopies(Mutex<BTreeMap<(RepositoryId, UploadId), Upload>>);

struct Upload {
    parts: watch::Sender<BTreeMap<u32, Part>>,
    last_part_at: Instant,
    copy: Option<EarlyCopy>,
}

#[tessera_runtime::boxed]
impl PartCopies {
    /// Takes note of a part that has been stored, of a file that has `count` of them.
    pub(super) fn note(
        self: &Arc<Self>,
        forwarding: &Forwarding,
        (repository, id): (&Repository, UploadId),
        (object, count): (Object, u32),
        part: Part,
    ) {
        let (key, mut uploads) = ((repository.id, id), self.0.lock());
        let upload = uploads.entry(key).or_insert_with(|| {
            tokio::spawn(self.clone().forget_when_idle(key));
            Upload { parts: watch::Sender::default(), last_part_at: Instant::now(), copy: None }
        });
        upload.last_part_at = Instant::now();
        if upload.parts.borrow().contains_key(&part.number) {
            (upload.parts, upload.copy) = Default::default();
        }
        upload.parts.send_modify(|parts| _ = parts.insert(part.number, part));
        // A balancer that deals the parts out to several gateways has shown that by now.
        let has_both = [1, 2].iter().all(|number| upload.parts.borrow().contains_key(number));
        if has_both && upload.copy.is_none() {
            let parts = upload.parts.subscribe();
            upload.copy = Some(begin(forwarding, repository, (object, count), parts));
        }
    }

    /// Call it once the parts with these ids have made a root. It ends any copy, well or not.
    pub(super) async fn finish(&self, key: (RepositoryId, UploadId), rooted: &[PartId]) {
        let Some(Upload { parts, copy: Some(copy), .. }) = self.0.lock().remove(&key) else {
            return;
        };
        if parts.borrow().values().map(Part::id).eq(rooted.iter().copied()) {
            copy.finish().await;
        }
    }

    async fn forget_when_idle(self: Arc<Self>, key: (RepositoryId, UploadId)) {
        loop {
            let end = {
                let mut uploads = self.0.lock();
                match uploads.get(&key).map(|upload| upload.last_part_at + LONGEST_PAUSE) {
                    Some(end) if end > Instant::now() => end,
                    _ => return drop(uploads.remove(&key)),
                }
            };
            sleep_until(end).await;
        }
    }
}

fn begin(
    forwarding: &Forwarding,
    repository: &Repository,
    (object, count): (Object, u32),
    parts: watch::Receiver<BTreeMap<u32, Part>>,
) -> EarlyCopy {
    let not_sent = |error: &dyn ToString| legacy::Error::NotSent { reason: error.to_string() };
    let store = forwarding.store.clone();
    let bytes_of = move |number| {
        let (store, mut parts) = (store.clone(), parts.clone());
        async move {
            let arrived = parts.wait_for(|parts| parts.contains_key(&number)).await;
            let bytes = arrived.map_err(|error| not_sent(&error))?[&number].read(&store);
            Ok::<_, legacy::Error>(bytes.map_err(move |error| not_sent(&error)))
        }
    };
    let body = stream::iter(1..=count).then(bytes_of).try_flatten().boxed();
    let (forwarding, repository) = (forwarding.clone(), repository.clone());
    EarlyCopy::spawn(move |rooted| async move {
        let body = hold_last_piece(body, object.size, rooted);
        Ok(forwarding.upload(&repository, object, body).await?)
    })
}
