//! The S3 bridge, with real clients. Most scenarios are functions of the Python files beside this one.

mod absent_keys;
mod clients;
mod damage;
mod gitea;
mod noted_keys;
mod operating;
mod slow_cells;
mod takeover;
mod tampered;
mod training_tools;
mod troubled_keys;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Minio, Node, NodeOptions, binary, free_address};
use tokio::process::Command;

/// A node that speaks S3, and a key of the user `ada`.
struct Site {
    node: Node,
    endpoint: String,
    key: [String; 2],
    home: tempfile::TempDir,
    /// The legacy server that it stands in front of, whose key it then has.
    legacy_url: Option<String>,
}

impl Site {
    async fn start() -> Result<Self> {
        Self::with(Node::options()).await
    }

    async fn with(options: NodeOptions) -> Result<Self> {
        let address = free_address()?.to_string();
        let node = options.args(&["--s3-listen", &address]).start().await?;
        let key = create_key(&node).await?;
        let (endpoint, home) = (format!("http://{address}"), tempfile::tempdir()?);
        Ok(Self { node, endpoint, key, home, legacy_url: None })
    }

    async fn in_front_of(minio: &Minio, bucket: &str, options: NodeOptions) -> Result<Self> {
        let site = Self::with(options.legacy_s3(&minio.url, bucket)).await?;
        // The scenarios of these two take the waivers back.
        for reason in ["hidden-keys", "hidden-open-uploads"] {
            site.node.operator.run(&["migrate", "waive", "*", reason]).await?;
        }
        let key = [Minio::ACCESS_KEY_ID, Minio::SECRET_ACCESS_KEY].map(String::from);
        Ok(Self { key, legacy_url: Some(minio.url.clone()), ..site })
    }

    /// Runs a client with this site's key and nothing of the user's, and returns what it printed.
    async fn run(&self, command: impl Into<Command>, arguments: &[&str]) -> Result<String> {
        let mut command: Command = command.into();
        let names = std::env::vars_os().map(|(name, _)| name);
        for name in names.filter(|name| name.to_string_lossy().starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.args(arguments).current_dir(&self.home).env("HOME", self.home.path());
        command.env("AWS_ACCESS_KEY_ID", &self.key[0]).env("AWS_SECRET_ACCESS_KEY", &self.key[1]);
        command.env("AWS_ENDPOINT_URL", &self.endpoint).env("AWS_EC2_METADATA_DISABLED", "true");
        command.env("AWS_REGION", "us-east-1").env("AWS_DEFAULT_REGION", "us-east-1");
        command.env("AWS_MAX_ATTEMPTS", "1");
        let output = command.kill_on_drop(true).output().await?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(
            output.status.success(),
            "{arguments:?} ended with {}\n{stdout}{stderr}",
            output.status
        );
        Ok(stdout.into_owned())
    }

    /// Calls a function of one of the Python files.
    async fn call(&self, module: &str, function: &str) -> Result<()> {
        let (mut python, node) = (lab_tools::s3::boto3()?.python(), &self.node);
        python.env("PYTHONPATH", Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/s3"));
        python.env("TESSERA", binary("tessera")?).env("TESSERA_URL", &node.url);
        python.env("TESSERA_ADMIN_URL", &node.operator.admin_url);
        python.env("TESSERA_ADMIN_TOKEN", &node.operator.token).env("GATES", node.gates.folder());
        python.envs(self.legacy_url.iter().map(|url| ("LEGACY_URL", url)));
        let program = format!("import {module}; {module}.{function}()");
        self.run(python, &["-B", "-c", &program]).await.map(drop)
    }
}

/// The id and the secret of a new key of `ada`.
async fn create_key(node: &Node) -> Result<[String; 2]> {
    let key = node.operator.json(&["key", "create", "ada"]).await?;
    let field = |name| key[name].as_str().map(String::from).context("a field is missing");
    Ok([field("access_key_id")?, field("secret_access_key")?])
}

#[tokio::test]
async fn a_domain_says_where_the_bucket_is() -> Result<()> {
    let options = Node::options().args(&["--s3-domain", "s3.test,weights.site.test"]);
    Site::with(options).await?.call("hosts", "a_domain_says_where_the_bucket_is").await
}

/// One after the other, they would outlast the time for which a request is held.
#[tokio::test]
async fn a_copy_is_read_back_while_it_is_hashed() -> Result<()> {
    let cell = lab_s3::S3::start().await?;
    let config = lab_s3::Config::new("cache_memory = 0", &[&cell])?;
    let site = Site::with(Node::options().args(&config.arguments())).await?;
    site.call("answers", "store_an_object_in_parts").await?;
    let gate = site.node.gates.close("copy-after-source")?;
    cell.misbehave(|it| it.is_for_pack(lab_s3::Verb::Get).then_some(lab_s3::Fault::Hold));
    let let_it_read = async {
        cell.behave();
        Ok(())
    };
    lab_scenarios::overtake(gate, site.call("answers", "copy_it_to_another_bucket"), let_it_read)
        .await?
        .0
}

#[tokio::test]
#[should_panic(expected = "AssertionError: known issue")]
async fn known_issue_a_commit_uses_up_anothers_upload() {
    let site = Site::start().await.unwrap();
    site.call("commits", "a_commit_that_has_uploaded_nothing_ends_no_upload").await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "AssertionError: known issue")]
async fn known_issue_a_url_that_is_presigned_over_a_hash_is_refused() {
    let site = Site::start().await.unwrap();
    site.call("answers", "a_url_may_be_presigned_over_its_bodys_hash").await.unwrap();
}

#[tokio::test]
async fn a_commits_inline_files_are_stored_side_by_side() -> Result<()> {
    let cell = lab_s3::S3::start().await?;
    let config = lab_s3::Config::new("", &[&cell])?;
    let site = Site::with(Node::options().args(&config.arguments())).await?;
    cell.misbehave(|it| it.is_for_pack(lab_s3::Verb::Put).then_some(lab_s3::Fault::Hold));
    let release = async {
        lab_scenarios::eventually("ten are on their way", async || Ok(cell.faults() >= 10)).await?;
        cell.behave();
        Ok(())
    };
    tokio::try_join!(site.call("commits", "commit_ten_inline_files"), release).map(drop)
}

/// A test for each of these functions, on a node of its own.
macro_rules! python_tests {
    ($($module:ident { $($function:ident,)* })*) => {$(
        mod $module {$(
            #[tokio::test]
            async fn $function() -> anyhow::Result<()> {
                super::Site::start().await?.call(stringify!($module), stringify!($function)).await
            }
        )*}
    )*};
}

python_tests! {
    answers {
        a_copy_of_parts_has_the_etag_and_the_checksum_of_its_bytes,
        a_date_never_lets_a_range_resume,
        ordinary_headers_are_kept_as_they_came,
        a_malformed_date_is_no_condition,
        a_304_says_how_the_object_may_be_cached,
        an_object_gains_no_cache_control,
        a_hash_in_a_presigned_url_is_checked,
        the_first_version_of_listings_escapes_its_prefix,
        a_batch_deletes_the_keys_that_it_quotes,
        a_url_is_presigned_for_a_week_at_most,
        options_that_are_met_already_are_accepted,
        ranges_are_answered_as_clients_expect,
        only_a_urls_checksum_of_no_bytes_is_passed_over,
    }
    hosts {
        a_host_that_may_name_a_bucket_is_refused,
    }
    refusals {
        a_part_that_stalls_after_its_commit_is_not_called_unchanged,
        a_batch_that_is_refused_halfway_gets_no_4xx,
        a_revoked_key_replaces_no_part,
        a_part_that_has_stalled_keeps_no_room,
        a_part_needs_room_for_what_it_adds_when_it_ends,
        a_replaced_object_leaves_its_room_to_the_new_one,
    }
    commits {
        a_recent_id_shows_every_key_as_it_was,
        an_older_id_shows_nothing_that_was_purged_or_collected,
        no_listing_lacks_both_a_deleted_key_and_its_successor,
        a_download_outlasts_its_key_until_a_purge_or_the_end_of_the_grace,
        our_own_client_goes_on_when_its_key_is_overwritten,
        a_rebased_commit_follows_no_change_of_its_paths,
        a_rebased_commit_is_overtaken_by_no_write,
        a_rebased_commit_follows_changes_of_other_keys_and_lands_once,
        a_commit_keeps_all_that_s3_knows_of_an_unchanged_key,
        a_commit_ends_no_upload_but_its_own,
        a_retried_commit_undoes_no_later_write,
        a_first_try_that_lands_late_undoes_no_later_write,
        the_retry_of_a_commit_that_broke_off_undoes_no_later_write,
        a_deleted_folder_leaves_the_keys_that_are_no_files_of_it,
        every_key_that_a_commit_deletes_is_in_the_audit_log,
        a_description_that_is_overtaken_names_no_id_with_other_content,
    }
    objects {
        buckets_are_made_listed_and_deleted,
        an_object_keeps_its_bytes_and_its_headers,
        an_empty_body_that_awaits_no_continue_spoils_no_later_request,
        conditions_are_judged,
        users_text_stays_as_it_was,
        every_listing_agrees_with_a_sorted_list,
        a_copy_stores_no_bytes,
        a_body_that_is_not_as_stated_changes_nothing,
        what_we_lack_is_refused,
        a_presigned_url_does_only_what_was_signed,
    }
    parts {
        parts_in_order_are_never_read_again,
        parts_may_come_in_any_order_twice_or_in_vain,
        an_upload_is_completed_once_and_only_as_it_was_sent,
        uploads_are_listed_until_they_are_aborted_or_idle,
        a_completion_that_must_hash_for_long_is_kept_alive,
        parts_find_the_chunks_of_an_earlier_shard,
        open_uploads_count_against_the_quota,
        a_control_character_spoils_no_answer,
    }
    purges {
        a_write_of_purged_bytes_brings_back_no_other_key,
        every_listed_file_has_a_name_that_is_in_main,
        a_purge_takes_no_key_that_the_listing_did_not_show,
        a_purge_spares_a_key_that_is_made_after_its_search,
    }
    races {
        adding_a_checksum_brings_back_no_older_metadata,
        a_file_goes_with_its_last_key,
        a_change_of_metadata_brings_back_no_older_bytes,
        a_deletion_spares_a_file_that_has_just_got_another_key,
        a_read_or_a_copy_that_is_overtaken_gets_the_new_object,
        a_bucket_is_not_deleted_under_a_write,
        a_write_that_stalls_is_refused_within_twenty_seconds,
        a_commit_id_shows_no_write_that_was_under_way,
        readers_of_the_branch_starve_no_writer_and_see_one_file_for_each_id,
        counts_stay_true_under_writers_and_a_collector,
    }
    users {
        a_key_has_only_its_users_rights_and_can_lose_them,
        a_quota_counts_buckets_and_the_audit_log_their_deletions,
        our_own_client_pulls_and_pushes_keys,
        a_pull_names_the_keys_that_are_also_folders,
        a_long_commit_that_moves_keys_loses_none,
        a_bucket_counts_as_use_and_is_neither_pruned_nor_undeleted,
    }
}
