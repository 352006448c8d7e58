//! Finds out which branch is a repository's default, and what a name means that is both a branch
//! and a tag. The hub states neither, so both are read from its answers.

use std::collections::BTreeMap;

use tessera_catalog::{CommitId, Conventions, Head, RefName, Repository};
use tessera_legacy::{self as legacy, Credential, LegacyHub};
use tessera_metadata::Transaction;

use crate::{Error, Migration, Result};

/// Where several branches stand at the default commit, these are the likeliest to be the default.
const USUAL_DEFAULTS: [&str; 2] = ["main", "master"];

/// Stores the conventions of a sealed repository, on condition that the seal still stands.
/// `theirs` must have been read after the refs were listed.
pub(crate) async fn keep_conventions(
    migration: &Migration,
    sealed: &Repository,
    theirs: &legacy::Repository,
    heads: &[(RefName, Head)],
) -> Result<()> {
    let (legacy, metadata, catalog) = (&*migration.legacy, &migration.metadata, &migration.catalog);
    let (default_branch, tags_first, stored) = tokio::try_join!(
        biased;
        default_branch(legacy, theirs, heads),
        tags_come_first(legacy, theirs, heads),
        async { Ok(catalog.conventions(sealed.id).await?) },
    )?;
    let conventions = Conventions { default_branch, tags_first };
    if conventions == stored {
        return Ok(());
    }
    let mut transaction = Transaction::new(sealed.id.partition());
    transaction.require(&catalog.name_key(&sealed.name), Some(sealed.version));
    transaction.put(&sealed.id.key(), &conventions);
    metadata.commit(transaction).await?.is_committed().then_some(()).ok_or(Error::Overtaken)
}

/// The branch that stands at the commit which the hub gives when no revision is named.
async fn default_branch(
    legacy: &dyn LegacyHub,
    theirs: &legacy::Repository,
    heads: &[(RefName, Head)],
) -> Result<Option<String>> {
    let branches = || heads.iter().filter(|(name, _)| matches!(name, RefName::Branch(_)));
    let branch_at = |commit: CommitId| {
        let standing = branches().filter(|(_, head)| head.commit == commit);
        let rank = |name: &&str| USUAL_DEFAULTS.iter().take_while(|usual| *usual != name).count();
        standing.map(|(name, _)| name.short()).min_by_key(rank)
    };
    let Some(commit) = theirs.commit else { return Ok(None) };
    let mut name = branch_at(commit);
    if name.is_none() && branches().any(|(name, _)| *name != RefName::main()) {
        // A forwarded commit has landed since the refs were listed. Its branch stood at a parent.
        let revision = commit.to_string();
        let page = legacy.commits(&Credential::Operator, &theirs.name, &revision, None).await?;
        name = page.items.iter().find_map(|ancestor| branch_at(ancestor.id));
    }
    Ok(name.filter(|name| *name != RefName::main().short()).map(str::to_owned))
}

/// A hub has one rule for all such names, so it is asked about only one.
async fn tags_come_first(
    legacy: &dyn LegacyHub,
    theirs: &legacy::Repository,
    heads: &[(RefName, Head)],
) -> Result<bool> {
    let commits: BTreeMap<_, _> = heads.iter().map(|(name, head)| (name, head.commit)).collect();
    let ambiguous = heads.iter().find_map(|(name, branch)| {
        let RefName::Branch(name) = name else { return None };
        let tagged = *commits.get(&RefName::Tag(name.clone()))?;
        (tagged != branch.commit).then_some((name, tagged))
    });
    let Some((name, tagged)) = ambiguous else { return Ok(false) };
    Ok(legacy.revision(&Credential::Operator, &theirs.name, name).await?.commit == Some(tagged))
}
