//! Unmodified clients against every shape in which Tessera runs.

mod caching;
mod cards;
mod damage;
mod deduplication;
mod edge;
mod errors;
mod long_names;
mod long_outage;
mod matrix;
mod npm;
mod ollama;
mod operations;
mod overwrites;
mod proxies;
mod proxy_faults;
mod recipes;
mod repeats;
mod resuming;
mod stale;
mod surviving;

use anyhow::{Context, Result};
use lab_scenarios::Deployment;

/// Makes a test of each scenario on each deployment that is cheap to start, and one function that
/// runs them all on a deployment that is not.
macro_rules! scenarios {
    ($($area:ident::$scenario:ident),* $(,)?) => {
        scenarios!(@on embedded: $($area::$scenario),*);
        scenarios!(@on before_migration: $($area::$scenario),*);

        async fn every_scenario(on: &Deployment) -> Result<()> {
            $(Box::pin($area::$scenario(on)).await.context(stringify!($scenario))?;)*
            Ok(())
        }
    };
    (@on $deployment:ident: $($area:ident::$scenario:ident),*) => {
        mod $deployment {
            $(
                #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
                async fn $scenario() -> anyhow::Result<()> {
                    crate::$area::$scenario(&crate::Deployment::$deployment().await?).await
                }
            )*
        }
    };
}

scenarios![
    matrix::whatever_one_client_writes_every_other_reads,
    matrix::a_file_of_several_packs_passes_between_the_protocols,
    operations::every_repository_operation_works_through_python,
    npm::the_javascript_client_gets_right_answers,
    cards::tags_are_those_of_the_card,
    cards::an_account_lists_its_repositories_with_their_sizes,
    edge::a_revision_is_found_although_a_proxy_has_decoded_its_slashes,
    edge::a_client_that_has_the_file_gets_a_304,
    deduplication::each_kind_of_client_deduplicates_against_the_other,
    deduplication::a_copy_in_another_repository_is_stored_once,
    repeats::a_replaced_folder_keeps_its_unchanged_files,
    repeats::an_upload_that_changes_nothing_makes_no_commit,
    repeats::a_retried_upload_never_undoes_a_later_commit,
    repeats::a_retried_upload_that_nobody_overtook_is_made_once,
    repeats::nor_does_it_if_its_process_has_begun_another_upload,
    repeats::a_repeat_that_has_lost_its_cookies_is_told_to_name_a_parent_or_another_title,
    repeats::a_commit_with_one_new_file_is_no_repeat,
    repeats::a_first_deletion_is_not_taken_for_a_repeat,
    repeats::nor_is_the_upload_of_a_single_file,
    errors::python_raises_the_exception_that_fits,
    errors::a_stranger_can_neither_read_nor_write,
    errors::a_full_quota_is_explained_and_loses_nothing,
    errors::wrong_bytes_are_refused_and_change_nothing,
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_client_reads_after_a_migration_what_any_wrote_before_it() -> Result<()> {
    matrix::across_a_migration(&mut Deployment::before_migration().await?).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_migration_and_then_every_scenario_work_on_the_cluster() -> Result<()> {
    let mut cluster = Deployment::cluster_before_migration().await?;
    matrix::across_a_migration(&mut cluster).await?;
    every_scenario(&cluster).await
}
