//! Makes the hub hash a large file while it is still being sent, so that its shard is answered at once.
//!
//! This only saves time. The hub does whatever is left when the shard arrives.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_chunking::Prefix;
use tessera_xet::Shard;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::draft::{Draft, Placed};
use super::packer::Upload;

/// A file of up to this length is hashed in less time than one pack takes to arrive.
pub(super) const SMALLEST_FILE_BYTES: u64 = 64 << 20;
/// The hub lists all of an upload's pins for each stretch, so a file has at most this many.
const MOST_STRETCHES: u64 = 256;
const SHORTEST_STRETCH_BYTES: u64 = 32 << 20;
/// The hub is silent while it hashes one.
const LONGEST_STRETCH_BYTES: u64 = 2 << 30;
/// The hub takes no more for one stretch.
const MOST_STATES: usize = 7;

/// The states that our own SHA-256 has gone through since the last stretch. Clones share them.
#[derive(Clone, Default)]
pub(super) struct HashStates(Arc<Mutex<VecDeque<Prefix>>>);

impl HashStates {
    pub(super) fn note(&self, state: Prefix) {
        self.0.lock().push_back(state);
    }

    /// Takes those before `end`, and returns a few that divide the stretch evenly.
    fn take_until(&self, end: u64) -> Vec<Prefix> {
        let mut states = self.0.lock();
        let count = states.partition_point(|state| state.bytes() < end);
        let step = count / (MOST_STATES + 1) + 1;
        states.drain(..count).skip(step - 1).step_by(step).collect()
    }
}

pub(super) struct Follower {
    placed: mpsc::UnboundedSender<Vec<Placed>>,
    task: AbortOnDropHandle<Option<String>>,
}

#[tessera_runtime::boxed]
impl Follower {
    pub(super) fn start(upload: Arc<Upload>, file_bytes: u64, states: HashStates) -> Self {
        let (placed, receiver) = mpsc::unbounded_channel();
        let least_bytes = SHORTEST_STRETCH_BYTES.max(file_bytes / MOST_STRETCHES);
        let task =
            tokio::spawn(follow(upload, receiver, states, least_bytes.min(LONGEST_STRETCH_BYTES)));
        Self { placed, task: AbortOnDropHandle::new(task) }
    }

    /// Takes the file's next chunks.
    pub(super) fn add(&self, chunks: Vec<Placed>) {
        // The task ends early if the hub refuses.
        self.placed.send(chunks).ok();
    }

    /// The last prefix that the hub has given. Call it once every pack has arrived.
    pub(super) async fn finish(self) -> Option<String> {
        drop(self.placed);
        self.task.await.expect("following does not panic")
    }
}

async fn follow(
    upload: Arc<Upload>,
    mut placed: mpsc::UnboundedReceiver<Vec<Placed>>,
    states: HashStates,
    least_bytes: u64,
) -> Option<String> {
    let (mut on_their_way, mut prefix) = (upload.on_their_way.subscribe(), None);
    let (mut waiting, mut stretch) = (VecDeque::new(), Draft::default());
    // The hub does not hash a file that its repository has, so nothing is asked until one differs.
    let (mut has_new_chunks, mut arrived) = (false, Vec::new());
    let mut stated_bytes = 0;
    loop {
        let has_all_arrived = placed.is_closed();
        arrived.extend(std::iter::from_fn(|| placed.try_recv().ok()).flatten());
        has_new_chunks = has_new_chunks || arrived.iter().any(|(hash, ..)| upload.has_sent(hash));
        waiting.extend(arrived.drain(..));
        let unsent = on_their_way.borrow_and_update().clone();
        while stretch.bytes < LONGEST_STRETCH_BYTES
            && let Some(chunk) = waiting.pop_front_if(|(.., place)| !unsent.contains(&place.pack))
        {
            stretch.push(chunk);
        }
        if has_new_chunks && stretch.bytes >= least_bytes {
            stated_bytes += stretch.bytes;
            let states = states.take_until(stated_bytes);
            let files = vec![upload.describe(std::mem::take(&mut stretch))];
            let shard = Shard { files, packs: Vec::new() };
            match upload.api.extend_prefix(prefix.as_deref(), &shard, &states).await {
                Ok(longer) => prefix = Some(longer),
                Err(_) => break,
            }
        } else if has_all_arrived {
            break;
        } else {
            tokio::select! {
                more = placed.recv() => arrived.extend(more.into_iter().flatten()),
                _ = on_their_way.changed() => {}
            }
        }
    }
    prefix
}
