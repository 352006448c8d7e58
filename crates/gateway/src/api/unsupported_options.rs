//! The options of a request that this hub does not have.
//!
//! A client that gets a 200 assumes that all it asked for was done, so these are refused.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use crate::error::{Error, Result};

/// The fields of a body that its route does not read.
#[derive(Deserialize)]
pub(super) struct UnsupportedOptions(BTreeMap<String, Value>);

impl UnsupportedOptions {
    /// Refuses unless they ask for nothing, as clients spell out the options that are off.
    pub(super) fn refuse(&self) -> Result<()> {
        let is_off = |value: &Value| match value {
            Value::Null | Value::Bool(false) => true,
            Value::Array(items) => items.is_empty(),
            _ => false,
        };
        let asked = self.0.iter().find(|(_, value)| !is_off(value));
        asked.map_or(Ok(()), |(option, _)| Err(unsupported(option)))
    }
}

pub(super) fn unsupported(option: &str) -> Error {
    Error::invalid(match option {
        "gated" => "this hub has no gated repositories: make it private instead".to_owned(),
        "files" => "a repository is made empty here: make it, and then commit its files".to_owned(),
        _ => format!("this hub does not support `{option}`: leave it out"),
    })
}
