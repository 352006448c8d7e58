//! Finds out which branch is a repository's default, and what a name means that is both a branch
//! and a tag. The hub's API states neither, so both are read from its answers.

use std::collections::BTreeMap;

use tessera_catalog::{CommitId, Conventions, Head, RefName, Repository, RepositoryName};
use tessera_legacy::{self as legacy, Credential, LegacyHub};
use tessera_metadata::Transaction;

use super::RepositoryImporter;
use crate::switch::waiver::require_waived;
use crate::{Error, Obstacle, Reason, Result};

/// Where several branches stand at the default commit, these are the likeliest to be the default.
const USUAL_DEFAULTS: [&str; 2] = ["main", "master"];

#[tessera_runtime::boxed]
impl RepositoryImporter {
    /// Stores the conventions of a copy that may go live without a switch, by `salvage` or `recover`.
    pub(crate) async fn keep_conventions_so_far(
        &self,
        ours: &Repository,
        heads: &[(RefName, Head)],
    ) -> Result<()> {
        if heads.iter().all(|(name, _)| *name == RefName::main()) {
            return Ok(());
        }
        let theirs = self.lookups.incarnation_there(&ours.name).await?;
        let theirs = theirs.filter(|it| ours.authority.legacy_id() == Some(&it.id));
        keep_conventions(self, ours, &theirs.ok_or(Error::Overtaken)?, heads).await
    }
}

/// Stores the conventions of a repository. If it has not switched, its record must not have changed,
/// and so its seal must still stand. `theirs` must have been read after the refs were listed.
pub(crate) async fn keep_conventions(
    importer: &RepositoryImporter,
    ours: &Repository,
    theirs: &legacy::Repository,
    heads: &[(RefName, Head)],
) -> Result<()> {
    let (found, stored) = found_and_stored(importer, ours, theirs, heads).await?;
    if found == stored { Ok(()) } else { store(importer, ours, &found).await }
}

/// Stores the default branch of a copy that has no conventions, if git names it. `heads` may be newer than
/// the copy's own refs, so that branch may be one that it lacks. Fails as the switch would if that is in doubt.
pub(crate) async fn keep_missing_conventions(
    importer: &RepositoryImporter,
    ours: &Repository,
    heads: &[(RefName, Head)],
) -> Result<()> {
    let theirs = importer.lookups.incarnation_there(&ours.name).await?;
    let theirs = theirs.filter(|it| ours.authority.legacy_id() == Some(&it.id));
    let theirs = theirs.ok_or(Error::Overtaken)?;
    let (found, stored) = found_and_stored(importer, ours, &theirs, heads).await?;
    let Some(branch) = found.default_branch.filter(|_| stored == Conventions::default()) else {
        return Ok(());
    };
    // A copy whose default is `main` has no record either, and the description may be stale.
    let is_missing = stated_default(importer, &ours.name).await?.as_ref() == Some(&branch)
        && importer
            .ref_records
            .imported_ref(ours.id, &RefName::Branch(branch.clone()))
            .await?
            .is_some();
    let conventions = Conventions { default_branch: Some(branch), ..stored };
    if is_missing { store(importer, ours, &conventions).await } else { Ok(()) }
}

/// What the hub's answers show, and what is on record.
async fn found_and_stored(
    importer: &RepositoryImporter,
    ours: &Repository,
    theirs: &legacy::Repository,
    heads: &[(RefName, Head)],
) -> Result<(Conventions, Conventions)> {
    let (default_branch, tags_first, stored) = tokio::try_join!(
        biased;
        default_branch(importer, theirs, heads),
        tags_come_first(&*importer.legacy, theirs, heads),
        async { Ok(importer.catalog.conventions(ours.id).await?) },
    )?;
    Ok((Conventions { default_branch, tags_first }, stored))
}

async fn store(
    importer: &RepositoryImporter,
    ours: &Repository,
    conventions: &Conventions,
) -> Result<()> {
    let (metadata, catalog) = (&importer.metadata, &importer.catalog);
    let mut transaction = Transaction::new(ours.id.partition());
    match ours.authority.is_switched() {
        true => importer.store.require_alive(&mut transaction, ours.id),
        false => transaction.require(&catalog.name_key(&ours.name), Some(ours.version)),
    }
    transaction.put(&ours.id.key(), conventions);
    metadata.commit(transaction).await?.is_committed().then_some(()).ok_or(Error::Overtaken)
}

/// The branch that stands at the commit which the hub gives when no revision is named.
async fn default_branch(
    importer: &RepositoryImporter,
    theirs: &legacy::Repository,
    heads: &[(RefName, Head)],
) -> Result<Option<String>> {
    let branches = || heads.iter().filter(|(name, _)| matches!(name, RefName::Branch(_)));
    let branches_at = |commit: CommitId| -> Vec<_> {
        branches().filter(|(_, head)| head.commit == commit).map(|(name, _)| name.short()).collect()
    };
    let Some(commit) = theirs.commit else { return Ok(None) };
    let mut standing = branches_at(commit);
    if standing.is_empty() && branches().any(|(name, _)| *name != RefName::main()) {
        // A forwarded commit has landed since the refs were listed. Its branch stood at a parent.
        let (legacy, revision) = (&importer.legacy, commit.to_string());
        let page = legacy.commits(&Credential::Operator, &theirs.name, &revision, None).await?;
        let mut at_ancestors = page.items.iter().map(|ancestor| branches_at(ancestor.id));
        standing = at_ancestors.find(|names| !names.is_empty()).unwrap_or_default();
    }
    let name = match standing[..] {
        [] => return Ok(None),
        [only] => only,
        _ => choose_default(importer, &theirs.name, &standing).await?,
    };
    Ok((name != RefName::main().short()).then(|| name.to_owned()))
}

/// The default branch that git names.
async fn stated_default(
    importer: &RepositoryImporter,
    repository: &RepositoryName,
) -> legacy::Result<Option<String>> {
    match importer.legacy.default_branch(repository).await? {
        // One false refusal must not pass for a hub that has no git, since the choice is for good.
        None => importer.legacy.default_branch(repository).await,
        named => Ok(named),
    }
}

/// Which of several branches that stand at the default commit is the default.
async fn choose_default<'a>(
    importer: &RepositoryImporter,
    repository: &RepositoryName,
    standing: &[&'a str],
) -> Result<&'a str> {
    let stated = stated_default(importer, repository).await;
    let find = |name: &str| standing.iter().copied().find(|it| *it == name);
    match stated {
        Ok(Some(name)) if let Some(name) = find(&name) => return Ok(name),
        Err(error) if error.absent().is_some() => return Err(error.into()),
        Ok(_) | Err(_) => {}
    }
    let guess = USUAL_DEFAULTS.into_iter().find_map(find).unwrap_or(standing[0]);
    let detail = format!(
        "several branches stand at its default commit, and the legacy hub does not say which is the \
         default. A commit to the default branch would show it. Our guess is {guess}"
    );
    require_waived(
        &importer.waivers,
        repository,
        vec![Obstacle::new(Reason::DefaultBranch, detail)],
    )
    .await?;
    Ok(guess)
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
