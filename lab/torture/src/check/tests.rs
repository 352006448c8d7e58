//! Small histories that each check must reject, beside their nearest innocent neighbours.

use super::{Promise, check};
use crate::history::{
    Answer, Call, Commit, Fault, History, Id, MAIN, Operation, Protocol, Revision, Switch,
};

type Step = (Call, Answer);

/// The promises broken by these steps, run one after another in a new repository, under a fault.
fn broken(steps: &[Step]) -> Vec<Promise> {
    broken_under(Some("pause"), steps)
}

fn broken_under(fault: Option<&str>, steps: &[Step]) -> Vec<Promise> {
    let history = history_under(fault, steps);
    let mut promises: Vec<_> = check(&history).iter().map(|violation| violation.promise).collect();
    promises.sort();
    promises.dedup();
    promises
}

fn history_under(fault: Option<&str>, steps: &[Step]) -> History {
    let mut history = History::default();
    history.faults.extend(fault.map(|kind| Fault {
        kind: kind.into(),
        role: "node".into(),
        target: "node-0".into(),
        servers: vec![String::new()],
        start_us: 0,
        end_us: 1_000,
        damaged_us: (kind == "flipped-bits").then_some(12),
    }));
    let steps = [&[(Call::CreateRepository, Answer::Done)], steps].concat();
    for (start_us, (call, answer)) in (0..).step_by(10).zip(steps) {
        let (repository, server, end_us) = (String::new(), String::new(), start_us + 5);
        let audit = false;
        history.operations.push(Operation {
            repository,
            server,
            second_server: None,
            steered_to: None,
            start_us,
            end_us,
            audit,
            call,
            answer,
        });
    }
    history
}

fn with(answer: Answer, (call, _): Step) -> Step {
    (call, answer)
}

fn lost(step: Step) -> Step {
    with(Answer::Lost("reset".into()), step)
}

fn refused(status: u16, step: Step) -> Step {
    with(Answer::Refused { status, message: String::new() }, step)
}

fn upload(content: u64) -> Step {
    (
        Call::Upload { content: Id(content), protocol: Protocol::Chunks, offered: false },
        Answer::Done,
    )
}

fn purge(content: u64) -> Step {
    (Call::Purge { content: Id(content) }, Answer::Done)
}

fn locate(content: u64) -> Step {
    (Call::Locate { content: Id(content) }, Answer::Done)
}

fn fetch(range: Option<std::ops::Range<u64>>) -> Step {
    (Call::Fetch { content: Id(1), protocol: Protocol::WholeFile, range }, Answer::Done)
}

/// Commit `100 + version`, titled `version`, which puts content `version` at paths `a` and `b`.
fn commit_on(parent: Option<u64>, version: u64) -> Step {
    let changes = ["a", "b"].map(|path| (path.into(), Some(Id(version)))).into();
    let parent = parent.map(|version| Id(100 + version));
    let commit =
        Commit { title: Id(version), branch: MAIN.into(), parent, changes, uploaded: None };
    (Call::Commit(commit), Answer::Committed(Id(100 + version)))
}

fn commit(version: u64) -> Step {
    commit_on(None, version)
}

fn read_at(revision: Revision, version: u64) -> Step {
    let answer = Answer::File { commit: Some(Id(100 + version)), content: Id(version) };
    (Call::Resolve { revision, path: "a".into() }, answer)
}

fn read(version: u64) -> Step {
    read_at(Revision::Branch(MAIN.into()), version)
}

fn log(versions: &[u64]) -> Step {
    let entries = versions.iter().map(|&version| (Id(100 + version), Some(Id(version))));
    (Call::Log, Answer::Log(entries.collect()))
}

#[test]
fn a_read_of_an_overwritten_or_unwritten_version_is_not_fresh() {
    assert_eq!(broken(&[commit(1), commit(2), read(2)]), []);
    assert_eq!(broken(&[commit(1), commit(2), read(1)]), [Promise::Fresh]);
    assert_eq!(broken(&[commit(1), read(3)]), [Promise::Fresh]);
    assert_eq!(broken(&[commit(1), with(Answer::NoEntry, read(1))]), [Promise::Fresh]);
    assert_eq!(broken(&[with(Answer::NoRepository, read(1))]), [Promise::Fresh]);
}

#[test]
fn a_lost_write_may_land_late_or_never_but_only_once() {
    assert_eq!(broken(&[commit(1), lost(commit(2)), read(1)]), []);
    assert_eq!(broken(&[lost(commit(1)), commit(2), read(2), read(1), log(&[2, 1])]), []);
    assert_eq!(broken(&[commit(1), lost(commit(2)), read(2), read(1)]), [Promise::Fresh]);
    assert_eq!(broken(&[lost(commit(1)), read(1), commit(2), read(1)]), [Promise::Fresh]);
    assert_eq!(broken(&[with(Answer::Unsent, commit(1)), read(1)]), [Promise::Fresh]);
}

#[test]
fn a_stale_preupload_answer_is_not_fresh() {
    let call = Call::Preupload { branch: MAIN.into(), path: "a".into() };
    let stale = (call, Answer::File { commit: None, content: Id(1) });
    assert_eq!(broken(&[commit(1), commit(2), stale]), [Promise::Fresh]);
}

#[test]
fn a_tag_stays_until_it_is_deleted() {
    let create = (Call::CreateRef { name: "v".into(), target: Id(101) }, Answer::Done);
    let delete = (Call::DeleteRef { name: "v".into() }, Answer::Done);
    let untagged = (Call::Refs, Answer::Refs(vec![(MAIN.into(), Id(101))]));
    let tagged = read_at(Revision::Tag("v".into()), 1);
    let before = [commit(1), create, tagged.clone()];
    let then = |steps: &[Step]| broken(&[&before, steps].concat());
    assert_eq!(then(&[delete.clone(), untagged.clone()]), []);
    assert_eq!(then(&[untagged]), [Promise::Fresh]);
    assert_eq!(then(&[delete, tagged]), [Promise::Fresh]);
}

#[test]
fn an_acknowledged_upload_that_is_missing_was_not_saved() {
    let missing = with(Answer::NoEntry, locate(1));
    assert_eq!(broken(&[upload(1), missing.clone()]), [Promise::Saved]);
    assert_eq!(broken(&[with(Answer::Exists, upload(1)), missing.clone()]), [Promise::Saved]);
    assert_eq!(broken(&[upload(1), with(Answer::NoEntry, fetch(None))]), [Promise::Saved]);
    assert_eq!(broken(&[upload(1), purge(1), upload(1), missing.clone()]), [Promise::Saved]);
    assert_eq!(broken(&[lost(upload(1)), missing.clone()]), []);
    assert_eq!(broken(&[upload(1), lost(purge(1)), missing]), []);
}

#[test]
fn wrong_bytes_are_never_excused() {
    let wrong = |step| with(Answer::WrongBytes(String::new()), step);
    assert_eq!(broken(&[upload(1), lost(purge(1)), wrong(fetch(None))]), [Promise::Saved]);
    assert_eq!(broken(&[upload(1), wrong(fetch(Some(1..2)))]), [Promise::Exact]);
    let stall = (Call::Stall { content: Id(1) }, Answer::Done);
    assert_eq!(broken(&[upload(1), wrong(stall)]), [Promise::Saved]);
}

#[test]
fn only_a_gateway_that_cannot_speak_may_leave_a_client_to_its_cache() {
    let fell_back = |silence| [with(Answer::FellBack { silence }, read(1))];
    assert_eq!(broken_under(Some("pause"), &fell_back(true)), []);
    assert_eq!(broken_under(Some("pause"), &fell_back(false)), [Promise::Fresh]);
    assert_eq!(broken_under(Some("partition"), &fell_back(true)), [Promise::Fresh]);
}

#[test]
fn a_purge_may_be_put_off_only_until_the_switch_and_then_takes_nothing() {
    let message = "this cannot be done until ada/model has been migrated".into();
    let put_off = with(Answer::Refused { status: 409, message }, purge(1));
    assert_eq!(broken(&[upload(1), put_off.clone(), locate(1)]), []);
    let missing = with(Answer::NoEntry, locate(1));
    assert_eq!(broken(&[upload(1), put_off.clone(), missing]), [Promise::Saved]);
    assert_eq!(broken(&[upload(1), refused(409, purge(1))]), [Promise::Served]);

    let mut history = history_under(None, &[upload(1), put_off]);
    history.switches.push(Switch { repository: String::new(), legacy_us: None, switched_us: 7 });
    assert_eq!(check(&history)[0].promise, Promise::Served);
}

#[test]
fn a_purge_may_be_refused_only_for_a_second_path_that_its_file_was_given() {
    let spared = |path: &str| {
        let message = format!("nothing was deleted, because {path:?} on main has the same bytes");
        with(Answer::Refused { status: 409, message }, purge(1))
    };
    assert_eq!(broken(&[upload(1), commit(1), spared("b"), read(1)]), []);
    assert_eq!(broken(&[upload(1), commit(1), spared("c")]), [Promise::Served]);
    assert_eq!(broken(&[upload(1), spared("b"), commit(1)]), [Promise::Served]);
}

#[test]
fn a_purge_hides_its_own_file_and_no_other() {
    let absent = with(Answer::NoEntry, read(1));
    assert_eq!(broken(&[upload(1), commit(1), purge(1), absent.clone()]), []);
    assert_eq!(broken(&[upload(1), commit(1), purge(1), read(1)]), [Promise::Deleted]);
    assert_eq!(broken(&[upload(1), commit(1), purge(1), commit(2), absent]), [Promise::Fresh]);
}

#[test]
fn a_copy_is_saved_and_a_purge_ends_download_urls() {
    let copy = (Call::Copy { content: Id(1) }, Answer::Done);
    assert_eq!(broken(&[copy.clone(), locate(1)]), []);
    assert_eq!(broken(&[copy.clone(), with(Answer::NoEntry, locate(1))]), [Promise::Saved]);
    assert_eq!(broken(&[with(Answer::NoEntry, copy), locate(1)]), [Promise::Deleted]);
    let revisit = (Call::Revisit { content: Id(1) }, Answer::Done);
    let after_purge =
        |steps: &[Step]| broken_under(None, &[&[upload(1), purge(1)], steps].concat());
    assert_eq!(after_purge(&[refused(403, revisit.clone())]), []);
    assert_eq!(after_purge(&[upload(1), revisit.clone()]), []);
    assert_eq!(after_purge(std::slice::from_ref(&revisit)), [Promise::Deleted]);
    assert_eq!(broken(&[upload(1), purge(1), revisit]), [Promise::Deleted]);
}

#[test]
fn a_repository_made_again_inherits_nothing() {
    let again = [(Call::DeleteRepository, Answer::Done), (Call::CreateRepository, Answer::Done)];
    let then = |step| broken(&[&[upload(7), commit(1)], &again[..], &[step]].concat());
    assert_eq!(then(log(&[])), []);
    assert_eq!(then(locate(7)), [Promise::Deleted]);
    assert_eq!(then(read_at(Revision::Pinned(Id(101)), 1)), [Promise::Deleted]);
    assert_eq!(then(read(1)), [Promise::Fresh]);
}

#[test]
fn a_commit_that_vanishes_or_changes_its_id_was_not_kept() {
    assert_eq!(broken(&[commit(1), commit(2), log(&[1, 2])]), []);
    assert_eq!(broken(&[commit(1), commit(2), log(&[2])]), [Promise::Kept]);
    let renamed = (Call::Log, Answer::Log(vec![(Id(999), Some(Id(1)))]));
    assert_eq!(broken(&[commit(1), renamed]), [Promise::Kept]);
    let pinned = with(Answer::NoRevision, read_at(Revision::Pinned(Id(101)), 1));
    assert_eq!(broken(&[commit(1), commit(2), pinned]), [Promise::Kept]);
    assert_eq!(broken(&[commit(1), commit(2), log(&[2, 1])]), [Promise::Fresh]);
}

#[test]
fn a_commit_applies_once_on_its_parent_or_not_at_all() {
    assert_eq!(broken(&[commit(1), commit_on(Some(1), 2), log(&[1, 2])]), []);
    assert_eq!(broken(&[commit(1), log(&[1, 1])]), [Promise::Atomic]);
    assert_eq!(broken(&[refused(412, commit_on(Some(9), 1)), log(&[1])]), [Promise::Atomic]);
    let late = [commit(1), lost(commit_on(Some(1), 3)), commit(2), log(&[1, 2, 3])];
    assert_eq!(broken(&late), [Promise::Atomic]);
    assert_eq!(broken(&[commit_on(Some(9), 1), commit_on(Some(9), 2)]), [Promise::Atomic]);
}

#[test]
fn a_tree_that_shows_half_a_commit_is_not_atomic() {
    let files = vec![("a".into(), Id(2)), ("b".into(), Id(1))];
    let torn = (Call::Tree { branch: MAIN.into() }, Answer::Tree { commit: Id(102), files });
    assert_eq!(broken(&[commit(1), lost(commit(2)), torn, log(&[1, 2])]), [Promise::Atomic]);
}

#[test]
fn only_a_clock_jump_may_end_an_honest_upload() {
    assert_eq!(broken(&[refused(400, upload(1))]), [Promise::Reachable]);
    assert_eq!(broken_under(Some("clock-jump"), &[refused(400, upload(1))]), []);
}

#[test]
fn damage_excuses_one_refusal_of_chunks_that_were_not_sent_since() {
    let offered = Call::Upload { content: Id(1), protocol: Protocol::Chunks, offered: true };
    let (offered, sent) = (refused(400, (offered, Answer::Done)), refused(400, upload(1)));
    let under_damage = |steps: &[Step]| broken_under(Some("flipped-bits"), steps);
    assert_eq!(under_damage(&[sent.clone(), offered.clone()]), []);
    assert_eq!(under_damage(&[offered.clone(), sent]), [Promise::Reachable]);
    assert_eq!(under_damage(&[offered.clone(), offered.clone()]), [Promise::Served]);
    assert_eq!(broken(&[offered]), [Promise::Reachable]);
}

#[test]
fn a_probe_that_gets_through_breaks_privacy() {
    let probe = (Call::Probe { attack: "resolve".into() }, Answer::Done);
    assert_eq!(broken(&[with(Answer::NoRepository, probe.clone())]), []);
    assert_eq!(broken(&[probe]), [Promise::Private]);
}

#[test]
fn errors_need_a_fault_and_refusals_need_a_reason() {
    assert_eq!(broken_under(None, &[lost(commit(1))]), [Promise::Served]);
    assert_eq!(broken(&[refused(401, read(1))]), [Promise::Served]);
    assert_eq!(broken(&[refused(412, commit(1))]), [Promise::Served]);
}

#[test]
fn a_deletion_excuses_the_refusal_of_an_upload_but_not_its_failure() {
    let deletion = lost((Call::DeleteRepository, Answer::Done));
    let blames_the_upload = |upload: Step| {
        let violations = check(&history_under(None, &[deletion.clone(), upload.clone()]));
        violations.iter().any(|violation| violation.evidence[0].call == upload.0)
    };
    assert!(!blames_the_upload(refused(403, upload(1))));
    assert!(blames_the_upload(lost(upload(1))));
}

/// Whether a step that fails is excused by a pause of node 0, once `change` has been made.
fn is_excused(step: Step, change: impl FnOnce(&mut History)) -> bool {
    let mut history = history_under(Some("pause"), &[lost(step)]);
    change(&mut history);
    check(&history).is_empty()
}

#[test]
fn a_struck_node_excuses_only_its_own_requests_and_only_while_it_is_struck() {
    assert!(is_excused(read(1), |_| ()));
    assert!(!is_excused(read(1), |history| history.operations[1].server = "other".into()));
    assert!(is_excused(upload(1), |history| {
        history.operations[1].server = "other".into();
        history.operations[1].second_server = Some(String::new());
    }));
    assert!(!is_excused(read(1), |history| {
        (history.operations[1].start_us, history.operations[1].end_us) = (2_000_000, 2_000_001);
    }));
}

#[test]
fn a_steered_download_is_excused_only_by_a_later_fault_of_the_node_that_it_was_steered_to() {
    let steered = |from: &str, to: &str, start_us| {
        is_excused(fetch(None), |history| {
            history.faults[0].end_us = 9_000_000;
            let fetch = &mut history.operations[1];
            (fetch.server, fetch.steered_to) = (from.into(), Some(to.into()));
            (fetch.start_us, fetch.end_us) = (start_us, start_us + 1);
        })
    };
    assert!(steered("other", "", 10));
    assert!(!steered("", "other", 10));
    assert!(!steered("other", "", 2_000_000));
}

#[test]
fn a_struck_engine_excuses_only_what_cannot_be_waited_out() {
    let of = |role: &'static str| {
        move |history: &mut History| {
            history.faults[0].role = role.into();
            history.faults[0].servers.clear();
        }
    };
    assert!(is_excused(commit(1), of("etcd")));
    assert!(!is_excused(read(1), of("etcd")));
    assert!(is_excused(fetch(None), of("ceph-osd")));
    assert!(!is_excused(read(1), of("ceph-osd")));
    assert!(!is_excused(commit(1), of("disk")) && !is_excused(fetch(None), of("disk")));
    assert!(is_excused(commit(1), of("two-disks")) && !is_excused(fetch(None), of("two-disks")));
    assert!(is_excused(read(1), of("legacy-hub")));
    assert!(!is_excused(read(1), |history| {
        of("legacy-hub")(history);
        history.switches.push(Switch {
            repository: String::new(),
            legacy_us: None,
            switched_us: 7,
        });
    }));
}

#[test]
fn after_the_switch_the_legacy_hub_excuses_only_a_deletion_whose_token_it_has_not_confirmed() {
    let unconfirmed = "503 Service Unavailable: the legacy hub must first confirm the token";
    let excuses = |role: &str, call: Call, message: &str| {
        is_excused((call, Answer::Done), |history| {
            history.faults[0].role = role.into();
            history.faults[0].servers.clear();
            history.operations[1].answer = Answer::Lost(message.into());
            let switch = Switch { repository: String::new(), legacy_us: None, switched_us: 7 };
            history.switches.push(switch);
        })
    };
    assert!(excuses("legacy-hub", Call::DeleteRepository, unconfirmed));
    assert!(!excuses("legacy-hub", Call::DeleteRepository, "503 Service Unavailable: busy"));
    assert!(!excuses("legacy-hub", commit(1).0, unconfirmed));
    assert!(!excuses("ceph-osd", Call::DeleteRepository, unconfirmed));
}

#[test]
fn only_a_repository_that_left_the_legacy_hub_under_load_counts_as_a_switch() {
    let switches = |legacy_us, steps: &[Step]| {
        let mut history = history_under(None, steps);
        history.switches.push(Switch { repository: String::new(), legacy_us, switched_us: 100 });
        history.real_switches()
    };
    assert_eq!(switches(Some(7), &[commit(1)]), 1);
    assert_eq!(switches(None, &[commit(1)]), 0);
    assert_eq!(switches(Some(7), &[]), 0);
    assert_eq!(switches(Some(7), &[lost((Call::DeleteRepository, Answer::Done))]), 0);
    assert_eq!(switches(Some(17), &[(Call::DeleteRepository, Answer::Done), commit(1)]), 1);
    assert_eq!(switches(Some(12), &[(Call::DeleteRepository, Answer::Done), commit(1)]), 0);
    let report = crate::report::Report::of(&history_under(None, &[commit(1)]));
    assert!(report.failures.iter().any(|failure| failure == "there were no switches"));
}

#[test]
fn a_lie_of_the_legacy_hub_excuses_a_denial_only_while_it_is_told() {
    let denied = |change: fn(&mut History)| {
        let steps = [commit(1), with(Answer::NoRepository, read(1))];
        let mut history = history_under(Some("empty-hub"), &steps);
        history.faults[0].role = "legacy-hub".into();
        change(&mut history);
        check(&history).iter().map(|violation| violation.promise).collect::<Vec<_>>()
    };
    assert_eq!(denied(|_| ()), []);
    assert_ne!(denied(|history| history.faults[0].kind = "stale-refs".into()), []);
    let later = |history: &mut History| {
        (history.operations[2].start_us, history.operations[2].end_us) = (2_000_000, 2_000_001);
    };
    assert_ne!(denied(later), []);
}

#[test]
fn a_lost_deletion_excuses_nothing_that_went_while_a_commit_stayed() {
    let deletion = || lost((Call::DeleteRepository, Answer::Done));
    let gone = || with(Answer::NoEntry, locate(7));
    let again = || (Call::CreateRepository, Answer::Done);
    assert_eq!(broken(&[commit(1), upload(7), deletion(), gone(), log(&[1])]), [Promise::Saved]);
    assert_eq!(broken(&[commit(1), upload(7), deletion(), log(&[1]), gone()]), []);
    assert_eq!(broken(&[upload(7), deletion(), again(), commit(1), gone(), log(&[1])]), []);
    assert_eq!(broken(&[deletion(), commit(1), upload(7), gone(), log(&[1])]), [Promise::Saved]);
    assert_eq!(broken(&[deletion(), commit(1), commit(2), log(&[1])]), [Promise::Kept]);
}

#[test]
fn a_lost_deletion_excuses_only_one_loss_of_a_file() {
    let deletion = lost((Call::DeleteRepository, Answer::Done));
    let again = (Call::CreateRepository, Answer::Done);
    let lose = [upload(7), with(Answer::NoEntry, locate(7))];
    let once = [&[deletion][..], &lose, &[again, commit(1), log(&[1])]].concat();
    assert_eq!(broken(&once), []);
    assert_eq!(broken(&[&once[..], &lose].concat()), [Promise::Saved]);
}

#[test]
fn a_deletion_that_a_lie_denied_has_no_effect() {
    let denied = with(Answer::NoRepository, (Call::DeleteRepository, Answer::Done));
    let steps = [upload(7), denied, with(Answer::NoEntry, locate(7))];
    let mut history = history_under(Some("empty-hub"), &steps);
    history.faults[0].role = "legacy-hub".into();
    assert_eq!(Vec::from_iter(check(&history).iter().map(|it| it.promise)), [Promise::Saved]);
}
