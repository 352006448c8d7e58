//! The Hub API, as `huggingface_hub` uses it. `docs/reference/api.md` lists the routes.

mod browse;
mod card;
mod commit;
mod detached_commit;
mod export;
mod identity;
mod json;
mod listing;
mod ndjson;
mod objects;
mod ollama;
mod paging;
mod pruning;
mod raw;
mod refs;
mod rename;
mod repositories;
mod resolve;
mod storage;
mod unsupported_options;

use axum::Router;
use axum::handler::Handler;
use axum::middleware::from_fn_with_state;
use axum::routing::{delete, get, post, put};
use tessera_hub::Kind;

pub(crate) use self::card::Cards;
pub use self::rename::names_in_rename;
use crate::compat::stale_cache;
use crate::request::{api_paths, web_paths};
use crate::{Shared, unserved};

pub(crate) fn routes(gateway: &Shared) -> Router<Shared> {
    let spaces = || from_fn_with_state(gateway.clone(), unserved::spaces);
    let pull_requests = || from_fn_with_state(gateway.clone(), unserved::pull_requests);
    let settings = from_fn_with_state(gateway.clone(), unserved::settings);
    let file_paths = web_paths("/resolve/{revision}/{*path}");
    let file = get(resolve::resolve);
    let mut router = Router::new()
        .route("/api/whoami-v2", get(identity::whoami))
        .route("/api/validate-yaml", post(commit::validate_yaml))
        .route("/api/repos/create", post(repositories::create.layer(spaces())))
        .route("/api/repos/move", post(rename::rename.layer(spaces())))
        .route("/api/repos/delete", delete(repositories::delete.layer(spaces())))
        .route("/api/settings/usage", get(storage::usage))
        .route("/api/settings/usage/{account}", get(storage::usage))
        .route("/api/settings/repositories", get(storage::list))
        .route("/api/organizations/{account}/settings/repositories", get(storage::list))
        .route("/v2/{owner}/{name}/manifests/{*path}", get(ollama::manifest))
        .route("/v2/{owner}/{name}/blobs/{*path}", get(ollama::blob))
        .route("/api/models", get(listing::list).layer(axum::Extension(Kind::Model)))
        .route("/api/datasets", get(listing::list).layer(axum::Extension(Kind::Dataset)));
    for (paths, handler) in [
        (
            file_paths.clone().map(|path| format!("{}{path}", stale_cache::ROUND_PREFIX)),
            file.clone(),
        ),
        (file_paths, file.clone()),
        (web_paths(raw::ROUTE), file),
        (api_paths(""), get(browse::info)),
        (api_paths("/revision/{*revision}"), get(browse::info)),
        (api_paths("/tree/{revision}"), get(browse::tree)),
        (api_paths("/tree/{revision}/"), get(browse::tree)),
        (api_paths("/tree/{revision}/{*path}"), get(browse::tree)),
        (api_paths("/paths-info/{*revision}"), post(browse::paths_info)),
        (api_paths("/preupload/{*revision}"), post(commit::preupload.layer(pull_requests()))),
        (api_paths("/commit/{*revision}"), post(commit::commit.layer(pull_requests()))),
        (api_paths("/commits/{*revision}"), get(refs::history)),
        (api_paths("/refs"), get(refs::list)),
        (api_paths("/branch/{*revision}"), post(refs::create_branch).delete(refs::delete_branch)),
        (api_paths("/tag/{*revision}"), post(refs::create_tag).delete(refs::delete_tag)),
        (api_paths("/super-squash/{*revision}"), post(pruning::squash)),
        (api_paths("/prune"), post(pruning::prune)),
        (
            api_paths("/prune-rule"),
            get(pruning::rule).put(pruning::set_rule).delete(pruning::remove_rule),
        ),
        (api_paths("/lfs-files"), get(objects::list)),
        (api_paths("/lfs-files/batch"), post(objects::purge)),
        (api_paths("/lfs-files/duplicate"), post(objects::copy)),
        (
            api_paths("/settings"),
            put(repositories::settings.layer(settings)).get(refs::default_branch),
        ),
        (api_paths("/duplicate"), post(repositories::duplicate)),
        (api_paths("/export"), get(export::describe)),
        (api_paths("/export/large-files"), post(export::large_files)),
        (api_paths("/auth-check"), get(identity::check_read)),
        (api_paths("/auth-check/write"), get(identity::check_write)),
    ] {
        for path in paths {
            router = router.route(&path, handler.clone());
        }
    }
    router
}
