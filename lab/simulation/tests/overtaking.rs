//! Whatever overtakes a request, and wherever, it is answered as if it had come before or after.

use lab_simulation::{
    Rival, failures_that_free_a_name, overtake_every_request, versions_kept_for_a_deleted_branch,
    versions_kept_for_a_week, wrong_prunes, wrong_undeletes,
};

fn assert_answers_rightly(rival: Rival) {
    let (races, wrong) = overtake_every_request(rival);
    println!("{races} races");
    assert!(races > 1_000, "requests make more calls than that");
    assert!(wrong.is_empty(), "{} wrong answers:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn a_deletion_may_overtake_any_request() {
    assert_answers_rightly(Rival::Deletion);
}

#[test]
fn a_deletion_that_only_the_legacy_hub_knows_of_may_overtake_any_request() {
    assert_answers_rightly(Rival::HalfADeletion);
}

#[test]
fn a_new_incarnation_may_overtake_any_request() {
    assert_answers_rightly(Rival::Rebirth);
}

#[test]
fn a_switch_may_overtake_any_request() {
    assert_answers_rightly(Rival::Switch);
}

#[test]
fn a_switch_may_overtake_a_write_that_has_been_undone_since() {
    assert_answers_rightly(Rival::UndoingAndSwitch);
}

#[test]
fn a_switch_and_then_a_new_incarnation_may_overtake_any_request() {
    assert_answers_rightly(Rival::SwitchAndRebirth);
}

#[test]
fn a_purge_may_overtake_any_request() {
    assert_answers_rightly(Rival::Purge);
}

#[test]
fn a_switch_and_then_a_purge_may_overtake_any_request() {
    assert_answers_rightly(Rival::SwitchAndPurge);
}

#[test]
fn a_deletion_that_was_refused_frees_no_name_whichever_call_fails() {
    assert_eq!(failures_that_free_a_name(None), [0; 0]);
    assert!(!failures_that_free_a_name(Some("BUG_FAILED_WITHDRAWAL_IGNORED")).is_empty());
}

#[test]
fn a_prune_leaves_what_any_racing_write_holds() {
    assert_eq!(wrong_prunes(None), [""; 0]);
}

#[test]
fn a_prune_without_its_fences_is_caught() {
    for bug in ["BUG_PURGE_UNFENCED", "BUG_SEARCH_BEFORE_FENCES"] {
        let wrong = wrong_prunes(Some(bug));
        for write in ["TagTheOldest", "BranchAtTheSecond", "CommitTheOldest"] {
            assert!(wrong.iter().any(|race| race.contains(write)), "{bug} and {write}");
        }
    }
}

#[test]
fn a_tag_that_does_not_depend_on_prunes_is_caught() {
    let wrong = wrong_prunes(Some("BUG_TAG_IGNORES_PRUNES"));
    assert!(wrong.iter().any(|race| race.contains("TagTheOldest")), "{wrong:?}");
}

#[test]
fn a_prune_by_days_keeps_whatever_a_branch_had_in_those_days() {
    assert_eq!(versions_kept_for_a_week(), [vec![0, 1, 2, 3], vec![3], vec![]]);
}

#[test]
fn a_prune_by_days_counts_them_from_a_branchs_deletion() {
    assert_eq!(versions_kept_for_a_deleted_branch(), [vec![1, 3], vec![3]]);
}

#[test]
fn a_file_is_undeleted_whole_or_not_at_all_whatever_races_it() {
    assert_eq!(wrong_undeletes(None, true), [""; 0]);
}

#[test]
fn a_repository_is_undeleted_whole_or_not_at_all_whatever_races_it() {
    assert_eq!(wrong_undeletes(None, false), [""; 0]);
}

#[test]
fn an_undelete_without_one_of_its_rules_is_caught() {
    assert!(!wrong_undeletes(Some("BUG_UNDELETE_UNPINNED"), true).is_empty());
    for bug in ["BUG_REMAINS_BEFORE_ROOTS", "BUG_NAMED_THOUGH_CLEARED"] {
        assert!(!wrong_undeletes(Some(bug), false).is_empty(), "{bug}");
    }
}
