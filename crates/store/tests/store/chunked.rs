//! Uploads of chunks: what is offered, and what may be named.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tessera_chunking::{Chunker, Hash, Sha256, TreeHasher, verification_hash};
use tessera_formats::Encoded;
use tessera_runtime::{Budget, Meter, OverBudget, SharedHolder};
use tessera_store::{
    Blocklist, Error, Grantee, Hint, Pin, Pinned, Reach, RepositoryId, Root, SentChunk, Settings,
    StatedFile, Store, Term, Upload, UploadId, WriteOptions,
};

use crate::fixture::{
    MIB, assert_reads, claim, edited, noise, records, repository, store, store_with, unique_bytes,
    write, write_as,
};
use crate::lost_replies::LosesAReply;

pub(crate) fn upload(repository: RepositoryId, user: u8) -> Upload {
    Upload { repository, id: UploadId::random(), grantee: Grantee([user; 16]) }
}

pub(crate) fn chunks(file: &[u8]) -> Vec<Bytes> {
    let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
    chunker.push(Bytes::copy_from_slice(file), &mut chunks);
    chunks.extend(chunker.finish());
    chunks
}

pub(crate) fn tree(chunks: &[Bytes]) -> TreeHasher {
    chunks.iter().map(|chunk| (Hash::of_chunk(chunk), chunk.len() as u64)).collect()
}

/// A file made of chunks that lie in `pack`, from number `first` on.
pub(crate) fn stated(pack: Hash, first: u32, chunks: &[Bytes]) -> StatedFile {
    let hashes: Vec<_> = chunks.iter().map(|chunk| Hash::of_chunk(chunk)).collect();
    let term = Term {
        pack,
        chunks: first..first + chunks.len() as u32,
        plain_bytes: chunks.concat().len() as u32,
        verification: Some(verification_hash(&hashes)),
    };
    StatedFile {
        prefix: None,
        file_hash: tree(chunks).file_hash(),
        sha256: Some(Sha256::of(&chunks.concat())),
        terms: vec![term],
    }
}

pub(crate) async fn send(
    store: &Store,
    upload: &Upload,
    name: Hash,
    chunks: &[Bytes],
) -> Result<(), Error> {
    store.receive_pack(upload, name, stream::iter([Ok::<_, Infallible>(chunks.to_vec())])).await
}

#[tokio::test]
async fn a_blocked_file_is_not_offered() {
    let (store, home, file) = (store(), repository("a"), noise(1, 2 * MIB));
    write(&store, home, &file).await;
    let first = Hash::of_chunk(&chunks(&file)[0]);
    for reason in [Some("leaked".to_owned()), None] {
        Blocklist(store.metadata()).set(Sha256::of(&file), reason.clone()).await.unwrap();
        let offered = store.offer(&upload(home, 1), &first, async |_| true).await.unwrap();
        assert_eq!(offered.is_empty(), reason.is_some());
    }
}

#[tokio::test]
async fn hashing_that_was_stopped_makes_no_root_and_goes_on_where_it_was() {
    let (store, upload, part) = (store(), upload(repository("a"), 1), chunks(&noise(1, 2 * MIB)));
    let pack = tree(&part).pack_hash();
    send(&store, &upload, pack, &part).await.unwrap();
    let whole = stated(pack, 0, &vec![part.clone(); 50].concat());
    let files = [StatedFile { terms: vec![stated(pack, 0, &part).terms.remove(0); 50], ..whole }];
    let half_read = async {
        while store.read_bytes() < 50 * MIB as u64 {
            tokio::task::yield_now().await;
        }
    };
    assert!(
        store
            .accept_unless(&upload, &files, async |_| false, |_, _| (), half_read)
            .await
            .unwrap()
            .is_none()
    );
    assert!(records::<Root>(&store).await.is_empty());
    assert_eq!(
        Some(store.accept(&upload, &files, async |_| false).await.unwrap()[0].0),
        files[0].sha256
    );
    assert!(store.read_bytes() < 125 * MIB as u64);
}

#[tokio::test]
async fn files_that_must_take_turns_with_memory_are_all_hashed_whole() {
    let store = store_with(Settings { upload_memory_bytes: 16 << 20, ..Settings::default() });
    let (upload, part) = (upload(repository("a"), 1), chunks(&noise(1, 4 * MIB)));
    let pack = tree(&part).pack_hash();
    send(&store, &upload, pack, &part).await.unwrap();
    let term = stated(pack, 0, &part).terms.remove(0);
    let shards = (10..20).map(|times| {
        let whole = stated(pack, 0, &vec![part.clone(); times].concat());
        let files = [StatedFile { terms: vec![term.clone(); times], ..whole }];
        let (store, upload) = (&store, Upload { id: UploadId::random(), ..upload });
        async move { store.accept(&upload, &files, async |_| false).await }
    });
    assert_eq!(futures::future::try_join_all(shards).await.unwrap().concat().len(), 10);
}

/// Tiny chunks that were chosen because they are all sampled, in a pack that has been sent.
async fn all_sampled(store: &Store, upload: &Upload) -> StatedFile {
    let tiny = (0u32..).map(|number| Bytes::from(number.to_le_bytes().to_vec()));
    let sampled = tiny.filter(|chunk| Hash::of_chunk(chunk).is_sampled_at(1));
    let chunks: Vec<_> = sampled.take(2048).collect();
    send(store, upload, tree(&chunks).pack_hash(), &chunks).await.unwrap();
    stated(tree(&chunks).pack_hash(), 0, &chunks)
}

#[tokio::test]
async fn a_small_file_gets_few_hints_whatever_chunks_it_chooses() {
    let (store, upload) = (store(), upload(repository("a"), 1));
    let file = all_sampled(&store, &upload).await;
    store.accept(&upload, &[file], async |_| false).await.unwrap();
    assert!(records::<Hint>(&store).await.len() <= 64);
}

#[tokio::test]
async fn the_samples_of_a_shards_files_are_charged() {
    let (store, upload) = (store(), upload(repository("a"), 1));
    let files = vec![all_sampled(&store, &upload).await; 400];
    let meter = Meter::new(Budget::new(2 << 20), SharedHolder::default());
    let accepted = meter.run(store.accept(&upload, &files, async |_| false)).await;
    assert_eq!(accepted.err(), Some(OverBudget::TooLarge));
}

#[tokio::test]
async fn a_read_of_a_file_that_lies_in_many_packs_holds_few_of_their_tables_at_once() {
    let (store, upload) = (store(), upload(repository("a"), 1));
    let parts: Vec<_> = (0..100).map(|seed| Bytes::from(noise(seed, 50))).collect();
    let mut file = StatedFile { terms: Vec::new(), ..stated(Hash([0; 32]), 0, &parts) };
    for part in parts.chunks(1) {
        send(&store, &upload, tree(part).pack_hash(), part).await.unwrap();
        file.terms.extend(stated(tree(part).pack_hash(), 0, part).terms);
    }
    let root = store.accept(&upload, &[file], async |_| false).await.unwrap().remove(0).1;
    assert_reads(&store, &root, &parts.concat()).await;
    let before = store.read_bytes();
    store.read(&root, 0..root.size).next().await.unwrap().unwrap();
    assert_eq!(store.read_bytes() - before, 32 * 50);
}

#[tokio::test]
async fn a_sent_file_becomes_a_root_and_leaves_no_pin() {
    let (store, upload, file) = (store(), upload(repository("a"), 1), noise(1, 2 * MIB));
    let (chunks, pack) = (chunks(&file), tree(&chunks(&file)).pack_hash());
    send(&store, &upload, pack, &chunks).await.unwrap();
    let files = [stated(pack, 0, &chunks)];
    let (sha256, root) = store.accept(&upload, &files, async |_| false).await.unwrap().remove(0);
    assert_reads(&store, &root, &file).await;
    assert_eq!(store.sha256_of(upload.repository, &root.file_hash).await.unwrap(), Some(sha256));
    assert!(records::<Pin>(&store).await.is_empty());
}

#[tokio::test]
async fn a_file_is_cut_by_the_rule_whoever_cut_its_predecessor() {
    let (store, upload, file) = (store(), upload(repository("a"), 1), noise(1, 4 * MIB));
    // The first chunk follows the rule, so that its successor would be guessed.
    let first = chunks(&file).remove(0);
    let rest = file[first.len()..].chunks(10_000).map(Bytes::copy_from_slice);
    let odd: Vec<_> = [first.clone()].into_iter().chain(rest).collect();
    let pack = tree(&odd).pack_hash();
    send(&store, &upload, pack, &odd).await.unwrap();
    let mut like =
        store.accept(&upload, &[stated(pack, 0, &odd)], async |_| false).await.unwrap()[0].0;
    for seed in [2, 3] {
        let next = edited(&file, 2 * MIB..2 * MIB + 100_000, seed);
        let options = WriteOptions { like: vec![like], ..WriteOptions::default() };
        let root = write_as(&store, upload.repository, claim(&next), options, &next).await.unwrap();
        assert_eq!(root.file_hash, tree(&chunks(&next)).file_hash());
        like = Sha256::of(&next);
    }
}

#[tokio::test]
async fn every_false_statement_is_refused_and_no_file_of_its_shard_is_kept() {
    let (store, upload, chunks) = (store(), upload(repository("a"), 1), chunks(&noise(1, MIB)));
    let (pack, other) = (tree(&chunks).pack_hash(), Hash::of_chunk(b"other"));
    assert!(matches!(
        send(&store, &upload, other, &chunks).await,
        Err(Error::WrongPackHash { .. })
    ));
    send(&store, &upload, pack, &chunks).await.unwrap();
    let lies: [fn(&mut StatedFile); 7] = [
        |file| file.sha256 = Some(Sha256::of(b"someone else's file")),
        |file| file.file_hash.0[0] ^= 1,
        |file| file.terms[0].pack.0[0] ^= 1,
        |file| file.terms[0].chunks.end += 1,
        |file| file.terms[0].chunks.end = u32::MAX,
        |file| file.terms[0].plain_bytes += 1,
        |file| file.terms[0].verification = None,
    ];
    for lie in lies {
        let mut files = [stated(pack, 1, &chunks[1..]), stated(pack, 0, &chunks)];
        lie(&mut files[1]);
        assert!(store.accept(&upload, &files, async |_| false).await.is_err());
    }
    assert!(records::<Root>(&store).await.is_empty());
}

#[tokio::test]
async fn knowing_every_hash_of_a_private_file_grants_nothing() {
    let (store, secret) = (store(), noise(1, MIB));
    write(&store, repository("victim"), &secret).await;
    let (thief, chunks) = (upload(repository("thief"), 2), chunks(&secret));
    let offered = store.offer(&thief, &Hash::of_chunk(&chunks[0]), async |_| false).await.unwrap();
    assert!(offered.is_empty());
    let theft = store
        .accept(&thief, &[stated(tree(&chunks).pack_hash(), 0, &chunks)], async |_| false)
        .await;
    assert!(matches!(theft, Err(Error::NotGranted { .. })));
}

#[tokio::test]
async fn a_public_file_opens_only_its_own_chunks_of_a_private_pack() {
    let (store, public, secret) = (store(), repository("open"), noise(1, 4 * MIB));
    write(&store, repository("victim"), &secret).await;
    let chunks = chunks(&secret);
    let (pack, shared) = (tree(&chunks).pack_hash(), &chunks[10..]);
    write(&store, public, &shared.concat()).await;

    let thief = upload(repository("thief"), 2);
    let offered = store
        .offer(&thief, &Hash::of_chunk(&shared[0]), async |other| other == public)
        .await
        .unwrap();
    assert_eq!(offered[0].chunks.len(), shared.len());
    store.accept(&thief, &[stated(offered[0].hash, 0, shared)], async |_| false).await.unwrap();
    for theft in [stated(pack, 9, &chunks[9..]), stated(pack, 10, shared)] {
        let theft = store.accept(&thief, &[theft], async |_| true).await;
        assert!(matches!(theft, Err(Error::NotGranted { .. })));
    }
}

#[tokio::test]
async fn an_answer_is_the_same_whether_or_not_a_stranger_holds_the_same_bytes() {
    let (den, secret) = (repository("thief"), noise(1, 2 * MIB));
    let guess = [&noise(2, MIB), &secret[MIB / 2..3 * MIB / 2], &noise(3, MIB)].concat();
    let mut answers = Vec::new();
    for held in [secret.clone(), noise(4, 2 * MIB)] {
        let store = store();
        write(&store, repository("victim"), &held).await;
        write(&store, den, &guess).await;
        assert_eq!(unique_bytes(&store).await < 5 * MIB, held == secret, "it is stored once");
        let offered = store.offer(&upload(den, 1), &Hash::default(), async |_| false).await;
        answers.push(format!("{:?}", offered.unwrap()));
    }
    assert!(answers[0].len() > 1000 && answers[0] == answers[1]);
}

#[tokio::test]
async fn which_of_its_own_chunks_are_offered_does_not_show_what_a_stranger_holds() {
    let (den, guess, mut answers) = (repository("thief"), noise(1, 8 * MIB), Vec::new());
    for held in [guess.clone(), noise(2, 8 * MIB)] {
        let (store, mut offered) = (store(), Vec::new());
        write(&store, repository("victim"), &held).await;
        for half in guess.chunks(4 * MIB) {
            write(&store, den, half).await;
        }
        for chunk in chunks(&guess[4 * MIB..]) {
            let (asker, chunk) = (upload(den, 1), Hash::of_chunk(&chunk));
            let answer = store.offer_within(Reach::Holders, &asker, &chunk, async |_| false);
            offered.push(answer.await.unwrap().len());
        }
        answers.push(offered);
    }
    assert!(answers[0] == answers[1] && answers[0].contains(&1), "{answers:?}");
}

#[tokio::test]
async fn a_full_hint_offers_the_same_whether_or_not_a_stranger_held_its_chunk_first() {
    let (guess, dens) = (noise(1, MIB), ["a", "b", "c", "d", "e", "f"].map(repository));
    let (first_chunk, mut answers) = (Hash::of_chunk(&chunks(&guess)[0]), Vec::new());
    for held in [guess.clone(), noise(2, MIB)] {
        let (store, mut offered) = (store(), Vec::new());
        write(&store, repository("victim"), &held).await;
        for den in dens {
            write(&store, den, &guess).await;
            for readable in dens {
                let (asker, may_read) = (upload(repository("asker"), 1), async |it| it == readable);
                let answer = store.offer_within(Reach::Holders, &asker, &first_chunk, may_read);
                offered.push(answer.await.unwrap().len());
            }
        }
        answers.push(offered);
    }
    assert!(answers[0].contains(&1) && answers[0] == answers[1], "{answers:?}");
}

#[tokio::test]
async fn guesses_do_not_show_that_a_stranger_has_uploaded_published_bytes_in_private() {
    let (bait, mut answers) = (noise(1, 2 * MIB), Vec::new());
    for start in [bait.clone(), noise(2, 2 * MIB)] {
        let (store, public) = (store(), repository("public"));
        store.learn_visibility(|_, id| {
            Box::pin(async move { Ok(id.account() == repository("public").account()) })
        });
        write(&store, public, &bait).await;
        let secret = [start, noise(3, MIB)].concat();
        write(&store, repository("victim"), &secret).await;

        let asker = upload(repository("asker"), 1);
        store.expect(asker.repository, &[(secret.len() as u64, None)]).await;
        let answer = store.offer(&asker, &Hash::default(), async |it| it == public).await;
        answers.push(answer.unwrap().len());
    }
    assert_eq!(answers[0], answers[1]);
}

#[tokio::test]
async fn an_offer_outlives_its_upload_only_while_its_file_may_be_read() {
    let (store, source, den) = (store(), repository("a"), repository("b"));
    let (file, first) = (noise(1, 2 * MIB), upload(den, 1));
    write(&store, source, &file).await;
    let chunks = chunks(&file);
    let offered = store.offer(&first, &Hash::of_chunk(&chunks[0]), async |_| true).await.unwrap();
    let shard = [stated(offered[0].hash, 1, &chunks[1..])];
    let remembered =
        async |may_read| store.accept(&upload(den, 1), &shard, async |_| may_read).await;

    remembered(true).await.unwrap();
    assert!(matches!(remembered(false).await, Err(Error::Gone { .. })));
    store.purge(source, &[Sha256::of(&file)]).await.unwrap();
    assert!(matches!(remembered(true).await, Err(Error::Gone { .. })));

    // The upload that was open at the purge keeps its promise, but only until it ends.
    store.accept(&first, &shard, async |_| true).await.unwrap();
    store.metadata().delete_all(Pin::prefix(den, first.id)).await.unwrap();
    assert!(store.accept(&first, &shard, async |_| true).await.is_err());
}

#[tokio::test]
async fn a_remembered_offer_ends_when_its_file_is_blocked() {
    let (store, den, file) = (store(), repository("b"), noise(1, 2 * MIB));
    write(&store, repository("a"), &file).await;
    let chunks = chunks(&file);
    let first = Hash::of_chunk(&chunks[0]);
    let offered = store.offer(&upload(den, 1), &first, async |_| true).await.unwrap();
    Blocklist(store.metadata()).set(Sha256::of(&file), Some("leaked".into())).await.unwrap();
    let shard = [stated(offered[0].hash, 1, &chunks[1..])];
    let accepted = store.accept(&upload(den, 1), &shard, async |_| true).await;
    assert!(matches!(accepted, Err(Error::Gone { .. })));
}

#[tokio::test]
async fn a_pack_stays_pinned_while_a_later_shard_may_name_the_rest_of_it() {
    let (store, upload, chunks) = (store(), upload(repository("a"), 1), chunks(&noise(1, MIB)));
    let pack = tree(&chunks).pack_hash();
    send(&store, &upload, pack, &chunks).await.unwrap();
    store.accept(&upload, &[stated(pack, 0, &chunks[..3])], async |_| false).await.unwrap();
    let holds_it = |pin: &Pin| matches!(&pin.pinned, Pinned::Packs(packs) if *packs == [pack]);
    assert!(records::<Pin>(&store).await.iter().any(holds_it));
}

#[tokio::test]
async fn an_offer_holds_for_every_shard_of_its_upload() {
    let (store, upload, file) = (store(), upload(repository("a"), 1), noise(1, MIB));
    write(&store, upload.repository, &file).await;
    let chunks = chunks(&file);
    let offered = store.offer(&upload, &Hash::of_chunk(&chunks[0]), async |_| false).await.unwrap();
    let [first, second] = [0, 1].map(|at| [stated(offered[0].hash, at as u32, &chunks[at..=at])]);
    store.accept(&upload, &first, async |_| false).await.unwrap();
    store.purge(upload.repository, &[Sha256::of(&file)]).await.unwrap();
    store.accept(&upload, &second, async |_| false).await.unwrap();
}

#[tokio::test]
async fn every_excerpt_of_repetitive_files_in_small_packs_can_be_named() {
    let (pack_bytes, instalment_bytes) = (MIB as u64 / 2, 3 * MIB as u64 + 12_345);
    let store = store_with(Settings { pack_bytes, instalment_bytes, ..Settings::default() });
    let old =
        [noise(1, MIB), noise(2, 400_000).repeat(8), vec![0; MIB], noise(3, 3 * MIB)].concat();
    let (new, repository) = (edited(&old, 6 * MIB..7 * MIB, 4), repository("a"));
    let (upload, mut bytes) = (upload(repository, 1), HashMap::new());
    for file in [&old, &new] {
        write(&store, repository, file).await;
        bytes.extend(chunks(file).into_iter().map(|chunk| (Hash::of_chunk(&chunk), chunk)));
    }
    let (mut offered, mut listed) = (Vec::new(), HashSet::new());
    for _ in 0..8 {
        offered.extend(store.offer(&upload, &Hash::default(), async |_| false).await.unwrap());
    }
    for pack in offered {
        listed.extend(pack.chunks.iter().map(|(hash, _)| *hash));
        let chunks: Vec<_> = pack.chunks.iter().map(|(hash, _)| bytes[hash].clone()).collect();
        let first = chunks.len() / 3;
        let shard = [stated(pack.hash, first as u32, &chunks[first..])];
        let (_, root) = store.accept(&upload, &shard, async |_| false).await.unwrap().remove(0);
        assert_reads(&store, &root, &chunks[first..].concat()).await;
    }
    assert_eq!(listed.len(), bytes.len());
}

#[tokio::test]
async fn a_miss_is_answered_with_the_file_that_is_being_replaced() {
    let (store, repository, old) = (store(), repository("a"), noise(0, 2 * MIB));
    write(&store, repository, &old).await;
    for seed in 1..6 {
        write(&store, repository, &noise(seed, 2 * MIB)).await;
    }
    store.expect(repository, &[(old.len() as u64, Some(Sha256::of(&old)))]).await;
    let first = Hash::of_chunk(&chunks(&edited(&old, 0..10, 9))[0]);
    let offered = store.offer(&upload(repository, 1), &first, async |_| false).await.unwrap();
    assert!(offered[0].chunks[1].0 == Hash::of_chunk(&chunks(&old)[1]));
}

#[tokio::test]
async fn an_inline_file_sent_again_in_other_chunks_is_found_by_the_hash_that_it_shows() {
    let (store, upload, file) = (store(), upload(repository("a"), 1), noise(1, MIB));
    let inline = WriteOptions { inline: true, ..WriteOptions::default() };
    write_as(&store, upload.repository, claim(&file), inline, &file).await.unwrap();
    let chunks: Vec<_> = file.chunks(100_000).map(Bytes::copy_from_slice).collect();
    let pack = tree(&chunks).pack_hash();
    send(&store, &upload, pack, &chunks).await.unwrap();
    let (sha256, root) = store
        .accept(&upload, &[stated(pack, 0, &chunks)], async |_| false)
        .await
        .unwrap()
        .remove(0);
    let found = store.sha256_of(upload.repository, &root.xet_hash(sha256)).await.unwrap();
    assert_eq!(found, Some(sha256));
}

/// The share of a file's chunks that one more question gets offered.
async fn offered_share(store: &Store, upload: &Upload, file: &[u8], is_public: bool) -> f64 {
    let offer = store.offer(upload, &Hash::of_chunk(b"a new header"), async |_| is_public).await;
    let offered: Vec<_> = offer.unwrap().into_iter().flat_map(|pack| pack.chunks).collect();
    let is_offered =
        |chunk: &&Bytes| offered.contains(&(Hash::of_chunk(chunk), chunk.len() as u32));
    chunks(file).iter().filter(is_offered).count() as f64 / chunks(file).len() as f64
}

#[tokio::test]
async fn an_older_checkpoint_is_offered_to_whoever_may_read_it() {
    let (store, chain, old) = (store(), repository("a"), noise(0, 2 * MIB));
    write(&store, chain, &old).await;
    for seed in 1..6 {
        write(&store, chain, &noise(seed, 2 * MIB)).await;
    }
    for (target, is_public, share) in [
        (chain, false, 1.0),
        (repository("a"), true, 1.0),
        (repository("b"), true, 1.0),
        (repository("a"), false, 0.0),
        (repository("b"), false, 0.0),
    ] {
        store.expect(target, &[(old.len() as u64 + 24, None)]).await;
        assert_eq!(offered_share(&store, &upload(target, 1), &old, is_public).await, share);
    }
}

#[tokio::test]
async fn each_question_is_answered_with_more_of_a_long_predecessor() {
    let (pack_bytes, instalment_bytes) = (MIB as u64, 2 * MIB as u64);
    let store = store_with(Settings { pack_bytes, instalment_bytes, ..Settings::default() });
    let (upload, old) = (upload(repository("a"), 1), noise(0, 8 * MIB));
    write(&store, upload.repository, &old).await;
    store.expect(upload.repository, &[(old.len() as u64, None)]).await;
    // The chunks at a part's ends are not those of the whole file.
    for part in old.chunks(2 * MIB) {
        assert!(offered_share(&store, &upload, part, false).await > 0.7);
    }
    assert_eq!(offered_share(&store, &upload, &old[4 * MIB..], false).await, 0.0);
}

#[tokio::test]
async fn a_shard_whose_upload_is_ended_does_not_bring_back_its_purged_first_file() {
    let ((engine, store), upload) = (LosesAReply::store(), upload(repository("a"), 1));
    let mut files = Vec::new();
    // More files than are committed at once, so that the last are still pinned when the timer fires.
    for seed in 0..20 {
        let chunks = chunks(&noise(seed, 100_000));
        let pack = tree(&chunks).pack_hash();
        send(&store, &upload, pack, &chunks).await.unwrap();
        files.push(stated(pack, 0, &chunks));
    }
    let (other_node, first) = (store.clone(), files[0].sha256.unwrap());
    engine.plan(async move {
        other_node.purge(upload.repository, &[first]).await.unwrap();
        other_node.metadata().delete_all(Pin::prefix(upload.repository, upload.id)).await.unwrap();
    });

    store.accept(&upload, &files, async |_| false).await.unwrap();
    let roots = store.list_roots(upload.repository, None, 100).await.unwrap();
    assert_eq!(roots.len(), 19);
    assert!(roots.iter().all(|(sha256, _)| *sha256 != first));
}

/// A chunk that is not unpacked until its test lets it be.
struct Held(Bytes, Option<mpsc::Receiver<()>>);

impl SentChunk for Held {
    fn unpack(self) -> Result<(Bytes, Encoded), Box<dyn std::error::Error + Send + Sync>> {
        self.1.map(|release| release.recv_timeout(Duration::from_secs(60))).transpose()?;
        self.0.unpack()
    }
}

#[tokio::test]
async fn a_pack_goes_on_arriving_while_its_first_batch_is_unpacked() {
    let (store, chunks) = (store(), chunks(&noise(1, MIB)));
    let (upload, (release, released)) = (upload(repository("ada"), 1), mpsc::channel());
    let mut released = Some(released);
    let batches = chunks.iter().enumerate().map(|(number, chunk)| {
        if number == 3 {
            release.send(()).unwrap();
        }
        Ok::<_, Infallible>(vec![Held(chunk.clone(), released.take())])
    });
    let name = tree(&chunks).pack_hash();
    store.receive_pack(&upload, name, stream::iter(batches)).await.unwrap();
    store.accept(&upload, &[stated(name, 0, &chunks)], async |_| false).await.unwrap();
}
