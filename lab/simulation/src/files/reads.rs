//! Every way in which a client learns whether a file is there.

use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_hub::{Access, Announced, Error, Result};
use tessera_runtime::ErrorKind;
use tokio::time::sleep;

use super::history::{File, History, Place, is_failure};
use crate::Promise;
use crate::content::by_hash;
use crate::dice::{below, chance};
use crate::node::Node;
use crate::promises::exact;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Route {
    /// A download by path, as `huggingface_hub` and curl make.
    Path,
    /// The question that comes before an upload. A client sends nothing if its file is there.
    Preupload,
    /// A download by hash, as git-lfs makes.
    Hash,
    /// A download by the chunk protocol.
    Chunks,
}

const ROUTES: [Route; 4] = [Route::Path, Route::Preupload, Route::Hash, Route::Chunks];

impl History {
    /// Reads a file in any way. Returns whether it is there, if the answer says.
    pub(super) async fn read(&self, node: &Node, place: Place<'_>) -> Option<bool> {
        let routes = routes_to(place.file);
        self.read_by(node, place, routes[below(routes.len())]).await
    }

    /// Reads every file in every way, and returns those that are there.
    pub(super) async fn read_everything(&self, node: &Node) -> Vec<(RepositoryName, &File)> {
        let mut present = Vec::new();
        for name in self.repositories() {
            for file in &self.files {
                let mut is_there = false;
                for &route in routes_to(file) {
                    let answer = self.read_by(node, Place { name: &name, file }, route).await;
                    is_there |= answer == Some(true);
                }
                present.extend(is_there.then(|| (name.clone(), file)));
            }
        }
        present
    }

    async fn read_by(&self, node: &Node, place: Place<'_>, route: Route) -> Option<bool> {
        if self.past(place, |past| past.is_in_doubt) {
            return None;
        }
        let (world, start) = (node.world(), self.now());
        // A path that may never have been committed says nothing of its file by being absent.
        let is_named = route == Route::Hash || self.past(place, |past| !past.commits.is_empty());
        node.note(format_args!("reads {place} by {route:?}"));
        let mut was_offered = false;
        let answer = ask(node, place, route, &mut was_offered).await;
        node.note(format_args!("read of {place} by {route:?}: {answer:?}"));
        let is_there = match answer {
            Ok(is_there) => is_there,
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            Err(error) => {
                let is_excused =
                    !world.is_calm() || world.rot.has_struck_part_of(&place.file.content);
                if !(is_failure(&error) && is_excused) {
                    world.violate(Promise::Saved, format!("{place} cannot be read: {error}"));
                }
                return was_offered.then_some(true);
            }
        };
        world.trace.count(if route == Route::Chunks { "reads of chunks" } else { "reads" }, 1);
        (is_there || is_named).then(|| self.saw(world, place, start, is_there))?;
        Some(is_there)
    }

    /// A duplicate that has a commit of its source has that commit's file, unless it was purged.
    pub(super) async fn check_commits_of_duplicates(&self, node: &Node) {
        for (from, to) in self.duplicates() {
            for file in &self.files {
                let was_purged = self.repositories().iter().any(|name| {
                    self.past(Place { name, file }, |past| past.register.was_ever_cleared())
                });
                let commits = self.past(Place { name: &from, file }, |past| past.commits.clone());
                for commit in commits.iter().filter(|_| !was_purged) {
                    match node.hub.resolve(&node.caller, &to, &commit.to_string(), &file.path).await
                    {
                        Ok(_) | Err(Error::Catalog(CatalogError::RevisionNotFound(_))) => {}
                        Err(error) => {
                            let what = format!("{to} has commit {commit} of {from}, but {error}");
                            node.world().violate(Promise::Saved, what);
                        }
                    }
                }
            }
        }
    }
}

fn routes_to(file: &File) -> &'static [Route] {
    if file.is_inline { &ROUTES[..2] } else { &ROUTES }
}

/// Sets `was_offered` once the hub has said that it has the file, and only its bytes are to come.
async fn ask(node: &Node, place: Place<'_>, route: Route, was_offered: &mut bool) -> Result<bool> {
    let (Node { hub, caller, .. }, Place { name, file: File { path, content, .. } }) =
        (node, place);
    let pause = || sleep(node.world().climate.rest());
    let ticket = match route {
        Route::Preupload => {
            let file = Announced { path: path.clone(), size: content.size(), sample: Vec::new() };
            return Ok(hub.preupload(caller, name, "main", &[file]).await?[0].current.is_some());
        }
        Route::Path => hub.resolve(caller, name, "main", path).await?.ticket,
        Route::Hash => {
            match hub.offer_downloads(caller, name, &[by_hash(content.sha256)]).await?.remove(0) {
                Some((_, ticket)) => ticket,
                None => return Ok(false),
            }
        }
        Route::Chunks => {
            let resolved = hub.resolve(caller, name, "main", path).await?;
            match resolved.file.xet_hash {
                // A client that is given no Xet hash downloads the file whole.
                None => resolved.ticket,
                Some(hash) => {
                    pause().await;
                    let revision =
                        if chance(0.5) { resolved.commit.to_string() } else { "main".into() };
                    let issued = hub.issue_pass(caller, (name, &revision), Access::Read).await?;
                    hub.sign_content(&hub.locate(&hub.pass(&issued.pass)?, &hash).await?)
                }
            }
        }
    };
    *was_offered = true;
    pause().await;
    exact::download(node, &ticket, content).await.map(|()| true)
}
