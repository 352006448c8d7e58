//! The failures of S3 that may be about one object. A store that is busy or recovering says
//! `SlowDown`, or nothing. `object_store` keeps statuses and codes only in its messages.

use std::fmt;

use crate::Error;

const BREAKS_OFF: &str = "the answer breaks off at byte ";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sign {
    InternalError,
    /// MinIO has too few sound parts of the first MiB that was asked for.
    TooFewParts,
    /// The same for a later one, since the status has been sent by then.
    BreaksOffAt(u64),
}

impl Sign {
    pub(crate) fn of(error: &Error) -> Option<Self> {
        let Error::Unavailable { cause } = error else { return None };
        if cause.contains("500 Internal Server Error") {
            return Some(Self::InternalError);
        }
        if cause.contains("SlowDownRead") {
            return Some(Self::TooFewParts);
        }
        // An answer that has stalled, or whose rest was refused for another reason, is no sign.
        let is_an_outage =
            ["timed out", "status code", "sending request"].iter().any(|it| cause.contains(it));
        let (_, rest) = cause.split_once(BREAKS_OFF).filter(|_| !is_an_outage)?;
        rest.split_once(':')?.0.parse().ok().map(Self::BreaksOffAt)
    }

    /// The message for an answer that has failed at this byte of its object.
    pub(crate) fn broken_off(at: u64, cause: &str) -> String {
        format!("{}: {cause}", Self::BreaksOffAt(at))
    }
}

impl fmt::Display for Sign {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::InternalError => formatter.write_str("S3 answers with status 500"),
            Self::TooFewParts => formatter.write_str("S3 has too few sound parts of it"),
            Self::BreaksOffAt(at) => write!(formatter, "{BREAKS_OFF}{at}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_failures_that_may_be_of_one_object_are_signs() {
        let sign = |cause: &str| Sign::of(&Error::Unavailable { cause: cause.into() });
        let busy = "non-2xx status code: 503 Service Unavailable: <Code>SlowDown</Code>";
        assert!(sign(&busy.replace("SlowDown", "SlowDownRead")) == Some(Sign::TooFewParts));
        assert!(sign(&Sign::broken_off(7, "end of file")) == Some(Sign::BreaksOffAt(7)));
        for outage in [busy, "operation timed out", "error sending request: Connection refused"] {
            assert!(sign(outage).is_none() && sign(&Sign::broken_off(7, outage)).is_none());
        }
    }
}
