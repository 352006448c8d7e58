//! No compiler would notice two record types with one table, or a table that a split cannot place.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// What follows `TABLE: &'static str =` in the product, with its file.
fn definitions(path: &Path) -> Vec<(String, PathBuf)> {
    if path.is_dir() && !path.ends_with("tests") {
        return fs::read_dir(path)
            .unwrap()
            .flat_map(|it| definitions(&it.unwrap().path()))
            .collect();
    }
    if path.extension().is_none_or(|extension| extension != "rs") {
        return Vec::new();
    }
    let source = fs::read_to_string(path).unwrap();
    let constants = source.split("\n    const ").skip(1).filter_map(|rest| rest.split(';').next());
    let tables = constants.filter_map(|constant| constant.split_once("TABLE: &'static str ="));
    tables.map(|(_, definition)| (definition.trim().to_owned(), path.to_owned())).collect()
}

fn product() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

#[test]
fn every_record_type_in_the_product_has_a_table_of_its_own() {
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for (definition, file) in definitions(product()) {
        if let Some(name) = definition.split('"').nth(1) {
            tables.entry(name.to_owned()).or_default().push(file);
        }
    }
    assert!(tables.len() > 150, "the search has stopped finding them");
    tables.retain(|_, files| files.len() > 1);
    assert!(tables.is_empty(), "{tables:#?}");
}

#[test]
fn a_split_knows_where_every_table_belongs() {
    let mut bare = definitions(product());
    bare.retain(|(definition, file)| {
        definition.starts_with('"') && !file.ends_with("conformance.rs")
    });
    assert!(bare.is_empty(), "declare these with `table!`: {bare:#?}");
}
