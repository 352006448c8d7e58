//! A member's folder: etcd's own data, and the guard's marks beside it.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use super::wal::{self, LogEnd};
use super::{Error, Result};

/// Present from before the data is wiped until the member has its vote again.
const JOINING: &str = "joining";

/// An operator has said that the group has never run. An old image of the disk says so too.
const NEW_GROUP: &str = "new-group";

/// An operator has said that the log which this mark names has lost nothing.
const VOUCHED_FOR: &str = "vouched-for";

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
        self.mark(NEW_GROUP, None)
    }

    /// Lets the next start go ahead on this disk as it is. Writes that only this disk and a lost
    /// one acknowledged are gone if it was in fact rolled back.
    pub fn vouch(&self) -> Result<()> {
        let log_end = self.log_end()?;
        if log_end.is_none() {
            return Err(Error::invalid(format!("{} holds no log to vouch for", self.0.display())));
        }
        self.mark(VOUCHED_FOR, log_end)
    }

    /// Whether etcd has ever run here.
    pub fn holds_a_member(&self) -> bool {
        self.etcd_data().exists() || self.is_joining()
    }

    pub(super) fn etcd_data(&self) -> PathBuf {
        self.0.join("etcd")
    }

    /// A learner's log is not counted: it could be ahead of a voter's, but cannot elect anyone.
    pub(super) fn log_end(&self) -> Result<Option<LogEnd>> {
        if self.is_joining() {
            return Ok(None);
        }
        wal::log_end(&self.etcd_data().join("member/wal")).map_err(self.cannot("read the log in"))
    }

    /// An operator's word holds only for the log about which it was given, so it cannot linger and
    /// let some later start through.
    pub(super) fn take_vouching(&self, log_end: Option<LogEnd>) -> Result<bool> {
        let about = fs::read_to_string(self.0.join(VOUCHED_FOR));
        let holds = about.is_ok_and(|about| about == format!("{log_end:?}"));
        if holds { self.unmark(VOUCHED_FOR).map(|()| true) } else { Ok(false) }
    }

    pub(super) fn is_marked_new(&self) -> bool {
        self.0.join(NEW_GROUP).exists()
    }

    pub(super) fn unmark_new(&self) -> Result<()> {
        if self.is_marked_new() { self.unmark(NEW_GROUP) } else { Ok(()) }
    }

    pub(super) fn is_joining(&self) -> bool {
        self.0.join(JOINING).exists()
    }

    pub(super) fn begin_joining(&self) -> Result<()> {
        self.mark(JOINING, None)?;
        match fs::remove_dir_all(self.etcd_data()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(self.cannot("empty")),
        }
    }

    pub(super) fn end_joining(&self) -> Result<()> {
        self.unmark(JOINING)
    }

    /// etcd syncs its files, but not the folders that it makes for them.
    pub(super) fn prepare(&self) -> Result<()> {
        let member = self.etcd_data().join("member");
        let sync = |folder| File::open(folder)?.sync_all();
        let mut builder = fs::DirBuilder::new();
        std::os::unix::fs::DirBuilderExt::mode(builder.recursive(true), 0o700);
        let made =
            builder.create(&member).and_then(|()| member.ancestors().take(3).try_for_each(sync));
        made.map_err(self.cannot("prepare"))
    }

    fn mark(&self, name: &str, about: Option<LogEnd>) -> Result<()> {
        let write = || {
            fs::create_dir_all(&self.0)?;
            fs::write(self.0.join(name), format!("{about:?}"))?;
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
