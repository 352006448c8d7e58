//! The requests that each kind of client makes in order to push one file.

use std::collections::HashMap;
use std::convert::Infallible;

use bytes::Bytes;
use futures::stream;
use tessera_catalog::RepositoryName;
use tessera_chunking::{Chunker, Hash, Sha256, TreeHasher, verification_hash};
use tessera_formats::MAX_PACK_BYTES;
use tessera_hub::{Access, Announced, Object, Operation, Pass, Result};
use tessera_store::{StatedFile, Term};

use super::CallLog;
use crate::node::Node;
use crate::overtaking::requests::commit;

/// A Xet client asks about a file's first chunk, and about one new chunk in this many.
const QUERY_ONE_CHUNK_IN: u64 = 1024;

/// How a file is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// By Git LFS: a batch, a PUT and a verification.
    WholeFile,
    /// As chunks: a token, queries, packs and a shard.
    Xet,
}

pub(super) async fn push(
    node: &Node,
    log: &CallLog,
    protocol: Protocol,
    (name, path): (&RepositoryName, &str),
    bytes: Bytes,
) -> Result<()> {
    let Node { hub, caller, .. } = node;
    let (sha256, size) = (Sha256::of(&bytes), bytes.len() as u64);
    log.begin_request("preupload");
    // A gateway does this while it looks up the token.
    hub.catalog().meet(name).await;
    let announced = Announced { path: path.into(), size, sample: vec![0] };
    hub.preupload(caller, name, "main", &[announced]).await?;
    if protocol == Protocol::WholeFile {
        log.begin_request("batch");
        let wanted = (&[Object { sha256, size }][..], None);
        let mut offers = hub.offer_uploads_in_parts(caller, name, wanted).await?;
        let ticket = hub.upload_ticket(&offers.tickets.remove(0)?.expect("the file is new"))?;
        log.begin_request("put");
        hub.receive(&ticket, stream::iter([Ok::<_, Infallible>(bytes)])).await?;
        if offers.need_verifying {
            log.begin_request("verify");
            hub.verify(&ticket).await?;
        }
    } else {
        log.begin_request("token");
        let pass = hub.pass(&hub.issue_pass(caller, (name, "main"), Access::Write).await?.pass)?;
        let file =
            StatedFile { sha256: Some(sha256), ..send_chunks(node, log, &pass, bytes).await? };
        log.begin_request("shard");
        // A gateway does this before it reads the shard.
        hub.admit_upload(&pass).await?;
        hub.accept_files(&pass, &[file]).await?;
    }
    log.begin_request("commit");
    commit(node, name, Operation::Lfs(path.into(), sha256, Some(size))).await.map(drop)
}

async fn send_chunks(node: &Node, log: &CallLog, pass: &Pass, bytes: Bytes) -> Result<StatedFile> {
    let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
    chunker.push(bytes, &mut chunks);
    chunks.extend(chunker.finish());
    let chunks: Vec<_> = chunks.into_iter().map(|plain| (Hash::of_chunk(&plain), plain)).collect();

    let mut places = HashMap::new();
    for (number, (chunk, _)) in chunks.iter().enumerate() {
        let is_sampled = number == 0 || chunk.last_word().is_multiple_of(QUERY_ONE_CHUNK_IN);
        if is_sampled && !places.contains_key(chunk) {
            log.begin_request("query");
            for pack in node.hub.offer_chunks(pass, chunk, tessera_store::Reach::Guesses).await? {
                for (number, (chunk, _)) in (0..).zip(pack.chunks) {
                    places.entry(chunk).or_insert((pack.hash, number));
                }
            }
        }
    }

    let mut new: Vec<_> = chunks.iter().filter(|(chunk, _)| !places.contains_key(chunk)).collect();
    while !new.is_empty() {
        let mut room = MAX_PACK_BYTES;
        let fits = |(_, plain): &&&(Hash, Bytes)| {
            room.checked_sub(plain.len()).map(|left| room = left).is_some()
        };
        let pack: Vec<_> = new.drain(..new.iter().take_while(fits).count()).collect();
        let hash = tree(pack.iter().copied()).pack_hash();
        places.extend((0..).zip(&pack).map(|(number, (chunk, _))| (*chunk, (hash, number))));
        log.begin_request("pack");
        let body = pack.into_iter().map(|(_, plain)| plain.clone()).collect();
        node.hub.receive_pack(pass, hash, stream::iter([Ok::<_, Infallible>(body)])).await?;
    }

    let runs = chunks.chunk_by(|(a, _), (b, _)| (places[a].0, places[a].1 + 1) == places[b]);
    let terms = runs.map(|run| {
        let (pack, first) = places[&run[0].0];
        Term {
            pack,
            chunks: first..first + run.len() as u32,
            plain_bytes: run.iter().map(|(_, plain)| plain.len() as u32).sum(),
            verification: Some(verification_hash(run.iter().map(|(chunk, _)| chunk))),
        }
    });
    Ok(StatedFile {
        file_hash: tree(&chunks).file_hash(),
        sha256: None,
        terms: terms.collect(),
        prefix: None,
    })
}

fn tree<'a>(chunks: impl IntoIterator<Item = &'a (Hash, Bytes)>) -> TreeHasher {
    chunks.into_iter().map(|(chunk, plain)| (*chunk, plain.len() as u64)).collect()
}
