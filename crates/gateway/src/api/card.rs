//! A repository's task, library and `tags`, which come from the YAML at the top of its card, `README.md`.

use std::time::Duration;

use futures::TryStreamExt;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::Deserialize;
use serde_json::Value;
use serde_saphyr::{DuplicateKeyPolicy, NonFiniteFloatPolicy};
use tessera_catalog::{BlobId, Error as CatalogError};
use tessera_hub::{Caller, Error as HubError, Hub, Summary};
use tessera_runtime::{ErrorKind, Loader, charge, compute};
use tokio::time::timeout;

pub(super) const CARD: &str = "README.md";
/// Only so much of a card is read.
const READ_BYTES: u64 = 1 << 20;
/// How much a card's aliases may repeat. With the library's default, 2 kB of YAML take 340 MB.
const REPEATED_EVENTS: usize = 50_000;
/// At worst, 800 kB of YAML take 200 MB to parse.
const MEMORY_PER_YAML_BYTE: usize = 256;
const CACHE_BYTES: u64 = 16 << 20;

/// A repository's `_id`, and its card.
type Key = (String, BlobId);

/// What a card says.
#[derive(Clone, Default)]
pub(super) struct Card {
    pub(super) tags: Vec<String>,
    pub(super) task: Option<String>,
    pub(super) library: Option<String>,
}

/// A card could not be read, and another try may succeed.
pub(super) struct NotNow;

/// The cards that have been read lately. `None` stands for one that is too long.
pub(crate) struct Cards(Loader<Key, Option<Card>, ByBytes>);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Option<Card>> for ByBytes {
    fn weight(&self, _: &Key, card: &Option<Card>) -> u64 {
        let words = card.iter().flat_map(|it| it.tags.iter().chain(&it.task).chain(&it.library));
        words.map(|word| (size_of::<String>() + word.len()) as u64).sum::<u64>() + 128
    }
}

#[tessera_runtime::boxed]
impl Cards {
    pub(crate) fn new() -> Self {
        Self(Cache::with_weighter(10_000, CACHE_BYTES, ByBytes).into())
    }

    /// The card of a repository, which is the file `blob` if it has one. `None` if it will not be read however
    /// often we try, as when it is too long, blocked or damaged.
    pub(super) async fn read(
        &self,
        hub: &Hub,
        caller: &Caller,
        summary: &Summary,
        blob: Option<BlobId>,
        patience: Duration,
    ) -> Result<Option<Card>, NotNow> {
        let Some((blob, commit)) = blob.zip(summary.commit) else {
            return Ok(Some(Card::default()));
        };
        let read = |hub: Hub, caller: Caller, name| async move {
            let resolved = hub.resolve(&caller, &name, &commit.to_string(), CARD).await?;
            let ticket = hub.content_ticket(&resolved.ticket)?;
            let length = ticket.size.min(READ_BYTES);
            charge(length as usize).await;
            let bytes = hub.read(&ticket, 0..length).await?.map_ok(Vec::from).try_concat().await?;
            let is_whole = length == ticket.size;
            let Some(yaml) = yaml_of(&String::from_utf8_lossy(&bytes), is_whole) else {
                return Ok(None);
            };
            charge(yaml.len() * MEMORY_PER_YAML_BYTE).await;
            Ok::<_, HubError>(Some(compute(move || card_of(&yaml)).await))
        };
        let key = (summary.incarnation.clone(), blob);
        let read = || read(hub.clone(), caller.clone(), summary.name.clone());
        match timeout(patience, self.0.get_or_load_charged(&key, read)).await.map_err(|_| NotNow)? {
            Ok(card) => Ok(card),
            Err(error) if is_lasting(&error) => Ok(None),
            Err(_) => Err(NotNow),
        }
    }
}

/// Whether the repository itself is the cause, and not the store or a race with a squash.
pub(super) fn is_lasting(error: &HubError) -> bool {
    !matches!(error, HubError::Catalog(CatalogError::RevisionNotFound(_)))
        && matches!(
            error.kind(),
            ErrorKind::Denied | ErrorKind::NotFound | ErrorKind::Corrupt | ErrorKind::Invalid
        )
}

/// Each field is one word or a list of them.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Metadata {
    library_name: Value,
    tags: Value,
    pipeline_tag: Value,
    license: Value,
}

/// It is unknown if it is longer than what was read.
fn yaml_of(card: &str, is_whole: bool) -> Option<String> {
    let mut lines = card.trim_start_matches('\u{feff}').trim_start().lines();
    let is_fence = |line: &str| line.trim_end() == "---";
    if !lines.next().is_some_and(is_fence) {
        return Some(String::new());
    }
    if !is_whole && !lines.clone().any(is_fence) {
        return None;
    }
    Some(Vec::from_iter(lines.take_while(|line| !is_fence(line))).join("\n"))
}

/// YAML that is not valid says nothing.
fn card_of(yaml: &str) -> Card {
    let options = serde_saphyr::options! {
        strict_booleans: true,
        duplicate_keys: DuplicateKeyPolicy::LastWins,
        // A short hash, such as 12e4567, looks like too large a number.
        non_finite_float_policy: NonFiniteFloatPolicy::PassThrough,
        // PyYAML writes an alias for each repeat of a list. The other limits bound what they cost.
        budget: serde_saphyr::budget! {
            enforce_alias_anchor_ratio: false,
            max_total_scalar_bytes: 4 * READ_BYTES as usize,
        },
        alias_limits: serde_saphyr::alias_limits! { max_total_replayed_events: REPEATED_EVENTS },
    };
    let Metadata { library_name, tags, pipeline_tag, license } =
        serde_saphyr::from_str_with_options(yaml, options).unwrap_or_default();
    let [task, library] = [&pipeline_tag, &library_name].map(|it| words(it.clone()).next());
    let plain = [library_name, tags, pipeline_tag].into_iter().flat_map(words);
    let mut seen = std::collections::HashSet::new();
    let all = plain.chain(words(license).map(|name| format!("license:{name}")));
    Card { tags: all.filter(|tag| seen.insert(tag.clone())).collect(), task, library }
}

fn words(field: Value) -> impl Iterator<Item = String> {
    let items = if let Value::Array(items) = field { items } else { vec![field] };
    items.into_iter().filter_map(|item| match item {
        Value::String(word) => Some(word),
        Value::Number(_) | Value::Bool(_) => Some(item.to_string()),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    fn tags_in(card: &str) -> Vec<String> {
        super::card_of(&super::yaml_of(card, true).unwrap()).tags
    }

    #[test]
    fn a_card_is_read_as_people_save_it() {
        let card = "---\nlicense: mit\ntags:\n- keep # for good\n- 2024\n- no\nlibrary_name: keep\n---\ntags: [a]";
        for card in [card.to_owned(), format!("\u{feff}\n{card}").replace('\n', "\r\n")] {
            assert_eq!(tags_in(&card), ["keep", "2024", "no", "license:mit"]);
        }
        assert_eq!(tags_in("---\nlicense: a\ntags: keep\nlicense: a\n---"), ["keep", "license:a"]);
        for card in ["", "tags: [a]", "---\n---", "---\ntags: [\n---", "---\nA title\n---"] {
            assert!(tags_in(card).is_empty(), "{card}");
        }
    }

    #[test]
    fn deep_or_self_multiplying_yaml_gives_no_tags() {
        let level = |n: u32| format!("a{}: &a{0} [{}]\n", n + 1, format!("*a{n},").repeat(9));
        let levels = String::from_iter((0..30).map(level));
        assert!(tags_in(&format!("---\na0: &a0 x\n{levels}tags: *a30\n---")).is_empty());
        let (few, long) = (String::from_iter((0..5).map(level)), "x".repeat(1 << 19));
        assert!(tags_in(&format!("---\na0: &a0 x\n{few}tags: [a, *a5]\n---")).is_empty());
        assert!(
            tags_in(&format!("---\na: &a {long}\ntags: [{}]\n---", "*a,".repeat(9))).is_empty()
        );
        assert!(tags_in(&format!("---\ntags: {}\n---", "[".repeat(1 << 20))).is_empty());
        assert!(tags_in(&format!("---\ntags:\n{}\n---", "- ".repeat(1 << 19))).is_empty());
    }
}
