//! The configuration file. Its values become the defaults of the flags of the same names, so they
//! are parsed by the same code, and a flag or a variable overrides them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Arg, ArgMatches, Args, Command};
use serde::de::DeserializeOwned;
use tessera_objects::S3Settings;
use tessera_runtime::ErrorKind;
use toml::{Table, Value};

use super::{DiskServer, Settings};
use crate::drop_privileges::as_operator;
use crate::exit::failure;

/// The keys that hold tables, and so have no flag. Their readers call [`section`].
const SECTIONS: [&str; 2] = ["etcd", "cells"];

/// Parses the command line, with the configuration file if the command takes one.
pub(crate) fn parse_arguments(command: Command) -> Result<ArgMatches> {
    let matches = command.clone().get_matches();
    let Ok(Some(path)) = innermost(&matches).try_get_one::<PathBuf>("config") else {
        return Ok(matches);
    };
    let command = read(path).and_then(|file| with_defaults(command, &matches, file));
    Ok(command.map_err(|error| invalid(path, &error))?.get_matches())
}

/// One of the file's tables, if there is a file and it has that table.
pub(crate) fn section<T: DeserializeOwned>(path: Option<&Path>, name: &str) -> Result<Option<T>> {
    assert!(SECTIONS.contains(&name));
    let Some(path) = path else { return Ok(None) };
    let parse = |mut file: Table| {
        file.remove(name).map(Value::try_into).transpose().with_context(|| format!("in `{name}`"))
    };
    read(path).and_then(parse).map_err(|error| invalid(path, &error))
}

/// A node's cells, apart from a directory. `--objects disks` stands for a first section, if none has the disks.
pub(crate) fn cells(settings: &Settings) -> Result<Vec<S3Settings>> {
    let mut cells: Vec<S3Settings> =
        section(settings.config.as_deref(), "cells")?.unwrap_or_default();
    if settings.objects.is_some() && !cells.iter().any(|it| it.disks) {
        cells.insert(0, S3Settings::own_disks());
    }
    Ok(cells)
}

/// The arguments of the command that will run.
pub(crate) fn innermost(matches: &ArgMatches) -> &ArgMatches {
    matches.subcommand().map_or(matches, |(_, inner)| innermost(inner))
}

pub(crate) fn read(path: &Path) -> Result<Table> {
    Ok(as_operator(|| crate::text::read(path))?.parse()?)
}

fn with_defaults(mut command: Command, matches: &ArgMatches, file: Table) -> Result<Command> {
    if let Some((name, inner)) = matches.subcommand() {
        let subcommand = command.find_subcommand_mut(name).expect("it has just been matched");
        *subcommand = with_defaults(std::mem::take(subcommand), inner, file)?;
        return Ok(command);
    }
    for (key, value) in file {
        if SECTIONS.contains(&key.as_str()) {
            continue;
        }
        if key == "config" || !has(&command, &key) {
            // Nodes and disk servers can share a file, and each passes over the other's keys.
            let shared = [Settings::augment_args, DiskServer::augment_args];
            if key != "config" && shared.iter().any(|add| has(&add(Command::new("")), &key)) {
                continue;
            }
            bail!("`{key}` is not a setting; `tessera config` lists them");
        }
        let values = match value {
            Value::Array(values) => values.into_iter().map(as_argument).collect(),
            value => vec![as_argument(value)],
        };
        for value in &values {
            check(&command, &key, value)?;
        }
        command = command.mut_arg(key, |argument| argument.default_values(values));
    }
    Ok(command)
}

fn has(command: &Command, key: &str) -> bool {
    command.get_arguments().any(|argument| argument.get_id() == key)
}

/// Parses one value by itself, so that the error can name its key and not a flag that nobody used.
fn check(command: &Command, key: &str, value: &str) -> Result<()> {
    let argument = command.get_arguments().find(|argument| argument.get_id() == key).cloned();
    let flag = format!("--{}={value}", argument.as_ref().and_then(Arg::get_long).unwrap_or(key));
    match Command::new("").args(argument).try_get_matches_from(["", &flag]) {
        Ok(_) => Ok(()),
        Err(error) => match std::error::Error::source(&error) {
            Some(reason) => bail!("`{key}` cannot be {value:?}: {reason}"),
            None => bail!("`{key}` cannot be {value:?}; see `tessera config --help`"),
        },
    }
}

fn as_argument(value: Value) -> String {
    match value {
        Value::String(text) => text,
        other => other.to_string(),
    }
}

fn invalid(path: &Path, error: &anyhow::Error) -> anyhow::Error {
    failure(ErrorKind::Invalid, format!("{}: {error:#}", path.display()))
}
