//! The final reading: every ref, path, commit and file that the history mentions.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::{StreamExt, stream};

use super::Load;
use super::client::Client;
use super::habits::{SIDE, TAGS, paths};
use crate::content::Recipe;
use crate::history::{Call, Commit, History, Id, MAIN, Protocol, Revision};

const REPOSITORIES_AT_ONCE: usize = 16;

/// What was sent to one repository.
#[derive(Default)]
struct Sent {
    files: BTreeMap<Id, Recipe>,
    inline_files: Vec<Recipe>,
    commits: HashMap<Id, Commit>,
}

impl Load {
    /// Reads back all that `history` wrote, and records the answers as the audit.
    pub async fn audit(self: &Arc<Self>, history: &History) {
        let recipes: HashMap<Id, Recipe> = history.recipes.iter().copied().collect();
        let mut repositories: BTreeMap<&str, Sent> = BTreeMap::new();
        for operation in &history.operations {
            let sent = repositories.entry(&operation.repository).or_default();
            match &operation.call {
                Call::Upload { content, .. } => _ = sent.files.insert(*content, recipes[content]),
                Call::Commit(commit) => {
                    let contents = commit.changes.iter().filter_map(|(_, content)| *content);
                    let inline = contents.filter(|&content| Some(content) != commit.uploaded);
                    sent.inline_files.extend(inline.map(|content| recipes[&content]));
                    sent.commits.insert(commit.title, commit.clone());
                }
                _ => {}
            }
        }
        let audits = repositories.into_iter().zip(0..).map(|((repository, sent), seed)| {
            let client =
                Client { audit: true, ..Client::new(self, repository, &Arc::default(), seed) };
            tokio::spawn(audit(client, sent))
        });
        let mut audits = stream::iter(audits).buffer_unordered(REPOSITORIES_AT_ONCE);
        while let Some(ended) = audits.next().await {
            ended.expect("a client does not panic");
        }
    }
}

async fn audit(mut client: Client, sent: Sent) {
    for recipe in sent.inline_files {
        client.make(recipe, true);
    }
    for recipe in sent.files.into_values() {
        let file = client.make(recipe, false);
        client.read_by_hash(&file).await;
    }
    client.call(Call::Refs, async |wire| wire.refs().await).await;
    for branch in [MAIN, SIDE] {
        client
            .call(Call::Tree { branch: branch.into() }, async |wire| wire.tree(branch).await)
            .await;
        for path in paths(branch) {
            client
                .read(Revision::Branch(branch.into()), branch, path, Some(Protocol::Chunks))
                .await;
        }
    }
    for tag in TAGS {
        client.read(Revision::Tag(tag.into()), tag, paths(MAIN)[1], Some(Protocol::Chunks)).await;
    }
    let mut fetched = BTreeSet::new();
    for (id, title) in client.log().await {
        let Some(commit) = title.and_then(|title| sent.commits.get(&title)) else { continue };
        let Some(short_id) = Id::parse(&id) else { continue };
        for (path, content) in &commit.changes {
            let protocol = fetched.insert(*content).then_some(Protocol::Chunks);
            client.read(Revision::Pinned(short_id), &id, path, protocol).await;
        }
    }
}
