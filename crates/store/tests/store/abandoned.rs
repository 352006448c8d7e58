//! Fetches from a frozen cell, whose readers stay or go.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use tessera_store::Settings;
use tokio::time::{sleep, timeout};

use crate::faulty::on_one_cell;
use crate::fixture::{MIB, noise, read, repository, write};

const WHILE: Duration = Duration::from_secs(5);

#[tokio::test(start_paused = true)]
async fn a_fetch_that_waits_for_its_turn_ends_with_its_last_reader_and_no_sooner() {
    let ((cell, writer), file) = (on_one_cell(Settings::default()), noise(1, 20 * MIB));
    let root = write(&writer, repository("a"), &file).await;
    // One fetch has its turn at a time. A new stream asks for two, of 4 MiB each.
    for (stays, fetched_mebibytes) in [(false, 4), (true, 8)] {
        let store = writer.reopen(Settings { read_memory_bytes: 1, ..Settings::default() });
        read(&store, &root, root.size - 1..root.size).await.unwrap();
        let frost = cell.frost.write().await;
        cell.sent_bytes.store(0, Relaxed);
        let mut reader = store.read(&root, 0..root.size);
        assert!(timeout(WHILE, reader.next()).await.is_err());
        let reader = stays.then_some(reader);
        drop(frost);
        sleep(WHILE).await;
        assert_eq!(cell.sent_bytes.load(Relaxed) / MIB, fetched_mebibytes);
        drop(reader);
        assert!(read(&store, &root, 0..root.size).await.unwrap() == file);
    }
}
