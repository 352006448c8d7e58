//! A client that sends chunks: it asks what it need not send, sends the rest, and states its file.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::slice;

use bytes::Bytes;
use futures::stream;
use tessera_chunking::{Hash, TreeHasher, verification_hash};
use tessera_runtime::random;
use tessera_store::{
    Grantee, OfferedPack, RepositoryId, Result, StatedFile, Term, Upload, UploadId,
};
use tokio::time::sleep;

use crate::content::Content;
use crate::dice::below;
use crate::node::Node;

pub(super) async fn upload(node: &Node, repository: RepositoryId, file: &Content) -> Result<()> {
    let upload = Upload { repository, id: UploadId::random(), grantee: Grantee(random()) };
    let asked = file.chunks[below(file.chunks.len())].0;
    let (places, new) = plan(file, node.store.offer(&upload, &asked, |_| async { true }).await?);
    if let Some(PackToSend { hash, chunks }) = new {
        node.store.receive_pack(&upload, hash, stream::iter([Ok::<_, Infallible>(chunks)])).await?;
    }

    // Every chunk has now been promised, and the client may take its time.
    sleep(node.world().climate.rest()).await;
    let stated = state(file, &places);
    node.store.accept(&upload, slice::from_ref(&stated), |_| async { true }).await?;
    Ok(())
}

/// The chunks that the server did not offer.
pub(crate) struct PackToSend {
    pub(crate) hash: Hash,
    pub(crate) chunks: Vec<Bytes>,
}

/// Gives each chunk of a file a pack and a number: in an offered pack, or else in a new one.
pub(crate) fn plan(
    file: &Content,
    offered: Vec<OfferedPack>,
) -> (BTreeMap<Hash, (Hash, u32)>, Option<PackToSend>) {
    let mut places = BTreeMap::new();
    for pack in offered {
        let offered = (0..).zip(pack.chunks).map(|(number, (chunk, _))| (chunk, number));
        places.extend(offered.map(|(chunk, number)| (chunk, (pack.hash, number))));
    }
    let new = file.chunks.iter().filter(|(chunk, _)| !places.contains_key(chunk));
    let new: BTreeMap<_, _> = new.cloned().collect();
    if new.is_empty() {
        return (places, None);
    }
    let lengths = new.iter().map(|(chunk, plain)| (*chunk, plain.len() as u64));
    let hash = lengths.collect::<TreeHasher>().pack_hash();
    places.extend((0..).zip(new.keys()).map(|(number, chunk)| (*chunk, (hash, number))));
    (places, Some(PackToSend { hash, chunks: new.into_values().collect() }))
}

pub(crate) fn state(file: &Content, places: &BTreeMap<Hash, (Hash, u32)>) -> StatedFile {
    let terms = file.chunks.iter().map(|(chunk, plain)| {
        let (pack, number) = places[chunk];
        let (plain_bytes, verification) = (plain.len() as u32, Some(verification_hash([chunk])));
        Term { pack, chunks: number..number + 1, plain_bytes, verification }
    });
    let lengths = file.chunks.iter().map(|(chunk, plain)| (*chunk, plain.len() as u64));
    let file_hash = lengths.collect::<TreeHasher>().file_hash();
    StatedFile { file_hash, sha256: Some(file.sha256), terms: terms.collect(), prefix: None }
}
