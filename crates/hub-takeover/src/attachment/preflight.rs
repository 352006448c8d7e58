//! What the first `migrate start` checks, since it cannot be taken back.

use tessera_catalog::RepositoryName;
use tessera_legacy::{self as legacy, Absent, Credential, Folder, Listed, fits_a_url};
use tessera_runtime::ErrorKind;

use crate::{Error, Migration, Result};

/// The search for a repository that has a file stops after this many.
const REPOSITORIES_TRIED: usize = 8;

#[tessera_runtime::boxed]
impl Migration {
    /// Fails unless the legacy hub has the routes that the import needs, takes our token for
    /// its operator's, and shows no flaw in its trial.
    pub(crate) async fn preflight(&self) -> Result<()> {
        let listed = self.lookups.first_listed().await?;
        self.try_hub(&names_among(&listed)).await?;
        self.ref_checks.fitness.require_no_flaw().await?;
        // The operator's word covers this listing too, and the workers' may come much later.
        self.sightings.note_listed(&listed).await
    }

    async fn try_hub(&self, names: &[RepositoryName]) -> Result<()> {
        let evidence =
            self.operator_token.examine_token(names).await.map_err(|error| match error {
                Error::Legacy(error) => unfit("say what TESSERA_LEGACY_TOKEN may do", error),
                error => error,
            })?;
        if let Some((name, problem)) = evidence.against {
            return Err(Error::UnfitHub(format!("{name}: {problem}")));
        }
        // One repository may fail for reasons of its own, and then the next shows that the routes exist.
        let mut failure = None;
        for name in names.iter().take(REPOSITORIES_TRIED) {
            match self.try_routes(name).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error @ Error::UnfitHub(_)) => failure = failure.or(Some(error)),
                Err(error) => return Err(error),
            }
        }
        failure.map_or(Ok(()), Err)
    }

    /// Returns whether the repository had a file, without which one route cannot be tried.
    async fn try_routes(&self, name: &RepositoryName) -> Result<bool> {
        let (hub, operator) = (&self.legacy, &Credential::Operator);
        let refs = hub.refs(operator, name).await;
        if refs.as_ref().is_err_and(legacy::Error::is_sha256_format) {
            return Ok(false);
        }
        let tip = refs.as_ref().ok().and_then(|refs| Some(refs.first()?.1));
        let mut answers = vec![
            ("refs", refs.map(drop)),
            ("large files", hub.objects(name, None).await.map(drop)),
        ];
        let mut has_a_file = false;
        if let Some(tip) = tip {
            let revision = tip.to_string();
            answers.push(("commits", hub.commits(operator, name, &revision, None).await.map(drop)));
            let tree = hub.tree(operator, name, tip, Folder::EVERYTHING, None).await;
            let entries =
                tree.iter().flat_map(|page| &page.items).filter(|it| fits_a_url(&it.path));
            // A large file is the second choice, since its bytes may be missing.
            let files = entries.filter_map(|it| Some((it.file?.sha256.is_some(), it.path.clone())));
            let file = files.min().map(|(_, path)| path);
            answers.push(("files", tree.map(drop)));
            if let Some(path) = file {
                has_a_file = true;
                let resolved = hub.resolve(operator, name, &revision, &path).await;
                answers.push(("address of a file", resolved.map(drop)));
            }
        }
        for (what, answer) in answers {
            match answer {
                // The route exists. The repository may have been deleted since it was listed.
                Err(error)
                    if matches!(error.absent(), Some(Absent::Repository | Absent::Revision)) => {}
                answer => {
                    answer.map_err(|error| unfit(&format!("list the {what} of {name}"), error))?
                }
            }
        }
        Ok(has_a_file)
    }
}

pub(crate) fn names_among(listed: &[Listed]) -> Vec<RepositoryName> {
    listed.iter().filter_map(Listed::repository).map(|theirs| theirs.name.clone()).collect()
}

pub(crate) fn unfit(what: &str, error: legacy::Error) -> Error {
    if error.kind() == ErrorKind::Retry {
        return error.into();
    }
    Error::UnfitHub(format!(
        "the server at --legacy does not {what} ({error}). Tessera needs the Hub API, which a plain \
         LFS server lacks"
    ))
}
