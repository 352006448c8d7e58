//! Records each new file where later uploads can find it, to deduplicate against it. A failure here costs
//! only space.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use tokio::time::timeout;

use crate::hint::Samples;
use crate::recent::SMALLEST_FILE_BYTES;
use crate::{FileId, Recent, Store};

/// How long a file that is saved waits for its hints. They lie all over the metadata, of which any part may be slow.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// How widely a new file is advertised to other repositories, which depends on whether its own had a similar
/// one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Novelty {
    /// They have lately been told of a like file in its repository.
    None,
    /// They were told of one some time ago.
    Reminder,
    /// Its repository has no other file of about its size.
    First,
}

impl Novelty {
    pub(crate) fn of(recent: &Recent, size: u64) -> Self {
        if size < SMALLEST_FILE_BYTES || !recent.should_advertise(size) {
            Self::None
        } else if recent.of_like_size(size).next().is_some() {
            Self::Reminder
        } else {
            Self::First
        }
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Lets later files find this one while it is being `saved`, so that they can find it at once. If that takes
    /// much longer, it goes on after this returns.
    pub(crate) async fn advertise_beside<T: Send>(
        &self,
        saved: BoxFuture<'_, T>,
        file: (FileId, u64),
        samples: Samples,
        novelty: Novelty,
    ) -> T {
        let store = self.clone();
        let advertise = async move { store.advertise(file, samples, novelty).await };
        match select(saved, advertise.boxed()).await {
            Either::Left((outcome, mut advertise)) => {
                if timeout(LONGEST_WAIT, &mut advertise).await.is_err() {
                    tokio::spawn(advertise);
                }
                outcome
            }
            Either::Right(((), saved)) => saved.await,
        }
    }

    async fn advertise(&self, (file, size): (FileId, u64), samples: Samples, novelty: Novelty) {
        let has_no_predecessor = novelty == Novelty::First && !samples.has_inherited;
        let by_chunks = async {
            let earlier = self.write_hints(file, samples).await;
            if has_no_predecessor {
                self.advertise_base(file, size, &earlier).await;
            }
        };
        let by_size = async {
            if novelty >= Novelty::Reminder {
                self.advertise_repository(file, size).await;
            }
        };
        let by_length = async {
            if has_no_predecessor {
                self.advertise_length(file, size).await;
            }
        };
        futures::join!(by_chunks, by_size, by_length);
    }
}
