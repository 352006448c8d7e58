//! Benchmarks of one thing each, one to a file. Each prints its figures beside their targets.

mod archivers;
mod attacks;
mod bucket_takeover;
mod busy_disks;
mod client;
mod codec;
mod collection;
mod cores;
mod crowd;
mod damaged_scrub;
mod dashboard;
mod dedup;
mod delta_codec;
mod disk_server;
mod engine_calls;
mod etcd;
mod etcd_capacity;
mod etcd_group;
mod failover;
mod first_pull;
mod first_status;
mod fleet;
mod fragmentation;
mod git;
mod growing_history;
mod huge_file;
mod large_switch;
mod legacy_load;
mod lfs_files;
mod long_backup;
mod long_manifest;
mod lost_cell;
mod lost_machine;
mod many_repositories;
mod many_tokens;
mod many_workers;
mod metadata_calls;
mod migration_cost;
mod migration_dedup;
mod open_streams;
mod outage;
mod overload;
mod plan_accuracy;
mod popular_base;
mod popular_content;
mod programs;
mod real_size;
mod regroup;
mod repair;
mod resuming;
mod s3;
mod slow_member;
mod slow_uploads;
mod slowed_disk;
mod store;
mod stream;
mod switch;
mod table;
mod under_fault;
mod verification;
mod warm_reads;
mod write_cost;

use lab_cluster::Node;
use lab_driver::{Client, Repository};

/// The command line of `tessera-lab measure`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// The `tessera` to run, instead of the one beside this program.
    #[arg(long, value_name = "PATH", global = true)]
    tessera: Option<std::path::PathBuf>,
    /// Prints the result as JSON.
    #[arg(long, global = true)]
    json: bool,
    /// Fails if a target is missed.
    #[arg(long, global = true)]
    check: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    /// What chains of checkpoints take in Tessera, restic and borg.
    Archivers(archivers::Args),
    /// Honest pulls and pushes, and the node's memory, while others try to exhaust it.
    Attacks(attacks::Args),
    /// How long the switch of a bucket of 200,000 keys delays requests, and the space of its imports.
    BucketTakeover(bucket_takeover::Args),
    /// How long a pack takes to store on disks of limited speed, in virtual time.
    BusyDisks(busy_disks::Args),
    /// `tessera push` and `pull` against hf_xet.
    Client(client::Args),
    /// One core's speed at cutting, hashing and compressing, and the sizes that result.
    Codec(codec::Args),
    /// What deltas would store of training runs, and one core's speed at them.
    DeltaCodec(delta_codec::Args),
    /// The space that collection gives back, and the cost of a mark.
    Collection(collection::Args),
    /// A thousand clients on one cold file.
    Crowd(crowd::Args),
    /// How often a scrub checks each root, when every partition has lost objects.
    DamagedScrub(damaged_scrub::Args),
    /// The dashboard's requests, with 400,000 repositories.
    Dashboard(dashboard::Args),
    /// What chains of checkpoints take, against exact deduplication.
    Dedup(dedup::Args),
    /// What a byte and a call cost a disk server, against the bare system calls.
    DiskServer(disk_server::Args),
    /// What one call to etcd or to Ceph costs.
    EngineCalls(engine_calls::Args),
    /// What a pack takes in etcd, with its hints and grants, and how many groups a store needs.
    EtcdCapacity(etcd_capacity::Args),
    /// One etcd group with its share of the full-size estate.
    EtcdGroup(etcd_group::Args),
    /// How long each kind of call waits while an etcd member is frozen.
    Failover(failover::Args),
    /// The first `hf download` of an uncopied file, and how often it crosses the legacy link.
    FirstPull(first_pull::Args),
    /// What the first `tessera status` reads after a restart.
    FirstStatus(first_status::Args),
    /// A thousand complete nodes on this machine: their start, their idle calls, and `status`.
    Fleet(fleet::Args),
    /// Cold reads of the last checkpoint of a long chain, against those of the first.
    Fragmentation(fragmentation::Args),
    /// Clone, fetch and push, against `git http-backend`.
    Git(git::Args),
    /// What the legacy hub sends for a history in which each commit adds a folder.
    GrowingHistory(growing_history::Args),
    /// A file of 100 GB: pulled, copied by a worker that is killed on the way, and pulled again.
    HugeFile(huge_file::Args),
    /// The longest wait at the switch of a repository with very many paths or tags.
    LargeSwitch(large_switch::Args),
    /// Requests to a legacy hub that is near its limit, after the cut-in and after `migrate start`.
    LegacyLoad(legacy_load::Args),
    /// What a page of `lfs-files` reads, with one object that was never committed.
    LfsFiles(lfs_files::Args),
    /// A backup of etcd, with a dataset whose commits each touch 32 folders.
    LongBackup(long_backup::Args),
    /// Range reads from a file of 1.5 million chunks, against those from a small file.
    LongManifest(long_manifest::Args),
    /// The main job with two copies, while a storage daemon is frozen, or a cell destroyed or retired.
    LostCell(lost_cell::Args),
    /// The main job on own disks, while a server is killed, frozen, cut off or slow.
    LostMachine(lost_machine::Args),
    /// The cost and memory of migrating 400,000 small repositories.
    ManyRepositories(many_repositories::Args),
    /// The calls of a switch, a pull and a new token, beside up to a million legacy tokens.
    ManyTokens(many_tokens::Args),
    /// How soon up to a thousand workers reach full speed, and how much they then migrate.
    ManyWorkers(many_workers::Args),
    /// The metadata calls of a push and of a migrated file, and which of them follow each other.
    MetadataCalls(metadata_calls::Args),
    /// Pulls at p99 with migration running, against without.
    MigrationCost(migration_cost::Args),
    /// What a migrated estate takes, against exact deduplication, with many workers.
    MigrationDedup(migration_dedup::Args),
    /// The node's memory with ten thousand downloads open, most of them slow.
    OpenStreams(open_streams::Args),
    /// The main job on a cluster, while one process is frozen or dead.
    Outage(outage::Args),
    /// Pulls at twice and four times what gateways can send, and just afterwards.
    Overload(overload::Args),
    /// `migrate plan` against the truth, when one account has a third of the bytes.
    PlanAccuracy(plan_accuracy::Args),
    /// What one more fine-tune takes after many others, and among many unrelated files.
    PopularBase(popular_base::Args),
    /// What the most popular repositories ask of disks and keepers, on hundreds of simulated machines.
    PopularContent(popular_content::Args),
    /// Real clients with a file of 10 GB and with small ones, up and down, beside MinIO.
    RealSize(real_size::Args),
    /// The main job while the store goes from one etcd group to three, and back to two.
    Regroup(regroup::Args),
    /// How long the repair of own disks takes, and how likely a volume is to be lost, in virtual time.
    Repair(repair::Args),
    /// What a collection, a check or a restore reads in all, when it is killed and resumed.
    Resuming(resuming::Args),
    /// The S3 bridge: the processor time of reads, and the space of uploads in parts.
    S3(s3::Args),
    /// Reads and commits while one etcd member is stopped again and again.
    SlowMember(slow_member::Args),
    /// The node's memory, and one quick upload's speed, among many slow uploads.
    SlowUploads(slow_uploads::Args),
    /// The speed and cost of one pushed or migrated file, against one core's SHA-256.
    Stream(stream::Args),
    /// How long a switch delays requests.
    Switch(switch::Args),
    /// What `migrate verify` reads the second time, after a crash, and on each of four workers.
    Verification(verification::Args),
    /// Bytes served from memory for each processor second, against nginx and others.
    WarmReads(warm_reads::Args),
    /// The processor time of each migrated or pushed byte.
    WriteCost(write_cost::Args),
}

/// Runs one benchmark. Missing a target is an error only with `--check`.
pub async fn run(args: Args) -> anyhow::Result<()> {
    crate::processes::allow_many_connections()?;
    args.tessera.as_deref().map(lab_cluster::choose_tessera).transpose()?;
    let table = match args.benchmark {
        Benchmark::Archivers(args) => archivers::run(args).await?,
        Benchmark::Attacks(args) => attacks::run(args).await?,
        Benchmark::BucketTakeover(args) => bucket_takeover::run(args).await?,
        Benchmark::BusyDisks(args) => busy_disks::run(args)?,
        Benchmark::Client(args) => client::run(args).await?,
        Benchmark::Codec(args) => codec::run(args)?,
        Benchmark::DeltaCodec(args) => delta_codec::run(args)?,
        Benchmark::Collection(args) => collection::run(args).await?,
        Benchmark::Crowd(args) => crowd::run(args).await?,
        Benchmark::DamagedScrub(args) => damaged_scrub::run(args)?,
        Benchmark::Dashboard(args) => dashboard::run(args).await?,
        Benchmark::Dedup(args) => dedup::run(args).await?,
        Benchmark::DiskServer(args) => disk_server::run(args).await?,
        Benchmark::EngineCalls(args) => engine_calls::run(args).await?,
        Benchmark::EtcdCapacity(args) => etcd_capacity::run(args).await?,
        Benchmark::EtcdGroup(args) => etcd_group::run(args).await?,
        Benchmark::Failover(args) => failover::run(args).await?,
        Benchmark::FirstPull(args) => first_pull::run(args).await?,
        Benchmark::FirstStatus(args) => first_status::run(args)?,
        Benchmark::Fleet(args) => fleet::run(args).await?,
        Benchmark::Fragmentation(args) => fragmentation::run(args).await?,
        Benchmark::Git(args) => git::run(args).await?,
        Benchmark::GrowingHistory(args) => growing_history::run(args).await?,
        Benchmark::HugeFile(args) => huge_file::run(args).await?,
        Benchmark::LargeSwitch(args) => large_switch::run(args).await?,
        Benchmark::LegacyLoad(args) => legacy_load::run(args).await?,
        Benchmark::LfsFiles(args) => lfs_files::run(args)?,
        Benchmark::LongBackup(args) => long_backup::run(args).await?,
        Benchmark::LongManifest(args) => long_manifest::run(args).await?,
        Benchmark::LostCell(args) => lost_cell::run(args).await?,
        Benchmark::LostMachine(args) => lost_machine::run(args).await?,
        Benchmark::ManyRepositories(args) => many_repositories::run(args).await?,
        Benchmark::ManyTokens(args) => many_tokens::run(args),
        Benchmark::ManyWorkers(args) => many_workers::run(args),
        Benchmark::MetadataCalls(args) => metadata_calls::run(args)?,
        Benchmark::MigrationCost(args) => migration_cost::run(args).await?,
        Benchmark::MigrationDedup(args) => migration_dedup::run(args).await?,
        Benchmark::OpenStreams(args) => open_streams::run(args).await?,
        Benchmark::Outage(args) => outage::run(args).await?,
        Benchmark::Overload(args) => overload::run(args).await?,
        Benchmark::PlanAccuracy(args) => plan_accuracy::run(args).await?,
        Benchmark::PopularBase(args) => popular_base::run(args).await?,
        Benchmark::PopularContent(args) => popular_content::run(args)?,
        Benchmark::RealSize(args) => real_size::run(args).await?,
        Benchmark::Regroup(args) => regroup::run(args).await?,
        Benchmark::Repair(args) => repair::run(args)?,
        Benchmark::Resuming(args) => resuming::run(args)?,
        Benchmark::SlowMember(args) => slow_member::run(args).await?,
        Benchmark::SlowUploads(args) => slow_uploads::run(args).await?,
        Benchmark::S3(args) => s3::run(args).await?,
        Benchmark::Stream(args) => stream::run(args).await?,
        Benchmark::Switch(args) => switch::run(args).await?,
        Benchmark::Verification(args) => verification::run(args).await?,
        Benchmark::WarmReads(args) => warm_reads::run(args).await?,
        Benchmark::WriteCost(args) => write_cost::run(args).await?,
    };
    crate::print(&table, args.json)?;
    anyhow::ensure!(!args.check || table.meets_targets(), "a target was missed");
    Ok(())
}

/// Runs a simulation, which starts a runtime of its own and so cannot run on one of ours.
fn on_own_thread<T: Send + 'static>(simulation: impl FnOnce() -> T + Send + 'static) -> T {
    std::thread::spawn(simulation).join().expect("a simulation without faults does not panic")
}

/// A new repository, as its owner reaches it.
async fn new_model(node: &Node, name: &str) -> anyhow::Result<Repository> {
    let token = node.operator.create_token("ada").await?;
    let model = Client::new(&node.url).token(&token).model(&format!("ada/{name}"));
    model.create(false).await?;
    Ok(model)
}
