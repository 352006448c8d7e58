//! What each pack takes in etcd, with its hints and grants, and so how many groups a store needs.
//!
//! Every partition gets its share of the full number of packs, so that buckets are as full as they
//! would be. The sizes differ in how many partitions the group holds.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction};
use tessera_store::{Hint, PackGrant};

use super::etcd::EtcdGroup;
use super::etcd_group::{hint, pack_record};
use super::table::Table;

const STORE_PARTITIONS: u64 = 4096;
const RECORDS_PER_TRANSACTION: usize = 200;
const BUCKETS_PER_PARTITION: u64 = 2048;

/// What `docs/capacity.md` plans for a group: a quarter of the guard's quota.
const PLANNED_BYTES: f64 = (2u64 << 30) as f64;
const GIB: f64 = (1 << 30) as f64;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The packs of the whole store.
    #[arg(long, default_value_t = 200_000_000)]
    packs: u64,
    /// One chunk in 1,024 has a hint, and so do about thirteen more at the start of each file.
    #[arg(long, default_value_t = 2.0)]
    hints_per_pack: f64,
    /// A pack that a chunk client has sent or named in the last 35 days has a grant for each such user.
    #[arg(long, default_value_t = 0.25)]
    grants_per_pack: f64,
    /// How many of the store's 4,096 partitions the group holds, in each run.
    #[arg(long, value_delimiter = ',', default_value = "2,8,20")]
    partitions: Vec<u16>,
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    let share = |each: f64| ((args.packs / STORE_PARTITIONS) as f64 * each) as u64;
    for &partitions in &args.partitions {
        let group = EtcdGroup::start().await?;
        let metadata = Metadata::open(group.engine.clone(), partitions).await?.0;
        let (packs, hints, grants) =
            (share(1.0), share(args.hints_per_pack), share(args.grants_per_pack));
        let empty = group.used_bytes().await?;
        load(&metadata, packs, 32, pack_record).await?;
        let with_packs = group.used_bytes().await?;
        load(&metadata, hints, 16, hint_of_two_files).await?;
        let with_hints = group.used_bytes().await?;
        load(&metadata, grants, 52, || PackGrant::new(ChunkSet::all(1000))).await?;
        let with_grants = group.used_bytes().await?;

        let count = |each: u64| (each * u64::from(partitions)) as f64;
        let case = format!("{} packs", count(packs));
        table.add(&case, "bytes for a pack record", (with_packs - empty) / count(packs));
        table.add(&case, "bytes for a hint", (with_hints - with_packs) / count(hints));
        table.add(&case, "bytes for a grant", (with_grants - with_hints) / count(grants));
        table.add(&case, "GiB in use", with_grants / GIB);
        table.add(&case, "peak resident GiB, largest member", group.peak_memory_bytes()? / GIB);
        let store_bytes = with_grants / count(packs) * args.packs as f64;
        table.add(&case, "groups of 2 GiB for the whole store", store_bytes / PLANNED_BYTES);
    }
    Ok(table)
}

fn hint_of_two_files() -> Hint {
    let mut both = hint();
    both.places.extend(hint().places);
    both
}

/// Writes `count` records to each partition in order of key. Then it rewrites as many at random as
/// there are buckets, because that leaves gaps in etcd's pages, as months of use would.
async fn load<R: Record>(
    metadata: &Metadata,
    count: u64,
    key_bytes: usize,
    record: fn() -> R,
) -> Result<()> {
    let key = |partition, place: u64| {
        let rest = Hash::of_chunk(&place.to_le_bytes()).as_bytes().repeat(2);
        Key::<R>::new(partition)
            .with((u64::MAX / count * place).to_be_bytes())
            .with(&rest[..key_bytes - size_of::<u64>()])
    };
    let fill = async |partition: Partition| {
        let mut places: Vec<_> = (0..count).collect();
        places.extend((0..BUCKETS_PER_PARTITION).map(|_| rand::random_range(0..count)));
        let (first, again) = places.split_at(count as usize);
        // Each rewritten record brings its whole bucket into the transaction.
        for places in first.chunks(RECORDS_PER_TRANSACTION).chain(again.chunks(32)) {
            let mut transaction = Transaction::new(partition);
            places.iter().for_each(|place| transaction.put(&key(partition, *place), &record()));
            metadata.commit(transaction).await.map(drop)?;
        }
        Ok(())
    };
    stream::iter(metadata.partitions()).map(fill).buffer_unordered(4).try_collect().await
}
