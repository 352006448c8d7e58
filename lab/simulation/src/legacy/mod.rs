//! The legacy hub, as a node sees it through its [`Link`]. It has no fence: a write that its sender
//! gave up on may land at any later time.

mod estate;
mod lies;

use std::fmt::Debug;
use std::iter::successors;
use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tessera_accounts::Access;
use tessera_catalog::{BlobId, CommitId, Kind as RepositoryKind, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{
    Absent, Body, Commit, Content, Credential, Cursor, Entry, Error, Folder, Identity, LegacyHub,
    Listed, Object, OtherRefs, Page, Probe, Repository, Resolved, Result, Role, StoredObject,
    Write,
};

pub(crate) use self::estate::Estate;
use self::estate::{Incarnation, refuse};
use crate::link::{Failure, Kind, Link};
use crate::wrong_answers::Falsehood;

/// That of the hub's one user, `ada`. It may do anything, and so may any token that begins with it.
pub(crate) const USER_TOKEN: &str = "hf_ada";
const PAGE_ITEMS: usize = 3;
/// Where calls are counted, repositories are listed as a real hub lists them.
const REAL_PAGE_REPOSITORIES: usize = 1000;

impl Link {
    async fn ask<T: Debug + Send + 'static>(
        &self,
        kind: Kind<'_>,
        question: impl FnOnce(&mut Estate) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let (world, is_write) = (self.world.clone(), matches!(kind, Kind::Write(..)));
        let lie = self.falsehood(kind, lies::possible_for(kind));
        let effect = async move {
            match &mut *world.legacy.lock() {
                Estate { is_off: true, .. } => Err(Error::NotSent { reason: "it is off".into() }),
                estate => lies::answer(estate, lie, is_write, question),
            }
        };
        let (Kind::Read(verb, _) | Kind::Write(verb, _)) = kind;
        self.call(kind, || format!("legacy {verb}"), effect).await.map_err(
            |failure| match failure {
                Failure::Refused => Error::NotSent { reason: "refused".into() },
                Failure::Unknown => Error::Unknown { reason: "no answer".into() },
            },
        )?
    }

    async fn read<T: Debug + Send + 'static>(
        &self,
        verb: &'static str,
        name: &RepositoryName,
        question: impl FnOnce(&RepositoryName, &Incarnation) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let name = name.clone();
        self.ask(Kind::Read(verb, b"legacy"), move |estate| question(&name, estate.open(&name)?))
            .await
    }

    async fn entries(
        &self,
        verb: &'static str,
        name: &RepositoryName,
        revision: String,
    ) -> Result<Vec<Entry>> {
        self.read(verb, name, move |_, found| {
            let files = found.version(&revision)?.files.iter();
            Ok(files
                .map(|(path, (file, _))| Entry {
                    path: path.clone(),
                    file: Some(*file),
                    folder_id: None,
                })
                .collect())
        })
        .await
    }
}

fn identity_of(user: &str) -> Identity {
    let (organisations, ids) = Default::default();
    Identity {
        user: user.to_owned(),
        organisations,
        reads_only: false,
        is_limited: false,
        expires: None,
        ids,
    }
}

#[tessera_runtime::boxed]
impl LegacyHub for Link {
    async fn whoami(&self, token: &str) -> Result<Option<Identity>> {
        self.ask(Kind::Read("whoami", b"legacy"), |_| Ok(())).await?;
        Ok(token.starts_with(USER_TOKEN).then(|| identity_of("ada")))
    }

    async fn default_branch(&self, _: &RepositoryName) -> Result<Option<String>> {
        Ok(Some("main".to_owned()))
    }

    async fn operator(&self) -> Result<Option<Identity>> {
        self.ask(Kind::Read("whoami", b"legacy"), |_| Ok(())).await?;
        Ok(Some(identity_of("operator")))
    }

    async fn spaces(&self, _: Option<Cursor>) -> Result<Option<Page<String>>> {
        Ok(None)
    }

    async fn other_refs(&self, _: &RepositoryName) -> Result<OtherRefs> {
        Ok(OtherRefs::default())
    }

    async fn allows(
        &self,
        who: &Credential,
        name: &RepositoryName,
        access: Access,
    ) -> Result<bool> {
        let is_private = self.read("allows", name, |_, found| Ok(found.private)).await?;
        Ok(!matches!(who, Credential::Anonymous) || !is_private && access == Access::Read)
    }

    async fn probe(&self, token: &str, _: &str, _: Option<&RepositoryName>) -> Result<Probe> {
        let role = token.starts_with(USER_TOKEN).then_some(Role::Everywhere(Access::Write));
        Ok(Probe { role, ..Probe::default() })
    }

    async fn refuses_operator(&self, _: &RepositoryName) -> Result<bool> {
        Ok(self.world.falsehoods.is_lasting(Falsehood::LostRole) && !self.world.is_calm())
    }

    fn operator_token_hash(&self) -> Sha256 {
        Sha256::of(b"operator")
    }

    async fn repositories(
        &self,
        kind: RepositoryKind,
        _: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        let length =
            if self.world.call_log.is_some() { REAL_PAGE_REPOSITORIES } else { PAGE_ITEMS };
        self.ask(Kind::Read("repositories", b"legacy"), move |estate| {
            let of_kind = estate.repositories.iter().filter(|(name, _)| name.kind() == kind);
            let listed = of_kind.map(|(name, found)| {
                let main = found.version("main").expect("main is never deleted");
                (name.to_string(), Listed::Repository(found.describe(name, main)))
            });
            Ok(page_of(length, listed, cursor))
        })
        .await
    }

    /// Every user here is a member, and is shown the same.
    async fn listed_to(
        &self,
        _: &Credential,
        kind: RepositoryKind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        self.repositories(kind, owner, cursor).await
    }

    async fn repository(&self, name: &RepositoryName) -> Result<Repository> {
        self.read(
            "repository",
            name,
            |name, found| Ok(found.describe(name, found.version("main")?)),
        )
        .await
    }

    async fn revision(
        &self,
        _: &Credential,
        name: &RepositoryName,
        revision: &str,
    ) -> Result<Repository> {
        let revision = if revision.is_empty() { "main" } else { revision }.to_owned();
        self.read("revision", name, move |name, found| {
            Ok(found.describe(name, found.version(&revision)?))
        })
        .await
    }

    async fn refs(
        &self,
        _: &Credential,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        self.read("refs", name, |_, found| Ok(found.refs.clone().into_iter().collect())).await
    }

    async fn commits(
        &self,
        _: &Credential,
        name: &RepositoryName,
        revision: &str,
        cursor: Option<Cursor>,
    ) -> Result<Page<Commit>> {
        let revision = revision.to_owned();
        self.read("commits", name, move |_, found| {
            let newest = Some(found.version(&revision)?);
            let history = successors(newest, |version| found.versions.get(&version.parent?));
            let ranked =
                history.enumerate().map(|(age, it)| (format!("{age:04}"), it.commit.clone()));
            Ok(page(ranked, cursor))
        })
        .await
    }

    async fn tree(
        &self,
        _: &Credential,
        name: &RepositoryName,
        commit: CommitId,
        folder: Folder<'_>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Entry>> {
        assert_eq!(folder.path, "", "simulated repositories have no folders");
        let entries = self.entries("tree", name, commit.to_string()).await?.into_iter();
        Ok(page(entries.map(|entry| (entry.path.clone(), entry)), cursor))
    }

    async fn siblings(
        &self,
        name: &RepositoryName,
        commit: CommitId,
    ) -> Result<Vec<(String, Option<BlobId>)>> {
        let entries = self.entries("siblings", name, commit.to_string()).await?.into_iter();
        Ok(entries.map(|entry| (entry.path, entry.file.map(|file| file.blob))).collect())
    }

    async fn paths(
        &self,
        _: &Credential,
        name: &RepositoryName,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<Entry>> {
        let entries = self.entries("paths", name, revision.to_owned()).await?.into_iter();
        Ok(entries.filter(|entry| paths.contains(&entry.path)).collect())
    }

    async fn objects(
        &self,
        name: &RepositoryName,
        cursor: Option<Cursor>,
    ) -> Result<Page<StoredObject>> {
        self.read("objects", name, |_, found| {
            let stored = found.objects.iter().map(|(&sha256, bytes)| {
                let object = Object { sha256, size: bytes.len() as u64 };
                (
                    sha256.to_string(),
                    StoredObject {
                        object,
                        path: String::new(),
                        reference: None,
                        pushed: found.created,
                    },
                )
            });
            Ok(page(stored, cursor))
        })
        .await
    }

    async fn resolve(
        &self,
        _: &Credential,
        name: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<Resolved> {
        let (revision, path) = (revision.to_owned(), path.to_owned());
        self.read("resolve", name, move |_, found| {
            let version = found.version(&revision)?;
            let content = version.files.get(&path).map(|(file, _)| match file.sha256 {
                Some(sha256) => Content::Large(Object { sha256, size: file.size }),
                None => Content::Inline { blob: file.blob, size: file.size },
            });
            Ok(Resolved { commit: version.commit.id, content })
        })
        .await
    }

    async fn read_inline(
        &self,
        name: &RepositoryName,
        commit: CommitId,
        path: &str,
    ) -> Result<Bytes> {
        let path = path.to_owned();
        self.read("inline file", name, move |_, found| {
            let file = found.version(&commit.to_string())?.files.get(&path);
            Ok(file.ok_or_else(|| Error::not_found(Absent::Entry, "no such file"))?.1.clone())
        })
        .await
    }

    async fn has(&self, name: &RepositoryName, objects: &[Object]) -> Result<Vec<bool>> {
        let files: Vec<_> = objects.iter().map(|object| object.sha256).collect();
        Ok(self.sizes(name, &files).await?.iter().map(Option::is_some).collect())
    }

    async fn offer_downloads(
        &self,
        _: &Credential,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<Vec<Option<u64>>> {
        self.sizes(name, &objects.iter().map(|object| object.sha256).collect::<Vec<_>>()).await
    }

    async fn sizes(&self, name: &RepositoryName, files: &[Sha256]) -> Result<Vec<Option<u64>>> {
        let files = files.to_vec();
        self.read("batch", name, move |_, found| {
            Ok(files.iter().map(|file| Some(found.objects.get(file)?.len() as u64)).collect())
        })
        .await
    }

    fn download(&self, name: &RepositoryName, object: Object, range: Range<u64>) -> Body {
        let (link, name) = (self.clone(), name.clone());
        let question = move |_: &RepositoryName, found: &Incarnation| {
            let bytes = found.objects.get(&object.sha256);
            let bytes = bytes.ok_or_else(|| Error::not_found(Absent::Object, "no such object"))?;
            Ok(bytes.slice(range.start as usize..range.end as usize))
        };
        async move { link.read("download", &name, question).await }.into_stream().boxed()
    }

    async fn upload(&self, name: &RepositoryName, object: Object, body: Body) -> Result<()> {
        if self.has(name, &[object]).await?[0] {
            return Ok(());
        }
        let (name, bytes) = (name.clone(), body.try_collect::<Vec<_>>().await?.concat());
        self.ask(Kind::Write("upload", b"legacy"), move |estate| {
            if Sha256::of(&bytes) != object.sha256 {
                return refuse(400);
            }
            estate.open(&name)?.objects.insert(object.sha256, bytes.into());
            Ok(())
        })
        .await
    }

    async fn write(
        &self,
        _: &Credential,
        name: &RepositoryName,
        write: &Write,
    ) -> Result<Option<CommitId>> {
        let (name, write) = (name.clone(), write.clone());
        self.ask(Kind::Write("write", b"legacy"), move |estate| estate.write(&name, write)).await
    }
}

/// The items after `cursor`, from a listing in the order of its keys.
fn page<T>(keyed: impl Iterator<Item = (String, T)>, cursor: Option<Cursor>) -> Page<T> {
    page_of(PAGE_ITEMS, keyed, cursor)
}

fn page_of<T>(
    length: usize,
    keyed: impl Iterator<Item = (String, T)>,
    cursor: Option<Cursor>,
) -> Page<T> {
    let later = keyed.filter(|(key, _)| cursor.as_ref().is_none_or(|Cursor(last)| key > last));
    let (keys, items): (Vec<_>, _) = later.take(length).unzip();
    Page { items, next: keys.get(length - 1).cloned().map(Cursor) }
}
