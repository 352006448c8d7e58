//! Which of git's objects a request asks for. The hub serves one by its id although no ref reaches it.

use std::collections::BTreeSet;

use axum::http::{HeaderMap, Uri};
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use tessera_gateway::FetchBody;
use tessera_http::{Incoming, try_charge};
use tessera_legacy::plain_segments;

use crate::Result;

const SHORTEST_ID: usize = 4;
const WHOLE_ID: usize = 40;

/// The words of a path and its query that may be ids, whole or cut short.
pub(crate) fn in_target(target: &Uri) -> BTreeSet<String> {
    let mut texts = plain_segments(target.path()).unwrap_or_default();
    texts.extend(target.query().map(|it| percent_decode_str(it).decode_utf8_lossy().into()));
    let words = texts.iter().flat_map(|it| it.split(|it: char| !it.is_ascii_alphanumeric()));
    // `git describe` writes a `g` before an id.
    let words = words.map(|it| it.strip_prefix('g').unwrap_or(it));
    words.filter(|it| is_id(it.as_bytes())).map(str::to_ascii_lowercase).collect()
}

/// Reads the body of a fetch, and returns it with the ids of all that it may be sent. The flag says that
/// it is of the older protocol, whose requests have no command.
pub(crate) async fn in_fetch(
    headers: &HeaderMap,
    body: &mut Incoming,
) -> Result<(Bytes, BTreeSet<String>, bool)> {
    let FetchBody { sent, text } = FetchBody::read(headers, body).await?;
    try_charge(2 * text.len()).await?;
    let words = || text.split(|byte| *byte == b' ');
    // A clone that says where it is shallow can ask for what lies behind that.
    let asks = |word: &[u8]| word.ends_with(b"want") || word.ends_with(b"shallow");
    let asked = words().zip(words().skip(1)).filter(|(word, _)| asks(word));
    let ids = asked.filter_map(|(_, next)| next.get(..WHOLE_ID).filter(|it| is_id(it)));
    let ids = ids.map(|id| String::from_utf8_lossy(id).to_ascii_lowercase()).collect();
    Ok((sent, ids, !text.get(4..).is_some_and(|it| it.starts_with(b"command="))))
}

fn is_id(word: &[u8]) -> bool {
    (SHORTEST_ID..=WHOLE_ID).contains(&word.len()) && word.iter().all(u8::is_ascii_hexdigit)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use axum::http::header::CONTENT_ENCODING;
    use flate2::Compression;
    use flate2::read::GzEncoder;

    use super::*;

    #[tokio::test]
    async fn a_compressed_fetch_is_read_and_goes_on_as_it_came() {
        let [wanted, shallow, had] = ["a", "b", "c"].map(|digit| digit.repeat(WHOLE_ID));
        let text = format!("0031want {wanted}0035shallow {shallow}\n0032have {had}\n0000");
        let mut sent = Vec::new();
        GzEncoder::new(text.as_bytes(), Compression::fast()).read_to_end(&mut sent).unwrap();
        let headers = HeaderMap::from_iter([(CONTENT_ENCODING, "gzip".parse().unwrap())]);
        let read = in_fetch(&headers, &mut Incoming::new(sent.clone().into())).await.unwrap();
        assert_eq!(read, (sent.into(), [wanted, shallow].into(), true));
    }
}
