//! Holds every rename that a program makes, in any folder, until we have heard which thread makes it.
//!
//! A seccomp filter does that, which each of the program's threads inherits. It needs Linux 5.7.

use std::ffi::c_int;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use libc::{seccomp_data, seccomp_notif, seccomp_notif_resp, sock_filter, sock_fprog};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::thread::set_no_new_privs;

/// Where the kernel tells of a program's renames. Once this is closed, they all fail.
pub(crate) struct RenameFilter(OwnedFd);

impl RenameFilter {
    /// Fails if the kernel refuses the filter. It is tried on a thread of its own, and ends with that.
    pub(crate) fn check_allowed() -> io::Result<()> {
        let trial = std::thread::Builder::new().spawn(|| Self::hold_own().map(drop))?;
        trial.join().expect("it only makes system calls")
    }

    /// Holds the renames of this process, and sends them to `parent`. It makes only system calls, so
    /// it may run between fork and exec.
    pub(crate) fn send_own(parent: &UnixDatagram) -> io::Result<()> {
        let renames = Self::hold_own()?;
        let files = [renames.0.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = SendAncillaryBuffer::new(&mut space);
        enclosed.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(parent, &[IoSlice::new(&[0])], &mut enclosed, SendFlags::empty())?;
        Ok(())
    }

    /// What a child has already sent.
    pub(crate) fn receive(child: &UnixDatagram) -> Option<Self> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        recvmsg(child, &mut [IoSliceMut::new(&mut [0])], &mut enclosed, flags).ok()?;
        let RecvAncillaryMessage::ScmRights(mut files) = enclosed.drain().next()? else {
            return None;
        };
        files.next().map(Self)
    }

    /// Lets each rename go on once `prepare` has been given its thread, or fails it if that fails.
    /// Blocks until the program ends.
    pub(crate) fn serve(self, mut prepare: impl FnMut(c_int) -> io::Result<()>) {
        loop {
            let mut polled = [PollFd::new(&self.0, PollFlags::IN)];
            let is_waiting = poll(&mut polled, None).is_ok();
            if polled[0].revents().contains(PollFlags::HUP) {
                return;
            }
            if is_waiting {
                self.serve_one(&mut prepare);
            }
        }
    }

    /// Either call fails if a signal has interrupted the rename, which is then made again.
    #[allow(unsafe_code, reason = "rustix has no seccomp")]
    fn serve_one(&self, prepare: impl FnOnce(c_int) -> io::Result<()>) {
        let data = seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
        let mut rename = seccomp_notif { id: 0, pid: 0, flags: 0, data };
        let file = self.0.as_raw_fd();
        // SAFETY: the file is open, and the command writes one value of this type.
        if unsafe { libc::ioctl(file, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut rename) } == 0 {
            let (error, flags) = match prepare(rename.pid as c_int) {
                Ok(()) => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
                Err(error) => {
                    tracing::error!(%error, "etcd cannot be stopped at a rename, so that is refused");
                    (-libc::EIO, 0)
                }
            };
            let answer = seccomp_notif_resp { id: rename.id, val: 0, error, flags };
            // SAFETY: the file is open, and the command reads one value of this type.
            unsafe { libc::ioctl(file, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
        }
    }

    #[allow(unsafe_code, reason = "rustix has no seccomp")]
    fn hold_own() -> io::Result<Self> {
        let step = |code: u32, k, skipped| sock_filter { code: code as u16, jt: skipped, jf: 0, k };
        let skip_if_equal = libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K;
        let mut steps = [
            // A call's number comes first.
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            step(skip_if_equal, libc::SYS_renameat as u32, 2),
            step(skip_if_equal, libc::SYS_renameat2 as u32, 1),
            step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
            step(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0),
        ];
        let filter = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
            // This is no sandbox, so the program need not be slowed like one.
            | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW
            // This does nothing here. But a kernel that could not let a held call go on refuses it.
            | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
        set_no_new_privs(true)?;
        // SAFETY: the call only reads the filter and its steps, and returns a new file or -1.
        unsafe {
            let mode = libc::SECCOMP_SET_MODE_FILTER;
            let file = libc::syscall(libc::SYS_seccomp, mode, flags, &raw const filter);
            if file < 0 {
                return Err(io::Error::last_os_error());
            }
            Ok(Self(OwnedFd::from_raw_fd(file as c_int)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, Guard};

    #[tokio::test]
    async fn a_guard_that_is_refused_its_filter_does_not_start() {
        // The kernel refuses a second filter of this kind.
        let _first = RenameFilter::hold_own().unwrap();
        let folder = tempfile::tempdir().unwrap();
        let member =
            |name| format!("{name}=http://127.0.0.1:0,http://127.0.0.1:0").parse().unwrap();
        let guard = Guard {
            group: "group".into(),
            members: ["a", "b", "c"].map(member).into(),
            name: "a".into(),
            disk: Disk(folder.path().into()),
            etcd: "false".into(),
            flags: Vec::new(),
            tls: None,
            allows_plain_text: false,
            pid_file: None,
        };
        let refusal = guard.run(std::future::ready(())).await.unwrap_err();
        assert!(refusal.to_string().contains("seccomp"), "{refusal}");
    }
}
