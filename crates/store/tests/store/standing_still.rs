//! Readers that nobody polls, as in `buffered` while its loop's body waits.

use std::pin::pin;
use std::time::Duration;

use tessera_store::Settings;
use tokio::time::timeout;

use crate::faulty::on_one_cell;
use crate::fixture::{MIB, cold, noise, repository, write};

const GET_TIME: Duration = Duration::from_millis(10);

#[tokio::test(start_paused = true)]
async fn a_reader_that_stands_still_while_it_loads_a_table_holds_up_no_other() {
    let ((cell, writer), file) = (on_one_cell(Settings::default()), noise(1, MIB));
    let (roots, store) = ([write(&writer, repository("a"), &file).await], cold(&writer));
    *cell.each_get_takes.lock() = GET_TIME;
    let mut still = pin!(store.read_together(&roots));
    assert!(timeout(GET_TIME / 2, &mut still).await.is_err());
    let other = timeout(100 * GET_TIME, store.read_together(&roots)).await;
    assert!(other.expect("it waits for the first reader").unwrap() == [file]);
}
