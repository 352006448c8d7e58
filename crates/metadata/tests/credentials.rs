//! Scheduled backups lie in the cells, so a record that may hold a credential needs a decision.
//!
//! This reads the product's source. From each record it follows the types of the fields, by name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Each record that looks as if it could hold a credential, and why a scheduled backup gets none from it.
/// What is omitted or redacted is so by `settings/backups.rs` in the crate `tessera`.
const DECIDED: &[(&str, &str)] = &[
    ("accounts::AuditEntry", "a token's id, and requests without their secret fields"),
    ("accounts::Secret", "omitted"),
    ("admin::SavedCensus", "totals, as JSON"),
    ("admin::StoredMembers", "the nodes' names and addresses"),
    ("buckets::LegacyKey", "omitted"),
    ("collector::StoredRun", "a collection's report, as JSON"),
    ("hub-takeover::Entry", "encrypted with a key that is never stored"),
    ("store::StoredLayout", "redacted"),
];

/// Parts of the names of fields and types, in lower case.
const TELLING_WORDS: &[&str] =
    &["secret", "password", "credential", "access_key", "encrypted", "storedtoken"];
/// A bare text or bytes may hold any other type, serialised.
const OPAQUE: &[&str] = &["(String);", "(Vec<u8>);"];

struct Definition {
    package: String,
    name: String,
    text: String,
    is_record: bool,
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

/// The types that can be serialised, without their comments.
fn find_definitions(package: &str, path: &Path, found: &mut Vec<Definition>) {
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap() {
            find_definitions(package, &entry.unwrap().path(), found);
        }
    } else if path.extension().is_some_and(|it| it == "rs") && !path.ends_with("conformance.rs") {
        let source = fs::read_to_string(path).unwrap();
        for item in source.split("\n#[derive(").skip(1) {
            let (derived, rest) = item.split_once(")]").unwrap();
            let lines = rest.split("\n\n").next().unwrap().lines();
            let text = String::from_iter(lines.filter(|it| !it.trim().starts_with(['/', '#'])));
            let name = words(&text).skip_while(|it| !["struct", "enum"].contains(it)).nth(1);
            if let Some(name) = name.filter(|_| derived.contains("Serialize")).map(str::to_owned) {
                let mut records = source.split(" Record for ").skip(1);
                let is_record = records.any(|it| words(it).next() == Some(&name));
                found.push(Definition { package: package.to_owned(), name, text, is_record });
            }
        }
    }
}

/// What suggests that a record holds a credential, if anything does.
fn sign_in<'a>(record: &'a Definition, all: &'a [Definition]) -> Option<&'a str> {
    let (mut due, mut seen) = (vec![record], BTreeSet::new());
    while let Some(Definition { package, text, .. }) = due.pop() {
        if text.contains("token: String") || text.contains("token: Option<String>") {
            return Some("token");
        }
        for word in words(text).filter(|word| seen.insert((package, *word))) {
            if TELLING_WORDS.iter().any(|telling| word.to_lowercase().contains(telling)) {
                return Some(word);
            }
            let named = all.iter().filter(|it| it.name == word);
            let is_local = named.clone().any(|it| it.package == *package);
            due.extend(named.filter(|it| !is_local || it.package == *package));
        }
    }
    OPAQUE.iter().copied().find(|ending| record.text.ends_with(ending))
}

#[test]
fn every_record_that_may_hold_a_credential_has_been_decided_on() {
    let mut all = Vec::new();
    for package in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap().flatten()
    {
        let name = package.file_name().into_string().unwrap();
        find_definitions(&name, &package.path().join("src"), &mut all);
    }
    let records = Vec::from_iter(all.iter().filter(|it| it.is_record));
    assert!(records.len() > 100, "the search has stopped finding them");
    let signs = BTreeMap::from_iter(records.into_iter().filter_map(|record| {
        Some((format!("{}::{}", record.package, record.name), sign_in(record, &all)?))
    }));
    assert!(
        signs.keys().eq(DECIDED.iter().map(|(record, _)| record)),
        "keep credentials out of scheduled backups, and then list just these in DECIDED: {signs:#?}"
    );
}
