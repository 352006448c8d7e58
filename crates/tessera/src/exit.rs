//! How a command fails: a message on standard error, and a code that says what to do next.

use std::process::ExitCode;

use tessera_admin::Error as AdminError;
use tessera_runtime::ErrorKind;

use crate::drop_privileges::assumed_user;
use crate::output::Output;

pub(crate) const CODES: &str = "\
Exit codes:
  0  Done
  1  Failed; the message or the node's log says why
  2  The command or a setting is wrong
  3  What it names is not there
  4  The token is missing or does not allow it
  5  It conflicts with the present state
  6  Stored data is damaged
  7  There is no room
  8  Something is unavailable for now; try again";

/// An error whose kind decides the exit code. Any other error exits with 1.
pub(crate) fn failure(kind: ErrorKind, message: impl ToString) -> anyhow::Error {
    AdminError::new(kind, message).into()
}

pub(crate) fn report(error: &anyhow::Error, output: Output) -> ExitCode {
    let kind = error.downcast_ref::<AdminError>().map_or(ErrorKind::Internal, |error| error.kind);
    let mut message = format!("{error:#}");
    // Root does not expect to be denied anything.
    if let Some(user) = assumed_user().filter(|_| message.contains("Permission denied")) {
        message += &format!("; this ran as user {user}, who owns the data directory");
    }
    let error = AdminError::new(kind, message);
    if output.json {
        eprintln!("{}", serde_json::json!(error));
    } else {
        eprintln!("error: {error}");
    }
    ExitCode::from(match kind {
        ErrorKind::Internal => 1,
        ErrorKind::Invalid => 2,
        ErrorKind::NotFound => 3,
        ErrorKind::Denied => 4,
        ErrorKind::Conflict => 5,
        ErrorKind::Corrupt => 6,
        ErrorKind::Full => 7,
        ErrorKind::Retry | ErrorKind::OutcomeUnknown => 8,
    })
}
