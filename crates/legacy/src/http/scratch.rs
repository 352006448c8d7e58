//! Tries the hub in a private repository of the operator's, which is made for that and then deleted.
//!
//! No listing or description passes such a repository on, so one that is left behind is never shown or migrated.

use tessera_catalog::{CommitId, DEFAULT_BRANCH, Kind, RefName, RepositoryName};
use tessera_hub::upstream::Creation;
use tessera_runtime::random;

use super::{HttpHub, wire};
use crate::trial::new_scratch;
use crate::{
    Absent, Change, Credential, Error, Flaw, LegacyHub, Listed, NewCommit, Objection, Result,
    Write, is_scratch, objection_to,
};

const OPERATOR: &Credential = &Credential::Operator;
/// The owner, if the hub does not say whose the operator's token is.
const OWNER: &str = "tessera";
/// How often a flaw must show if failures have a part in it.
const MOST_ROUNDS: usize = 8;

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn try_in_scratch(&self) -> Result<Option<Flaw>> {
        let owner = self.operator().await?.map_or_else(|| OWNER.to_owned(), |it| it.user);
        let within =
            |owner| RepositoryName::within(Kind::Model, &format!("{owner}/{}", new_scratch()));
        let name = within(&*owner).or_else(|_| within(OWNER)).map_err(Error::unknown)?;
        let creation = Creation { private: Some(true), options: Default::default(), copy_of: None };
        self.write(OPERATOR, &name, &Write::Create(creation)).await?;
        let found = self.find_lasting_flaw(&name).await;
        let deleted = self.write(OPERATOR, &name, &Write::Delete).await;
        if deleted.is_err_and(|error| error.absent() == Some(Absent::Repository)) {
            return Err(Error::NotSent { reason: "another node is trying it too".into() });
        }
        if found.is_ok() {
            self.delete_leftovers(name.owner()).await.ok();
        }
        found
    }

    /// One false answer is no flaw, and a hub that fails requests at random has none.
    async fn find_lasting_flaw(&self, name: &RepositoryName) -> Result<Option<Flaw>> {
        let (trust_refs, mut plain_rounds, mut found) =
            (!self.lists_false_refs(name).await, 0, None);
        for _ in 0..MOST_ROUNDS {
            let (flaw, is_plain) = self.find_flaw(name, trust_refs).await?;
            (found, plain_rounds) = (flaw, plain_rounds + usize::from(is_plain));
            if found.is_none() || plain_rounds == 2 {
                break;
            }
        }
        Ok(found)
    }

    /// Whether the list of refs contradicts the branch before anything has been written. It then shows nothing
    /// about lag, and each switch refuses such a list by itself.
    async fn lists_false_refs(&self, name: &RepositoryName) -> bool {
        let main = self.revision(OPERATOR, name, DEFAULT_BRANCH);
        let (Ok(listed), Ok(main)) = futures::join!(self.refs(OPERATOR, name), main) else {
            return false;
        };
        main.commit.is_some_and(|head| !listed.contains(&(RefName::main(), head)))
    }

    /// The flag says that no failure or denial had a part in the finding.
    async fn find_flaw(
        &self,
        name: &RepositoryName,
        trust_refs: bool,
    ) -> Result<(Option<Flaw>, bool)> {
        let branches = async || match self.refs(OPERATOR, name).await {
            Err(error) if error.absent() == Some(Absent::Repository) => Ok(Vec::new()),
            refs => refs,
        };
        let listed = branches().await?.pop().filter(|_| trust_refs);
        let branch = listed.map_or_else(RefName::main, |(branch, _)| branch);
        let content = random::<u64>().to_string().into();
        let commit = Write::Commit(NewCommit {
            branch: branch.short().to_owned(),
            title: "Try this hub".to_owned(),
            message: String::new(),
            parent: None,
            changes: vec![Change::Inline { path: "trial.txt".to_owned(), content }],
        });
        let head = self.write(OPERATOR, name, &commit).await?.expect("a commit has an id");
        let (listed, described) =
            futures::join!(branches(), self.revision(OPERATOR, name, branch.short()));
        let listed = listed?;
        let was_shown = described.is_ok() && !listed.is_empty();
        let is_fresh = (listed.contains(&(branch.clone(), head)) || !trust_refs)
            && match described {
                Err(error) if error.absent().is_some() => false,
                described => described?.commit == Some(head),
            };
        let mut objections = [None; 2];
        for (objection, parent) in objections.iter_mut().zip([CommitId::random(), head]) {
            *objection = match objection_to(self, name, branch.short(), parent).await {
                // It has just made a sound commit, so this error is its way to refuse.
                Err(Error::Unknown { .. }) => None,
                answer => Some(answer?),
            };
        }
        let again =
            Write::CreateRef { name: branch, revision: head.to_string(), message: String::new() };
        let is_made_again = match self.write(OPERATOR, name, &again).await {
            Err(Error::Refused(_)) => false,
            made => made.map(|_| true)?,
        };
        let flaw = match objections {
            _ if is_made_again || objections.contains(&Some(Objection::Nothing)) => {
                Some(Flaw::MakesAnyWrite)
            }
            [Some(Objection::Parent), Some(Objection::Files | Objection::Other)] => {
                (!is_fresh).then_some(Flaw::StaleReads)
            }
            _ => Some(Flaw::HidesParent),
        };
        Ok((flaw, was_shown && !objections.contains(&None)))
    }

    /// Those of nodes that have died in a trial. One that is still at it begins again.
    async fn delete_leftovers(&self, owner: &str) -> Result<()> {
        let first = (self.url(&["api", "models"]), &[("author", owner)][..]);
        let listed = |it: wire::Repository| it.listed(Kind::Model);
        let page = self.page(OPERATOR, first, None, listed).await?;
        for left in page.items.iter().filter_map(Listed::repository) {
            if is_scratch(&left.name) {
                self.write(OPERATOR, &left.name, &Write::Delete).await?;
            }
        }
        Ok(())
    }
}
