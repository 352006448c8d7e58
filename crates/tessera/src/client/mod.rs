//! What `push`, `pull`, `ls`, `log` and `export` share: the way to a hub, and how a transfer is shown.

mod meter;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessera_client::{Client, Error, Filter, Pattern, Repository, Settings};
use tessera_runtime::ErrorKind;

pub(crate) use self::meter::{Direction, Meter};
use crate::exit::failure;
use crate::units::parse_duration;

#[derive(clap::Args)]
pub(crate) struct HubAddress {
    /// The hub's address. Your token is read from TESSERA_TOKEN
    #[arg(
        long,
        env = "TESSERA_URL",
        default_value = "http://127.0.0.1:8080",
        help_heading = "Hub"
    )]
    pub(crate) url: String,
}

/// It is no flag, since other users of the machine can see those.
pub(crate) fn users_token() -> Option<String> {
    let token = std::env::var_os("TESSERA_TOKEN").filter(|token| !token.is_empty())?;
    Some(token.to_string_lossy().into_owned())
}

/// A repository, and how to reach it.
#[derive(clap::Args)]
pub(crate) struct Remote {
    /// OWNER/NAME, or datasets/OWNER/NAME
    pub(crate) repository: Repository,
    #[command(flatten)]
    connection: Connection,
}

impl Deref for Remote {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

/// Which files a transfer covers.
#[derive(clap::Args)]
pub(crate) struct Patterns {
    /// Take only the files that match, such as '*.json'. `*` also matches slashes. Repeat for more
    #[arg(long, value_name = "PATTERN")]
    include: Vec<Pattern>,
    /// Leave out the files that match, such as '*.log' or 'logs/'. Repeat for more
    #[arg(long, value_name = "PATTERN")]
    exclude: Vec<Pattern>,
}

impl From<Patterns> for Filter {
    fn from(Patterns { include, exclude }: Patterns) -> Self {
        Self { include, exclude }
    }
}

/// How to reach a hub.
#[derive(clap::Args)]
pub(crate) struct Connection {
    #[command(flatten)]
    hub: HubAddress,
    /// Send a request again if nothing has moved for this long
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = parse_duration, help_heading = "Hub")]
    stall_timeout: Duration,
    /// Give up once a request has failed this many times
    #[arg(long, value_name = "N", default_value_t = 10, help_heading = "Hub")]
    attempts: u32,
    /// How many connections a large file may use
    #[arg(long, value_name = "N", default_value_t = 8, help_heading = "Hub")]
    streams: usize,
}

impl Connection {
    /// A client whose retries `meter` announces.
    pub(crate) fn connect(&self, meter: &Meter) -> Result<Client> {
        let meter = meter.clone();
        let settings = Settings {
            token: users_token(),
            stall_timeout: self.stall_timeout,
            attempts: self.attempts,
            streams: self.streams,
            on_retry: Arc::new(move |retry| meter.announce(retry)),
            ..Settings::new(&self.hub.url)
        };
        Client::new(settings).map_err(|error| self.explain(error))
    }

    /// Adds the fix that only the command line knows.
    pub(crate) fn explain(&self, error: Error) -> anyhow::Error {
        let fix = match (&error, error.kind()) {
            (Error::Answer { .. }, ErrorKind::Denied | ErrorKind::NotFound)
                if users_token().is_none() =>
            {
                "\nNo token was given: set TESSERA_TOKEN.".to_owned()
            }
            (_, ErrorKind::Retry) => format!(
                "\nCheck that the hub is at {} (--url), then run this again: a transfer resumes.",
                self.hub.url
            ),
            _ => String::new(),
        };
        failure(error.kind(), format!("{error}{fix}"))
    }
}
