//! The legacy hub's answers, status and headers included, as the real client reads them.
//!
//! An input's first byte chooses the call, and the rest is the answer. Calls that would follow a URL
//! from the input are left out, so that nothing leaves loopback.

use std::io::{BufRead, BufReader, Write as _};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tessera_catalog::{CommitId, Kind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{
    Credential, Deadlines, Folder, HttpHub, LegacyHub, NewCommit, Object, Result, Write,
};
use tokio::runtime::Runtime;

use crate::Target;

pub(crate) const ANSWERS: Target = Target { name: "legacy-answers", seeds, run: ask };

const OBJECT: Object = Object { sha256: Sha256([0xaa; 32]), size: 10 };
const ID: &str = "0123456789abcdef0123456789abcdef01234567";
const CALLS: u8 = 12;
const DOWNLOAD: u8 = 11;

/// What the hub will answer, last first.
static ANSWERS_DUE: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

static STAGE: LazyLock<(Runtime, HttpHub, String)> = LazyLock::new(|| {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(answer(it))));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let once = Deadlines { retry: Duration::ZERO, ..Deadlines::default() };
    (runtime, HttpHub::new(&url, "operator", once).unwrap(), url)
});

fn answer(stream: TcpStream) -> std::io::Result<()> {
    let mut request = BufReader::new(&stream);
    if request.fill_buf()?.is_empty() {
        return Ok(());
    }
    (&stream).write_all(&ANSWERS_DUE.lock().pop().unwrap_or_default())?;
    stream.shutdown(Shutdown::Write)?;
    // To close with a request unread would reset the connection.
    std::io::copy(&mut request, &mut std::io::sink()).map(drop)
}

fn reply(status: u16, headers: &str, body: impl ToString) -> Vec<u8> {
    format!("HTTP/1.1 {status} OK\r\nconnection: close\r\n{headers}\r\n{}", body.to_string()).into()
}

fn batch(url: &str) -> Value {
    let actions = json!({ "download": { "href": url, "header": { "a": 1 } } });
    json!({ "objects": [{ "oid": OBJECT.sha256, "size": 10, "actions": actions }] })
}

fn seeds() -> Vec<Vec<u8>> {
    let (sha256, date) = (OBJECT.sha256, "2024-05-06T07:08:09.000Z");
    let lfs = json!({ "sha256": sha256, "size": 10 });
    let repository = json!({
        "_id": "1", "id": "ada/model", "private": false, "sha": ID, "createdAt": date,
        "siblings": [{ "rfilename": "a", "blobId": ID, "size": 10, "lfs": lfs }],
    });
    let entries = json!([
        { "type": "file", "path": "a/b", "oid": ID, "size": 10, "lfs": lfs },
        { "type": "directory", "path": "a" },
    ]);
    let ok = |body: Value| reply(200, "link: </api/models?cursor=2>; rel=\"next\"\r\n", body);
    let linked =
        format!("x-repo-commit: {ID}\r\nx-linked-etag: \"{sha256}\"\r\nx-linked-size: 10\r\n");
    let answers: [_; CALLS as usize] = [
        ok(json!({ "name": "ada", "orgs": [{ "name": "lab" }] })),
        ok(json!([repository])),
        ok(repository.clone()),
        ok(repository),
        ok(json!({ "branches": [{ "name": "main", "targetCommit": ID }], "tags": [] })),
        ok(json!([{ "id": ID, "title": "Train", "date": date, "authors": [{ "user": "ada" }] }])),
        ok(entries),
        ok(json!([{ "fileOid": sha256, "size": 10, "filename": "a", "pushedAt": date }])),
        reply(302, &linked, ""),
        ok(json!({ "commitOid": ID })),
        ok(batch("http://127.0.0.1:1/object")),
        reply(206, "content-range: bytes 1-9/10\r\ncontent-length: 9\r\n", "123456789"),
    ];
    (0..).zip(answers).map(|(call, answer)| [vec![call], answer].concat()).collect()
}

fn ask(input: &[u8]) -> bool {
    let Some((call, answer)) = input.split_first() else { return false };
    let ((runtime, hub, url), call) = (&*STAGE, call % CALLS);
    let mut due = vec![answer.to_vec()];
    if call == DOWNLOAD {
        if answer.to_ascii_lowercase().windows(8).any(|word| word == b"location") {
            return false;
        }
        due.push(reply(200, "", batch(url)));
    }
    *ANSWERS_DUE.lock() = due;
    runtime.block_on(make_call(hub, call)).is_ok()
}

async fn make_call(hub: &HttpHub, call: u8) -> Result<()> {
    // The client remembers URLs by repository, and a download must not meet one from an input.
    let name = if call == DOWNLOAD {
        format!("m{}", tessera_runtime::random::<u64>())
    } else {
        "model".into()
    };
    let (name, who) =
        (&RepositoryName::new(Kind::Model, "ada", &name).unwrap(), &Credential::Operator);
    match call {
        0 => drop(hub.whoami("token").await?),
        1 => drop(hub.repositories(Kind::Model, None, None).await?),
        2 => assert_eq!(&hub.repository(name).await?.name, name),
        3 => drop(hub.revision(who, name, "main").await?),
        4 => assert!(hub.refs(who, name).await?.is_sorted()),
        5 => drop(hub.commits(who, name, "main", None).await?),
        6 => drop(
            hub.tree(who, name, ID.parse::<CommitId>().unwrap(), Folder::EVERYTHING, None).await?,
        ),
        7 => drop(hub.objects(name, None).await?),
        8 => _ = hub.resolve(who, name, "main", "a").await?,
        9 => {
            let (branch, (title, message)) = ("main".into(), Default::default());
            let commit = NewCommit { branch, title, message, parent: None, changes: Vec::new() };
            assert!(hub.write(who, name, &Write::Commit(commit)).await?.is_some());
        }
        10 => assert_eq!(hub.has(name, &[OBJECT]).await?.len(), 1),
        _ => {
            let pieces: Vec<_> = hub.download(name, OBJECT, 2..7).try_collect().await?;
            assert_eq!(pieces.concat().len(), 5);
        }
    }
    Ok(())
}
