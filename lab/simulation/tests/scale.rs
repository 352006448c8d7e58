//! Work on a whole store or a whole history reads no more than it must.

use std::time::Duration;

use lab_simulation::scale::{
    FirstStatus, Work, first_status, kill_and_resume, list_large_files, scrub_with_damage,
};

#[test]
fn the_first_status_of_a_large_store_does_not_read_its_packs() {
    let FirstStatus { never_counted, after_a_restart } = first_status(300_000);
    let (census, reads) = never_counted;
    assert!(census.estimated && reads.records <= 1000, "{census:?} {reads:?}");
    assert!(census.stored_bytes.abs_diff(300_000) < 30_000, "{census:?}");
    let (census, reads) = after_a_restart;
    assert_eq!((census.estimated, census.stored_bytes, reads.records), (false, 300_000, 1));
}

#[test]
fn the_first_status_of_a_small_store_is_exact() {
    let (census, _) = first_status(20_000).never_counted;
    assert_eq!((census.estimated, census.packs), (false, 20_000));
}

#[test]
fn a_page_of_large_files_in_use_costs_the_same_however_long_the_history() {
    let (short, long) = (list_large_files(300), list_large_files(1200));
    assert!(long.records < short.records * 5 / 4, "{short:?} {long:?}");
}

#[test]
fn damage_in_every_partition_costs_the_scrub_one_more_pass_however_slow() {
    for scan_time in [Duration::ZERO, Duration::from_secs(2 * 3600)] {
        let scrubbed = scrub_with_damage(160, scan_time);
        assert_eq!(scrubbed.passes_over_roots, 2.0, "{scan_time:?}");
        assert_eq!(scrubbed.reported_files, scrubbed.lost_files);
    }
}

#[test]
fn work_that_is_killed_and_resumed_reads_little_more() {
    for &work in Work::ALL {
        let (whole, both) = kill_and_resume(work, 2000, 80);
        assert!(both.count() * 5 <= whole.count() * 6, "{work:?} {whole:?} {both:?}");
    }
}
