//! Which of the legacy hub's routes answers each call.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use reqwest::RequestBuilder;
use reqwest::header::CONTENT_TYPE;
use serde_json::{Value, json};
use tessera_accounts::Access;
use tessera_catalog::{BlobId, CommitId, Kind, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_git::Fetch;

use super::urls::{with_path, with_ref, with_revision};
use super::{HttpHub, download, transport, wire};
use crate::{
    Body, Commit, Credential, Cursor, Entry, Error, Folder, Identity, LegacyHub, Listed, Object,
    OtherRefs, Page, Probe, Repository, Resolved, Result, Role, StoredObject, Write,
};

/// The page size that we wish for.
const PAGE_ITEMS: &str = "1000";
/// Most who list history want only its newest few commits.
const COMMIT_PAGE_ITEMS: usize = 100;
/// A client gives its HEAD 10 s, so a first attempt that hangs must leave time for a second.
/// The first goes on beside it, since the hub may only be slow.
const FIRST_RESOLVE_SILENCE: Duration = Duration::from_secs(3);

#[tessera_runtime::boxed]
impl LegacyHub for HttpHub {
    async fn whoami(&self, token: &str) -> Result<Option<Identity>> {
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Ok(None);
        }
        let credential = Credential::User(token.to_owned());
        match self.get::<Value>(&credential, self.url(&["api", "whoami-v2"])).await {
            Err(error) if matches!(error.status(), Some(401 | 403)) => Ok(None),
            answer => match serde_json::from_value::<wire::Whoami>(answer?) {
                Ok(whoami) => Ok(Some(whoami.into())),
                Err(_) => Err(Error::Unintelligible),
            },
        }
    }

    async fn operator(&self) -> Result<Option<Identity>> {
        // An operator's token may belong to a service, of which the hub says little or nothing.
        match self.get::<Value>(&Credential::Operator, self.url(&["api", "whoami-v2"])).await {
            Ok(answer) => {
                let name_only = json!({ "name": answer["name"] });
                let parse = serde_json::from_value::<wire::Whoami>;
                Ok(parse(answer).or_else(|_| parse(name_only)).ok().map(Identity::from))
            }
            Err(Error::OperatorRejected) => Ok(None),
            Err(error) if matches!(error.status(), Some(403..=405)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn allows(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        access: Access,
    ) -> Result<bool> {
        self.ask_leave(credential, repository, access).await
    }

    async fn probe(
        &self,
        token: &str,
        owner: &str,
        also: Option<&RepositoryName>,
    ) -> Result<Probe> {
        self.probe_owner(&Credential::User(token.to_owned()), owner, also).await
    }

    async fn role_in_stand_in(
        &self,
        token: &str,
        owner: &str,
        may_stay: bool,
    ) -> Result<Option<Role>> {
        self.try_in_stand_in(&Credential::User(token.to_owned()), owner, may_stay).await
    }

    async fn until_spared(&self, token: &str) {
        self.allowances.turn(token).await
    }

    async fn refuses_operator(&self, repository: &RepositoryName) -> Result<bool> {
        self.refuses_writes(&Credential::Operator, repository).await
    }

    fn operator_token_hash(&self) -> Sha256 {
        Sha256::of(self.operator_token.as_bytes())
    }

    async fn repositories(
        &self,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        self.list(&Credential::Operator, kind, owner, cursor).await
    }

    async fn listed_to(
        &self,
        credential: &Credential,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        self.list(credential, kind, owner, cursor).await
    }

    async fn takes_commits(&self, credential: &Credential, name: &RepositoryName) -> Result<bool> {
        let url = self.api(name, &["preupload", "main"]);
        let request = self.clients.reads.post(url).json(&json!({ "files": [] }));
        match self.read::<Value>(credential, request).await {
            Err(Error::Refused(_)) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    async fn spaces(&self, cursor: Option<Cursor>) -> Result<Option<Page<String>>> {
        let (first, is_first) =
            ((self.url(&["api", "spaces"]), &[("limit", PAGE_ITEMS)][..]), cursor.is_none());
        let name = |space: wire::Space| Ok(format!("spaces/{}", space.id));
        match self.page(&Credential::Operator, first, cursor, name).await {
            Err(error) if is_first && matches!(error.status(), Some(400 | 404 | 405)) => Ok(None),
            page => page.map(Some),
        }
    }

    async fn members(&self, organisation: &str, cursor: Option<Cursor>) -> Result<Page<String>> {
        let Some(url) = self.members_of(organisation) else { return Ok(Page::default()) };
        self.page(&Credential::Operator, (url, &[]), cursor, |it: wire::Member| Ok(it.user)).await
    }

    async fn repository(&self, repository: &RepositoryName) -> Result<Repository> {
        if crate::is_scratch(repository) {
            return Err(Error::not_found(
                crate::Absent::Repository,
                format!("{repository} not found"),
            ));
        }
        self.describe(repository).await
    }

    async fn moved_to(&self, old: &RepositoryName) -> Result<Option<Repository>> {
        self.follow_moves(old).await
    }

    async fn revision(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
    ) -> Result<Repository> {
        let url = match revision {
            "" => self.api(repository, &[]),
            _ => with_revision(self.api(repository, &["revision"]), revision)?,
        };
        self.get::<wire::Repository>(credential, url).await?.named(repository)
    }

    async fn refs(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let mut refs = self.refs_and_markers(credential, repository).await?;
        refs.retain(|(name, _)| !crate::is_marker(name));
        Ok(refs)
    }

    async fn refs_and_markers(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let mut url = self.api(repository, &["refs"]);
        url.set_query(Some("include_prs=1"));
        self.get::<wire::Refs>(credential, url).await?.sorted()
    }

    async fn default_branch(&self, repository: &RepositoryName) -> Result<Option<String>> {
        self.head_in_git(repository).await
    }

    async fn refs_in_git(
        &self,
        repository: &RepositoryName,
        access: Access,
    ) -> Result<Option<Vec<(RefName, CommitId)>>> {
        self.advertised_refs(repository, access).await
    }

    async fn parents_in_git(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
    ) -> Result<Option<Vec<CommitId>>> {
        self.shallow_ends(repository, commit).await
    }

    async fn other_refs(&self, repository: &RepositoryName) -> Result<OtherRefs> {
        let mut url = self.api(repository, &["refs"]);
        url.set_query(Some("include_prs=1"));
        Ok(self.get::<wire::OtherRefs>(&Credential::Operator, url).await?.into())
    }

    async fn commits(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        cursor: Option<Cursor>,
    ) -> Result<Page<Commit>> {
        self.commit_page(credential, repository, revision, COMMIT_PAGE_ITEMS, cursor).await
    }

    async fn commits_from(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        skip: usize,
        limit: usize,
    ) -> Result<Page<Commit>> {
        self.seek_in_history(credential, repository, revision, skip, limit).await
    }

    async fn tree(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        commit: CommitId,
        folder: Folder<'_>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Entry>> {
        let mut url = with_revision(self.api(repository, &["tree"]), &commit.to_string())?;
        if !folder.path.is_empty() {
            url = with_path(url, folder.path)?;
        }
        let mut query = vec![("limit", PAGE_ITEMS)];
        query.extend(folder.recursive.then_some(("recursive", "true")));
        let first = (url, &query[..]);
        self.page(credential, first, cursor, |entry: wire::Entry| entry.try_into()).await
    }

    async fn siblings(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
    ) -> Result<Vec<(String, Option<BlobId>)>> {
        let mut url = with_revision(self.api(repository, &["revision"]), &commit.to_string())?;
        url.set_query(Some("blobs=true"));
        Ok(self.get::<wire::Siblings>(&Credential::Operator, url).await?.into())
    }

    async fn paths(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<Entry>> {
        let url = with_revision(self.api(repository, &["paths-info"]), revision)?;
        let request = self.clients.reads.post(url).json(&json!({ "paths": paths }));
        let (entries, _): (Vec<wire::Entry>, _) = self.read(credential, request).await?;
        entries.into_iter().map(Entry::try_from).collect()
    }

    async fn objects(
        &self,
        repository: &RepositoryName,
        cursor: Option<Cursor>,
    ) -> Result<Page<StoredObject>> {
        let first = (self.api(repository, &["lfs-files"]), &[("limit", PAGE_ITEMS)][..]);
        self.page(&Credential::Operator, first, cursor, |file: wire::LfsFile| Ok(file.into())).await
    }

    async fn resolve(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<Resolved> {
        let url = self.file_url(repository, revision, path)?;
        let ask = || self.resolve_once(credential, repository, url.clone(), self.deadlines.silence);
        let mut is_first = true;
        transport::repeat(self.deadlines, || {
            let has_second = std::mem::take(&mut is_first);
            let second = async move {
                tokio::time::sleep(FIRST_RESOLVE_SILENCE).await;
                Box::pin(ask()).await
            };
            async move {
                tokio::select! {
                    biased;
                    answer = ask() => answer,
                    answer = second, if has_second => answer,
                }
            }
        })
        .await
    }

    async fn read_inline(
        &self,
        repository: &RepositoryName,
        commit: CommitId,
        path: &str,
    ) -> Result<Bytes> {
        let url = self.file_url(repository, &commit.to_string(), path)?;
        transport::repeat(self.deadlines, || async {
            let request = self.clients.content.get(url.clone());
            let reply = self.send(&Credential::Operator, request, self.deadlines.silence).await?;
            transport::body(reply, self.deadlines.silence).await
        })
        .await
    }

    async fn fetch_objects(
        &self,
        repository: &RepositoryName,
        wanted: &[CommitId],
        had: &[CommitId],
    ) -> Result<crate::Fetched> {
        self.files_in_pack(repository, wanted, had).await
    }

    async fn fetch_pack(&self, of: &RepositoryName, fetch: &Fetch) -> Result<Option<Body>> {
        self.pack(of, fetch).await
    }

    async fn speaks_git(&self, repository: &RepositoryName) -> Result<bool> {
        self.has_git_route(repository).await
    }

    async fn has(&self, repository: &RepositoryName, objects: &[Object]) -> Result<Vec<bool>> {
        let sizes = self.find_urls(&Credential::Operator, repository, objects).await?;
        Ok(sizes.iter().map(Option::is_some).collect())
    }

    async fn offer_downloads(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        objects: &[Object],
    ) -> Result<Vec<Option<u64>>> {
        self.find_urls(credential, repository, objects).await
    }

    fn known_url(&self, repository: &RepositoryName, file: Sha256) -> Option<String> {
        self.urls.get(&(repository.clone(), file)).map(|link| link.url.into())
    }

    fn suggest_url(&self, repository: &RepositoryName, file: Sha256, url: &str) {
        self.urls
            .get_or_insert_with(&(repository.clone(), file), || {
                url.parse::<reqwest::Url>().map(Into::into)
            })
            .ok();
    }

    async fn sizes(
        &self,
        repository: &RepositoryName,
        files: &[Sha256],
    ) -> Result<Vec<Option<u64>>> {
        self.find_sizes(repository, files).await
    }

    fn serves_ranges(&self) -> bool {
        !self.ignores_ranges.load(Ordering::Relaxed)
    }

    fn download(&self, repository: &RepositoryName, object: Object, range: Range<u64>) -> Body {
        download::stream(self.clone(), repository.clone(), object, range)
    }

    async fn part_bytes(&self, repository: &RepositoryName, size: u64) -> Result<Option<u64>> {
        self.ask_part_bytes(repository, size).await
    }

    async fn try_out(&self) -> Result<Option<crate::Flaw>> {
        self.try_in_scratch().await
    }

    async fn upload(&self, repository: &RepositoryName, object: Object, body: Body) -> Result<()> {
        self.upload_object(repository, object, body).await
    }

    async fn write(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        write: &Write,
    ) -> Result<Option<CommitId>> {
        let request = self.write_request(repository, write)?;
        let reply =
            transport::succeeded(self.send(credential, request, self.deadlines.write).await?)?;
        let Write::Commit(_) = write else { return Ok(None) };
        let committed: wire::Committed = transport::json(reply, self.deadlines.silence).await?;
        wire::parse(&committed.commit_oid).map(Some)
    }
}

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn list(
        &self,
        credential: &Credential,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        let mut page = self.list_with_scratch(credential, kind, owner, cursor).await?;
        page.items.retain(|it| it.repository().is_none_or(|it| !crate::is_scratch(&it.name)));
        Ok(page)
    }

    pub(super) async fn list_with_scratch(
        &self,
        credential: &Credential,
        kind: Kind,
        owner: Option<&str>,
        cursor: Option<Cursor>,
    ) -> Result<Page<Listed>> {
        let query: Vec<_> = [("limit", PAGE_ITEMS)]
            .into_iter()
            .chain(owner.map(|owner| ("author", owner)))
            .collect();
        let first = (self.url(&["api", kind.plural()]), &query[..]);
        let listed = |it: wire::Repository| it.listed(kind);
        self.page(credential, first, cursor, listed).await
    }

    fn write_request(&self, repository: &RepositoryName, write: &Write) -> Result<RequestBuilder> {
        let client = &self.clients.writes;
        let mut names = json!({
            "name": repository.name(),
            "organization": repository.owner(),
            "type": repository.kind().plural().trim_end_matches('s'),
        });
        let api = |noun, name| with_ref(self.api(repository, &[noun]), name);
        Ok(match write {
            Write::Create(creation) => {
                let mut url = self.url(&["api", "repos", "create"]);
                if let Some(source) = &creation.copy_of {
                    url = self.api(source, &["duplicate"]);
                    names = json!({ "repository": repository.owner_and_name() });
                }
                if let Some(private) = creation.private {
                    names["private"] = private.into();
                }
                // Some servers read a field in any case, and so would make another repository.
                let names_it = |field: &str| {
                    matches!(&*field.to_lowercase(), "name" | "organization" | "type")
                };
                for (option, value) in creation.options.iter().filter(|it| !names_it(it.0)) {
                    names[option] = value.clone();
                }
                client.post(url).json(&names)
            }
            Write::Delete => client.delete(self.url(&["api", "repos", "delete"])).json(&names),
            Write::CreateRef { name: RefName::Branch(name), revision, .. } => {
                client.post(api("branch", name)?).json(&json!({ "startingPoint": revision }))
            }
            Write::CreateRef { name: RefName::Tag(name), revision, .. } => {
                client.post(api("tag", revision)?).json(&json!({ "tag": name }))
            }
            Write::DeleteRef(RefName::Branch(name)) => client.delete(api("branch", name)?),
            Write::DeleteRef(RefName::Tag(name)) => client.delete(api("tag", name)?),
            Write::CreateRef { name: RefName::Other(_), .. }
            | Write::DeleteRef(RefName::Other(_)) => {
                unreachable!("a request can make or delete only a branch or a tag")
            }
            Write::Commit(commit) => (client.post(api("commit", &commit.branch)?))
                .header(CONTENT_TYPE, "application/x-ndjson")
                .body(wire::commit_lines(commit)),
        })
    }
}
