//! Requests that are cheap to send and dear to answer. Tests and a benchmark attack a node with them.

use std::net::SocketAddr;

use bytes::Bytes;
use reqwest::Method;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES, Sha256, TreeHasher, verification_hash};
use tessera_xet::xorb::{self, Scheme};
use tessera_xet::{ListedFile, Shard, Term};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::client::send;
use crate::content::compute;
use crate::{Client, Edit, Error, Pointer, Protocol, Repository, Result, XetSession};

/// One such request, which can be sent any number of times.
#[derive(Clone, Debug)]
pub struct Costly {
    client: Client,
    method: Method,
    path: String,
    body: Bytes,
}

impl Costly {
    /// An anonymous `paths-info` that names one file 4,000 times, under a title of 128 KiB.
    pub async fn repeated_title(model: &Repository) -> Result<Self> {
        let title = "t".repeat(128 << 10);
        model.commit_after("main", None, &title, &[Edit::Inline("a", b"a")]).await?;
        let body = format!("expand=true{}", "&paths=a".repeat(4000));
        Ok(Self::post(anonymous(model), model.api("paths-info/main"), body))
    }

    /// An anonymous page of history, in which each of `commits` has a title of 128 KiB.
    pub async fn long_messages(model: &Repository, commits: u32) -> Result<Self> {
        for number in 0..commits {
            let edits = [Edit::Inline("b", &number.to_le_bytes())];
            model.commit_after("main", None, &"\u{1}".repeat(128 << 10), &edits).await?;
        }
        Ok(Self::get(anonymous(model), model.api("commits/main?limit=1000")))
    }

    /// An anonymous body of almost 2 MiB, made of the JSON that is largest once it is parsed.
    pub fn nested_json(model: &Repository) -> Self {
        let body = format!(r#"{{"paths":[],"expand":[{}0]}}"#, r#"{"":0},"#.repeat(290_000));
        Self::post(anonymous(model), model.api("paths-info/main"), body)
    }

    /// A shard of so many empty files, of which the last has a wrong hash.
    pub async fn empty_files(model: &Repository, count: usize) -> Result<Self> {
        let empty = |hash| ListedFile { hash, terms: Vec::new(), sha256: None };
        let mut files = vec![empty(TreeHasher::new().file_hash()); count - 1];
        files.push(empty(Hash([7; 32])));
        Ok(Self::shard(model.xet_upload("main").await?.session, files))
    }

    /// A shard that states a file of `gibibytes`, which repeats one pack.
    pub async fn vast_file(model: &Repository, gibibytes: usize) -> Result<Self> {
        let chunk = |number: u16| number.to_le_bytes().repeat(MAX_CHUNK_BYTES / 2);
        let session = model.xet_upload("main").await?.session;
        let file = repeat(&session, (0..512).map(chunk).collect(), 16 * gibibytes).await?;
        Ok(Self::shard(session, vec![file]))
    }

    /// Commits a file of one-byte chunks as `tiny`, and gives its bytes and an anonymous request
    /// for its list of chunks.
    pub async fn tiny_chunks(model: &Repository, packs: usize) -> Result<(Vec<u8>, Self)> {
        let chunks: Vec<_> = (0..xorb::MAX_CHUNKS).map(|number| vec![number as u8]).collect();
        let (bytes, session) =
            (chunks.concat().repeat(packs), model.xet_upload("main").await?.session);
        let file = repeat(&session, chunks, packs).await?;
        let path = format!("/v1/chunk-lists/{}", file.hash);
        Self::shard(session, vec![file]).send().await?;
        let pointer = Pointer { sha256: Sha256::of(&bytes).to_string(), size: bytes.len() as u64 };
        model.commit("main", &[Edit::Large("tiny", &pointer)]).await?;
        let reading =
            XetSession::open(&anonymous(model), &model.api("xet-read-token/main")).await?;
        Ok((bytes, Self::get(reading.client, path)))
    }

    /// A shard of `files`, each of which is `times` the same excerpt of 8,192 scattered one-byte
    /// chunks. So each term adds that many runs to a manifest. The files' hashes are wrong.
    pub async fn scattered_excerpts(model: &Repository, files: u8, times: usize) -> Result<Self> {
        let chunk = |n: usize| Bytes::copy_from_slice(&Hash::of_chunk(&n.to_le_bytes()).0[..1]);
        let chunks: Vec<_> = (0..xorb::MAX_CHUNKS).map(chunk).collect();
        let hashes: Vec<_> = chunks.iter().map(|chunk| Hash::of_chunk(chunk)).collect();
        let mut upload = model.xet_upload("main").await?;
        upload.add_chunks(&chunks).await?;
        upload.finish().await?;
        let session = model.xet_upload("main").await?.session;
        let offered = session.query(&hashes[0]).await?.into_iter().flat_map(|it| it.packs).next();
        let term = Term {
            pack: offered.ok_or(Error::malformed("the file was not offered"))?.hash,
            chunks: 0..chunks.len() as u32,
            plain_bytes: chunks.len() as u32,
            verification: Some(verification_hash(&hashes)),
        };
        let terms = vec![term; times];
        let file = |n| ListedFile { hash: Hash([n; 32]), terms: terms.clone(), sha256: None };
        Ok(Self::shard(session, (1..=files).map(file).collect()))
    }

    /// Commits these bytes as `large`, and gives a request for all of them.
    pub async fn download(model: &Repository, bytes: Vec<u8>) -> Result<Self> {
        model.push(Protocol::WholeFile, "main", "large", bytes).await?;
        let url = model.resolve("main", "large").await?.url;
        Ok(Self::get(anonymous(model), url))
    }

    /// Sends it, and gives the reply's body.
    pub async fn send(&self) -> Result<Bytes> {
        let request = self.client.request(self.method.clone(), &self.path).body(self.body.clone());
        Ok(send(request).await?.bytes().await?)
    }

    /// Sends it on a connection of its own, as if `missing_bytes` more of its body were to follow.
    /// Nothing more is sent or read, unless the caller does so.
    pub async fn leave_open(&self, node: SocketAddr, missing_bytes: usize) -> Result<TcpStream> {
        let request = self.client.request(self.method.clone(), &self.path).build()?;
        let (url, length) = (request.url(), self.body.len() + missing_bytes);
        let token = request.headers().get("authorization").and_then(|it| it.to_str().ok());
        let head = format!(
            "{} {}?{} HTTP/1.1\r\nHost: hub\r\nAuthorization: {}\r\nContent-Length: {length}\r\n\r\n",
            self.method,
            url.path(),
            url.query().unwrap_or_default(),
            token.unwrap_or("none"),
        );
        let sending = async {
            let mut connection = TcpStream::connect(node).await?;
            connection.write_all(head.as_bytes()).await?;
            connection.write_all(&self.body).await.map(|()| connection)
        };
        sending.await.map_err(|error| Error::Lost(error.to_string()))
    }

    fn get(client: Client, path: String) -> Self {
        Self { client, method: Method::GET, path, body: Bytes::new() }
    }

    fn post(client: Client, path: String, body: impl Into<Bytes>) -> Self {
        Self { client, method: Method::POST, path, body: body.into() }
    }

    fn shard(session: XetSession, files: Vec<ListedFile>) -> Self {
        Self::post(session.client, "/v1/shards".into(), Shard { files, packs: Vec::new() }.encode())
    }
}

fn anonymous(model: &Repository) -> Client {
    model.client().anonymous()
}

/// Sends these chunks as a pack, and describes a file that is that pack so many times over.
async fn repeat(session: &XetSession, chunks: Vec<Vec<u8>>, times: usize) -> Result<ListedFile> {
    let (body, pack, file) = compute(move || {
        let listed: Vec<_> =
            chunks.iter().map(|it| (Hash::of_chunk(it), it.len() as u64)).collect();
        let tree = |times| (0..times).flat_map(|_| listed.iter().copied()).collect::<TreeHasher>();
        let term = Term {
            pack: tree(1).pack_hash(),
            chunks: 0..chunks.len() as u32,
            plain_bytes: chunks.iter().map(|chunk| chunk.len() as u32).sum(),
            verification: Some(verification_hash(listed.iter().map(|(hash, _)| hash))),
        };
        let (pack, terms) = (term.pack, vec![term; times]);
        let file = ListedFile { hash: tree(times).file_hash(), terms, sha256: None };
        (xorb::encode(&chunks, Scheme::Lz4), pack, file)
    })
    .await;
    session.send_pack(&pack, body).await.map(|()| file)
}
