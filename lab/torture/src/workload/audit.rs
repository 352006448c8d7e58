//! The final reading: every ref, path, commit and file that the history mentions.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::{StreamExt, stream};

use super::Load;
use super::client::Client;
use super::operation_mix::{SIDE, TAGS, paths};
use crate::content::Recipe;
use crate::history::{Call, Commit, History, Id, MAIN, Protocol, Revision};

const REPOSITORIES_AT_ONCE: usize = 32;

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
                Call::Upload { content, .. } | Call::Copy { content } => {
                    sent.files.insert(*content, recipes[content]);
                }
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

/// Stops at the first request that goes unanswered. That fails the run already, and each further
/// one could take until the client's timeout.
async fn audit(mut client: Client, sent: Sent) -> Option<()> {
    for recipe in sent.inline_files {
        client.make(recipe, true);
    }
    for recipe in sent.files.into_values() {
        let file = client.make(recipe, false);
        served(&mut client)?.read_by_hash(&file).await;
    }
    served(&mut client)?.call(Call::Refs, async |wire| wire.refs().await).await;
    for branch in [MAIN, SIDE] {
        let call = Call::Tree { branch: branch.into() };
        served(&mut client)?.call(call, async |wire| wire.tree(branch).await).await;
        for path in paths(branch) {
            let revision = Revision::Branch(branch.into());
            served(&mut client)?.read(revision, branch, path, Some(Protocol::Chunks)).await;
        }
    }
    for tag in TAGS {
        served(&mut client)?.read(Revision::Tag(tag.into()), tag, paths(MAIN)[1], None).await;
    }
    let mut fetched = BTreeSet::new();
    for (id, title) in served(&mut client)?.log().await {
        let Some(commit) = title.and_then(|title| sent.commits.get(&title)) else { continue };
        for (path, content) in &commit.changes {
            let protocol = fetched.insert(*content).then_some(Protocol::Chunks);
            let revision = Revision::Pinned(Id::parse(&id).expect("it was recorded"));
            served(&mut client)?.read(revision, &id, path, protocol).await;
        }
    }
    Some(())
}

fn served(client: &mut Client) -> Option<&mut Client> {
    (!*client.let_down.get_mut()).then_some(client)
}
