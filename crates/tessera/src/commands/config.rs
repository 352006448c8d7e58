//! `tessera config`.

use anyhow::Result;
use clap::parser::ValueSource;
use clap::{ArgMatches, Args as _};
use serde::Serialize;

use crate::node::{Engines, check};
use crate::output::{Output, table};
use crate::settings::{Settings, file};

const EXAMPLES: &str = "\
Examples:
  tessera config
  tessera config --config /etc/tessera.toml";

/// Check a node's settings, and show where each value comes from
///
/// It takes the same flags, variables and file as `serve`, starts nothing, and shows no secret. It
/// reads the files that the settings name, so run it on the node's machine, as the node's user.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(flatten)]
    settings: Box<Settings>,
}

#[derive(Serialize)]
struct Setting {
    key: String,
    value: Option<String>,
    origin: &'static str,
}

pub(crate) fn run(Args { settings }: Args, output: Output, matches: &ArgMatches) -> Result<()> {
    check(&settings)?;
    let engines = Engines::configured(&settings)?;
    let in_file = settings.config.as_deref().map(file::read).transpose()?.unwrap_or_default();
    let matches = file::innermost(matches);
    let describe = |argument: &clap::Arg| {
        let key = argument.get_id().to_string();
        let origin = match matches.value_source(&key) {
            Some(ValueSource::CommandLine) => "flag",
            Some(ValueSource::EnvVariable) => "environment",
            _ if in_file.contains_key(&key) => "file",
            _ => "default",
        };
        let value = matches.get_raw(&key).map(|values| {
            values.map(|value| value.to_string_lossy()).collect::<Vec<_>>().join(",")
        });
        Setting { key, value, origin }
    };
    let declared = Settings::augment_args(clap::Command::new(""));
    let listed: Vec<_> =
        declared.get_arguments().filter(|it| !it.is_hide_set()).map(describe).collect();

    let rows = listed.iter().map(|Setting { key, value, origin }| {
        [key.clone(), value.clone().unwrap_or_default(), (*origin).to_owned()]
    });
    output.result(&listed, table(["SETTING", "VALUE", "FROM"], rows));
    output.note(format!("\nThe store is on {engines}."));
    Ok(())
}
