//! The `Range` header.
//!
//! A range is never ignored, not even a malformed one: clients append a 200's body to what they have.

use std::ops::Range;

use axum::http::header::RANGE;
use axum::http::{HeaderMap, HeaderValue};

const MAX_RANGES: usize = 256;

/// Which bytes a request asks for. Ranges are never empty, and lie within the file.
#[derive(Debug, PartialEq, Eq)]
pub enum RequestedRange {
    /// There is no such header.
    Whole,
    /// One range.
    One(Range<u64>),
    /// Two or more, in the order in which they were named.
    Several(Vec<Range<u64>>),
    /// The header is malformed, or names no byte of the file.
    Nothing,
}

impl RequestedRange {
    /// What a request asks of a file of this size.
    pub fn of(request: &HeaderMap, size: u64) -> Self {
        match request.get(RANGE).map(HeaderValue::to_str) {
            None => Self::Whole,
            Some(text) => {
                text.ok().and_then(|text| Self::parse(text, size)).unwrap_or(Self::Nothing)
            }
        }
    }

    fn parse(text: &str, size: u64) -> Option<Self> {
        let (_, list) =
            text.split_once('=').filter(|(unit, _)| unit.trim().eq_ignore_ascii_case("bytes"))?;
        let mut ranges = Vec::new();
        for item in list.split(',') {
            let range = match item.trim().split_once('-')? {
                ("", suffix) => size.saturating_sub(number(suffix)?)..size,
                (first, "") => number(first)?..size,
                (first, last) if number(first)? <= number(last)? => {
                    number(first)?..size.min(number(last)?.saturating_add(1))
                }
                _ => return None,
            };
            ranges.extend((!range.is_empty()).then_some(range));
        }
        match ranges.len() {
            1 => ranges.pop().map(Self::One),
            2..=MAX_RANGES => Some(Self::Several(ranges)),
            _ => None,
        }
    }
}

/// What a request's `Range` says of the download that it belongs to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// All of the file.
    Start,
    /// All that follows some byte, which is how a download is resumed.
    Rest,
    /// A range with an end.
    Closed,
}

impl Extent {
    /// Looks only at the first range.
    pub fn of(request: &HeaderMap) -> Self {
        let text = request.get(RANGE).and_then(|text| text.to_str().ok()?.split_once('='));
        match text.and_then(|(_, list)| list.trim().split_once('-')) {
            None | Some(("0", "")) => Self::Start,
            Some((_, "")) => Self::Rest,
            Some(_) => Self::Closed,
        }
    }
}

/// Digits only. A number too large to hold lies past the end of any file.
fn number(text: &str) -> Option<u64> {
    let is_number = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| text.parse().unwrap_or(u64::MAX))
}

/// The `Content-Range` of a range that is not empty.
pub fn content_range(range: &Range<u64>, size: u64) -> HeaderValue {
    format!("bytes {}-{}/{size}", range.start, range.end - 1)
        .try_into()
        .expect("it is printable ASCII")
}

#[cfg(test)]
mod tests {
    use proptest::{prop_assert, proptest};

    use super::RequestedRange;

    #[test]
    fn ranges_mean_what_http_says() {
        for (text, wanted) in [
            ("bytes=0-0", Some(RequestedRange::One(0..1))),
            ("bytes=90-100", Some(RequestedRange::One(90..100))),
            ("bytes=10-", Some(RequestedRange::One(10..100))),
            ("bytes=-10", Some(RequestedRange::One(90..100))),
            ("bytes=-1000", Some(RequestedRange::One(0..100))),
            ("bytes=5-99999999999999999999999", Some(RequestedRange::One(5..100))),
            ("bytes=0-1, 200-300", Some(RequestedRange::One(0..2))),
            ("bytes=7-8,0-1", Some(RequestedRange::Several(vec![7..9, 0..2]))),
            ("bytes=100-", None),
            ("bytes=-0", None),
            ("bytes=9-8", None),
            ("bytes=+1-2", None),
            ("lines=1-2", None),
        ] {
            assert_eq!(RequestedRange::parse(text, 100), wanted, "{text}");
        }
    }

    proptest! {
        #[test]
        fn no_header_gives_a_range_outside_the_file(text in "bytes=([0-9]{0,21}-?[0-9]{0,3}[, -]?){0,4}|.*", size in 0..2000_u64) {
            let ranges = match RequestedRange::parse(&text, size) {
                Some(RequestedRange::One(range)) => vec![range],
                Some(RequestedRange::Several(ranges)) => ranges,
                _ => Vec::new(),
            };
            prop_assert!(ranges.iter().all(|range| range.start < range.end && range.end <= size));
        }
    }
}
