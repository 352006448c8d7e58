//! A member's folder: etcd's own data, and the guard's marks beside it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use tessera_runtime::{Timestamp, random};

use crate::approval::Approval;
use crate::wal::{self, Log, LogEnd};
use crate::{Error, Result};

/// The data of the member that was replaced, until its successor has caught up.
const REPLACED: &str = "etcd.replaced";

/// How the name begins of data that [is not this member's](crate::origin). Only an operator deletes it.
const FOREIGN: &str = "etcd.foreign";

/// The database, among etcd's data. When a member is sent another, etcd renames that to this name.
const DATABASE: &str = "member/snap/db";

/// A second name of the database, which so outlasts one that is sent until that is found sound.
const OWN_DATABASE: &str = "member/own.db";

/// Present from before a learner first runs here until it has its vote.
const JOINING: &str = "joining";

/// An operator has said that the group has never run. An old image of the disk says so too.
const NEW_GROUP: &str = "new-group";

/// An operator has said that the log which this mark names has lost nothing. It names an [`Approval`] too.
const VOUCHED_FOR: &str = "vouched-for";

/// The other members' [new addresses](crate::addresses).
const MOVES: &str = "moved-members";

/// The folder in which a member keeps its data.
#[derive(Clone, Debug)]
pub struct Disk(pub PathBuf);

impl Disk {
    /// Lets the next start found a new group, if the other two members are marked too. An empty
    /// folder never implies that by itself.
    pub fn mark_new(&self) -> Result<()> {
        if self.holds_a_member() {
            return Err(Error::invalid(format!("{} already holds a member", self.0.display())));
        }
        let has_a_mark = fs::symlink_metadata(self.0.join(NEW_GROUP)).is_ok_and(|it| it.is_file());
        if has_a_mark { Ok(()) } else { self.mark(NEW_GROUP, "") }
    }

    /// Lets the next start go ahead on this disk as it is. Writes that only this disk and a lost
    /// one acknowledged are gone if it was in fact rolled back.
    pub fn vouch(&self) -> Result<()> {
        let log_end = self.log()?.end;
        if log_end.is_none() {
            return Err(Error::invalid(format!("{} holds no log to vouch for", self.0.display())));
        }
        self.end_vouching()?;
        let Approval(approval) = Approval::give(&self.0).map_err(Error::io("write to /dev/shm"))?;
        self.mark(VOUCHED_FOR, &format!("{approval} {log_end:?}"))
    }

    /// Whether etcd has ever run here.
    pub fn holds_a_member(&self) -> bool {
        self.etcd_data().exists() || self.is_joining() || self.0.join(REPLACED).exists()
    }

    pub(crate) fn etcd_data(&self) -> PathBuf {
        self.0.join("etcd")
    }

    /// Where the database is, and where one arrives that is sent.
    pub(crate) fn database_folder(&self) -> PathBuf {
        self.etcd_data().join(DATABASE).parent().expect("it is in a folder").into()
    }

    /// A learner's log is not counted: it could be ahead of a voter's, but cannot elect anyone.
    pub(crate) fn log(&self) -> Result<Log> {
        if self.is_joining() {
            return Ok(Log::default());
        }
        wal::read(&self.etcd_data().join("member/wal")).map_err(self.cannot("read the log in"))
    }

    /// An operator's approval holds only for the log about which it was given, so it cannot linger and
    /// let some later start through.
    pub(crate) fn take_vouching(&self, log_end: Option<LogEnd>) -> Result<bool> {
        let holds = self.vouching().is_some_and(|(_, about)| about == format!("{log_end:?}"));
        if holds { self.end_vouching() } else { Ok(false) }
    }

    /// Returns whether an operator's approval had still stood.
    pub(crate) fn end_vouching(&self) -> Result<bool> {
        let has_stood = self.vouching().map(|(approval, _)| approval.take(&self.0));
        Approval::take_all(&self.0);
        let Some(has_stood) = has_stood else { return Ok(false) };
        if !has_stood {
            tracing::warn!(
                "an operator's approval was used up, or given elsewhere or before a reboot"
            );
        }
        self.unmark(VOUCHED_FOR).map(|()| has_stood)
    }

    fn vouching(&self) -> Option<(Approval, String)> {
        let mark = fs::read_to_string(self.0.join(VOUCHED_FOR)).ok()?;
        let (approval, about) = mark.split_once(' ')?;
        Some((Approval(approval.parse().ok()?), about.into()))
    }

    /// Empty if none have been noted, or they cannot be read.
    pub(crate) fn moves(&self) -> String {
        fs::read_to_string(self.0.join(MOVES)).unwrap_or_default()
    }

    pub(crate) fn note_moves(&self, moves: &str) -> Result<()> {
        self.mark(MOVES, moves)
    }

    pub(crate) fn is_marked_new(&self) -> bool {
        self.0.join(NEW_GROUP).exists()
    }

    /// This member's [lot](crate::founding). Its first guard draws it, and keeps it in the mark.
    pub(crate) fn lot(&self) -> Result<u64> {
        let mark = fs::read_to_string(self.0.join(NEW_GROUP)).map_err(self.cannot("read"))?;
        mark.parse().or_else(|_| {
            let lot: u64 = random();
            self.mark(NEW_GROUP, &lot.to_string()).map(|()| lot)
        })
    }

    pub(crate) fn unmark_new(&self) -> Result<()> {
        if self.is_marked_new() { self.unmark(NEW_GROUP) } else { Ok(()) }
    }

    pub(crate) fn is_joining(&self) -> bool {
        self.0.join(JOINING).exists()
    }

    /// Whether there is data here that has had a vote, and so might be needed.
    pub(crate) fn holds_a_voter(&self) -> bool {
        self.etcd_data().exists() && !self.is_joining()
    }

    /// Makes room for a learner. A voter's data is set aside, and an earlier learner's is deleted.
    pub(crate) fn begin_joining(&self) -> Result<()> {
        if self.holds_a_voter() {
            self.discard_replaced()?;
            let renamed = fs::rename(self.etcd_data(), self.0.join(REPLACED));
            renamed.and_then(|()| self.sync()).map_err(self.cannot("set aside the data in"))?;
        }
        self.mark(JOINING, "")?;
        self.remove(self.etcd_data())
    }

    /// Leaves the member with no data, and returns where that has gone. It may be another group's last copy.
    pub(crate) fn set_aside_as_foreign(&self) -> Result<PathBuf> {
        let folder = self.0.join(format!("{FOREIGN}-{}", Timestamp::now().0));
        let renamed = fs::rename(self.etcd_data(), &folder);
        renamed.and_then(|()| self.sync()).map_err(self.cannot("set aside the data in"))?;
        Ok(folder)
    }

    pub(crate) fn discard_replaced(&self) -> Result<()> {
        self.remove(self.0.join(REPLACED))
    }

    pub(crate) fn end_joining(&self) -> Result<()> {
        self.unmark(JOINING)
    }

    /// Gives the database its second name, unless some database has that.
    pub(crate) fn keep_database(&self) -> Result<()> {
        let data = self.etcd_data();
        match fs::hard_link(data.join(DATABASE), data.join(OWN_DATABASE)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            linked => linked.map_err(self.cannot("link the database in")),
        }
    }

    /// The inode of the database, if it has taken the place of the one that is kept.
    pub(crate) fn foreign_database(&self) -> Option<u64> {
        let inode = |name| Some(fs::metadata(self.etcd_data().join(name)).ok()?.ino());
        let (current, own) = (inode(DATABASE)?, inode(OWN_DATABASE)?);
        (current != own).then_some(current)
    }

    /// Keeps the present database, and lets the earlier one go.
    pub(crate) fn adopt_database(&self) -> Result<()> {
        fs::remove_file(self.etcd_data().join(OWN_DATABASE)).map_err(self.cannot("delete from"))?;
        self.keep_database()
    }

    /// `etcdctl defrag` leaves the database to whoever ran it, and etcd would only panic.
    pub(crate) fn check_writable(&self) -> Result<()> {
        let database = self.etcd_data().join(DATABASE);
        match File::options().read(true).write(true).open(&database) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let (database, folder) = (database.display(), self.0.display());
                let fix = format!("as root, run `chown -R --reference={folder} {folder}`");
                Err(Error::io(format!("open {database} (if it is another user's: {fix})"))(error))
            }
            _ => Ok(()),
        }
    }

    /// etcd syncs its files, but not the folders that it makes for them. And the database's folder
    /// must be watched from etcd's first moment.
    pub(crate) fn prepare(&self) -> Result<()> {
        let folder = self.database_folder();
        let sync = |folder| File::open(folder)?.sync_all();
        let mut builder = fs::DirBuilder::new();
        std::os::unix::fs::DirBuilderExt::mode(builder.recursive(true), 0o700);
        let made =
            builder.create(&folder).and_then(|()| folder.ancestors().take(4).try_for_each(sync));
        made.map_err(self.cannot("prepare"))
    }

    fn remove(&self, folder: PathBuf) -> Result<()> {
        match fs::remove_dir_all(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(self.cannot("delete from")),
        }
    }

    fn mark(&self, name: &str, content: &str) -> Result<()> {
        let write = || {
            fs::create_dir_all(&self.0)?;
            fs::write(self.0.join(name), content)?;
            File::open(self.0.join(name))?.sync_all()?;
            self.sync()
        };
        write().map_err(self.cannot("write to"))
    }

    fn unmark(&self, name: &str) -> Result<()> {
        fs::remove_file(self.0.join(name))
            .and_then(|()| self.sync())
            .map_err(self.cannot("write to"))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }

    fn cannot(&self, action: &str) -> impl FnOnce(io::Error) -> Error + use<> {
        Error::io(format!("{action} {}", self.0.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voters_data_outlasts_every_attempt_to_join() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk(folder.path().into());
        for data in ["voter", "first learner", "second learner"] {
            disk.prepare().unwrap();
            fs::write(disk.etcd_data().join("db"), data).unwrap();
            disk.begin_joining().unwrap();
        }
        assert_eq!(fs::read(folder.path().join(REPLACED).join("db")).unwrap(), b"voter");
        assert!(!disk.etcd_data().exists());
    }
}
