//! The settings of a node's log.

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Logging")]
pub(crate) struct Logging {
    /// What to log: a level, or a list such as `info,tessera_store=debug`
    #[arg(long, env = "TESSERA_LOG", value_name = "FILTER", default_value = "info")]
    pub(crate) log: String,
    /// How to log, on standard error
    #[arg(long, env = "TESSERA_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub(crate) log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum LogFormat {
    Text,
    Json,
}
