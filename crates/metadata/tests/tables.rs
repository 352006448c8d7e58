//! Two record types with one table would read each other's bytes, and no compiler would notice.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tessera_metadata::backup::can_split;

fn find_tables(path: &Path, tables: &mut BTreeMap<String, Vec<PathBuf>>) {
    if path.is_dir() && !path.ends_with("tests") {
        fs::read_dir(path).unwrap().for_each(|entry| find_tables(&entry.unwrap().path(), tables));
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        for line in fs::read_to_string(path).unwrap().lines() {
            if let Some((_, name)) = line
                .strip_prefix("    const ")
                .and_then(|it| it.split_once("TABLE: &'static str = \""))
            {
                tables
                    .entry(name.trim_end_matches("\";").to_owned())
                    .or_default()
                    .push(path.to_owned());
            }
        }
    }
}

#[test]
fn every_record_type_in_the_product_has_a_table_of_its_own() {
    let mut tables = BTreeMap::new();
    find_tables(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap(), &mut tables);
    assert!(tables.len() > 20, "the search has stopped finding them");
    tables.retain(|_, files| files.len() > 1);
    assert!(tables.is_empty(), "{tables:#?}");
}

#[test]
fn a_split_knows_where_every_table_belongs() {
    let mut tables = BTreeMap::new();
    find_tables(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap(), &mut tables);
    tables.retain(|name, files| !can_split(name) && !files[0].ends_with("conformance.rs"));
    assert!(tables.is_empty(), "give these a rule in src/backup/placement.rs: {tables:#?}");
}
