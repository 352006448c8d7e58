//! What befalls the machines. Any number are killed, but no more than two ever lose what they had.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use tessera_disk::{COPIES, Connector, DiskId, DiskRecord, Object, VolumeId, VolumeRecord};
use tessera_objects::{Bucket, MemoryBucket};
use tessera_repair::{Order, obey};
use tokio::time::{sleep, timeout};

use super::{Disks, MARK_INTERVAL};
use crate::dice::{below, chance, one_of};
use crate::fault_profile::FaultInjector;
use crate::link::Link;
use crate::site::Site;
use crate::world::{World, at_once};

const LATE_WRITES: usize = 8;

/// Where a holder keeps an object.
pub(super) fn file_of(volume: VolumeId, name: &str) -> String {
    format!("volumes/{volume}/{}", name.replace('_', "__").replace('/', "_-"))
}

fn files_in(files: &MemoryBucket, prefix: &str) -> Vec<(String, Bytes)> {
    let names = at_once(files.list(prefix).try_collect::<Vec<_>>());
    let read = |(name, _): (String, u64)| (name.clone(), at_once(files.get(&name, 0..u64::MAX)));
    names.into_iter().map(read).collect()
}

fn put_back(files: &MemoryBucket, prefix: &str, earlier: &[(String, Bytes)]) {
    files_in(files, prefix).iter().for_each(|(name, _)| at_once(files.delete(name)));
    for (name, bytes) in earlier.iter().filter(|(name, _)| name.starts_with(prefix)) {
        at_once(files.put(name, bytes.clone().into()));
    }
}

impl Disks {
    /// Kills, restarts and drains machines, and changes their weather. It never returns.
    pub(crate) async fn keep_troubling(&self, world: &Arc<World>) {
        let (pace, drains) = (Duration::from_secs(one_of(&[1, 3, 8])), one_of(&[0, 3, 8]));
        loop {
            sleep(pace.mul_f64(tessera_runtime::random())).await;
            let number = below(self.count());
            let disks = vec![number.to_string()];
            match below(10 + drains) {
                0..2 => {
                    self.note(world, number, "machines killed");
                    self.kill(number);
                }
                2 if chance(0.3) => {
                    self.note(world, number, "losses of all power");
                    self.kill_all();
                }
                2..6 => self.start_all(world),
                6..8 => {
                    if let Some((_, link)) = &self.machines.lock()[number].server {
                        *link.weather.lock() = FaultInjector::draw();
                    }
                }
                8..10 => drop(obey(&world.truth, &Order::Activate { disks }).await),
                _ if obey(&world.truth, &Order::Drain { disks }).await.is_ok() => {
                    self.note(world, number, "disks drained");
                }
                _ => {}
            }
        }
    }

    /// Harms a machine at some time `within` this. Two holders that both lose writes unseen can hide an
    /// object, so at most one call of a schedule may say `may_go_unseen`.
    pub(crate) async fn harm_one(
        &self,
        world: &Arc<World>,
        number: usize,
        within: Duration,
        may_go_unseen: bool,
    ) {
        let files = self.machines.lock()[number].files.clone();
        sleep(within.mul_f64(tessera_runtime::random())).await;
        let (earlier, marks) = (files_in(&files, ""), self.marks_of(world, number));
        sleep(MARK_INTERVAL * 3).await;
        let is_behind = self.marks_of(world, number) > marks + 1;
        self.harmed.lock().extend(self.ids_of(world, number).iter().map(|it| it.id));
        self.kill(number);
        match below(if may_go_unseen { 7 } else { 3 }) {
            0 => {
                self.note(world, number, "machines lost");
                self.machines.lock()[number].is_gone = true;
            }
            1 if is_behind && self.ids_of(world, number).len() == 1 => {
                self.note(world, number, "disks put back");
                self.old.lock().extend(self.ids_of(world, number).iter().map(|it| it.id));
                put_back(&files, "", &earlier);
            }
            1 | 2 => {
                self.note(world, number, "disks emptied");
                put_back(&files, "", &[]);
            }
            3 => {
                self.note(world, number, "disks that rotted");
                // The only copy of a write that has failed would hold its volume's repair up until a collection.
                let mut sound = files_in(&files, "volumes/");
                sound.retain(|(name, _)| self.copies_of(name) >= COPIES && chance(0.5));
                for (name, bytes) in sound {
                    let (mut bytes, at) = (bytes.to_vec(), below(bytes.len()));
                    bytes[at] ^= 1;
                    at_once(files.put(&name, bytes.into()));
                }
            }
            _ => {
                self.note(world, number, "writes lost unseen");
                put_back(&files, "volumes/", &earlier);
                put_back(&files, "records/", &earlier);
                self.start(world, number);
                futures::join!(self.write_late(world, number), self.leave_alone(world, number));
            }
        }
        self.start(world, number);
    }

    /// Sends writes that have slept to the volumes which a machine that is just starting had sealed.
    async fn write_late(&self, world: &Arc<World>, number: usize) {
        let link = Link::new(world, "sleeper", Site::original(world), Arc::default());
        let Some(record) = self.ids_of(world, number).pop() else { return };
        let (disk, mut sealed) = (&link.connect(&record), self.sealed.lock().clone());
        sealed.retain(|(disk, _)| *disk == record.id);
        let writes = sealed.iter().take(LATE_WRITES).map(|(_, volume)| async move {
            let (name, object) = (format!("00/plain-vol.{volume}-late"), Object::new("a".into()));
            // The holder is most trusting just after it has proved its age.
            while self.has_yet_to_prove(number) {
                sleep(Duration::from_millis(1)).await;
            }
            disk.put(*volume, &name, object).await.ok();
        });
        link.life.run_until_cancelled(timeout(MARK_INTERVAL, join_all(writes))).await;
    }

    fn has_yet_to_prove(&self, number: usize) -> bool {
        self.machines.lock()[number].server.iter().any(|(bay, _)| bay.outcome().is_none())
    }

    /// May keep the other holders of one of a machine's volumes down, so that a repair has only its word.
    async fn leave_alone(&self, world: &World, number: usize) {
        let (own, all) = (self.ids_of(world, number), at_once(DiskRecord::all(&world.truth)));
        let mut volumes = at_once(VolumeRecord::all(&world.truth));
        volumes.retain(|it| own.iter().any(|disk| it.value.is_complete_on(disk.id)));
        if volumes.is_empty() || chance(0.5) {
            return;
        }
        let volume = &volumes[below(volumes.len())].value;
        let holders = all.iter().filter(|it| volume.holding(it.id).is_some());
        let holders = holders.map(|it| it.site.address.parse().expect("it is a number"));
        let others = Vec::from_iter(holders.filter(|it| *it != number));
        for other in &others {
            self.note(world, *other, "machines kept down");
            self.kill(*other);
            self.machines.lock()[*other].is_kept_down = true;
        }
        sleep(MARK_INTERVAL * 3).await;
        others.iter().for_each(|other| self.machines.lock()[*other].is_kept_down = false);
    }

    /// Gives up each disk that will never answer again, as the operator would, and lets the others take volumes.
    pub(crate) async fn give_up_the_lost(&self, world: &World) {
        for disk in at_once(DiskRecord::all(&world.truth)) {
            let disks = vec![disk.id.to_string()];
            let order = match self.is_served(disk.id) {
                true => Order::Activate { disks },
                false => Order::GiveUp { disks, lose_data: false },
            };
            let _it_may_not_be_silent_yet = obey(&world.truth, &order).await;
        }
    }

    pub(crate) fn is_served(&self, disk: DiskId) -> bool {
        let machines = self.machines.lock();
        machines.iter().flat_map(|it| &it.server).any(|(bay, _)| bay.id() == Some(disk))
    }

    /// The files of packs on the machines that are left.
    pub(crate) fn packs_left(&self) -> Vec<String> {
        let machines = self.machines.lock();
        let left = machines.iter().enumerate().filter(|(_, it)| !it.is_gone);
        let files = left.flat_map(|(number, machine)| {
            let files = files_in(&machine.files, "volumes/").into_iter();
            files.map(move |(name, _)| format!("{name} on disk-{number}"))
        });
        files.filter(|it| !it.contains("_-plain")).collect()
    }

    /// Some file of a volume whose record does not name the disk that it is on.
    pub(crate) fn unrecorded_file(&self, world: &World) -> Option<String> {
        let volumes = at_once(VolumeRecord::all(&world.truth));
        self.machines.lock().iter().find_map(|machine| {
            let disk = machine.server.as_ref()?.0.id()?;
            let others = volumes.iter().filter(|it| it.value.held_since(disk).is_none());
            let mut files =
                others.flat_map(|it| files_in(&machine.files, &file_of(it.value.id, "")));
            files.next().map(|(name, _)| name)
        })
    }

    fn copies_of(&self, file: &str) -> usize {
        self.machines.lock().iter().filter(|it| !files_in(&it.files, file).is_empty()).count()
    }

    fn ids_of(&self, world: &World, number: usize) -> Vec<DiskRecord> {
        let mut all = at_once(DiskRecord::all(&world.truth));
        all.retain(|it| it.site.address == number.to_string());
        all
    }

    fn marks_of(&self, world: &World, number: usize) -> u64 {
        self.ids_of(world, number).iter().map(|it| it.proof.count).sum()
    }

    fn note(&self, world: &World, number: usize, what: &'static str) {
        world.trace.note("world", format_args!("{what}: disk-{number}"));
        world.trace.count(what, 1);
    }
}
