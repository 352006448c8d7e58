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
pub(super) struct Renames(OwnedFd);

impl Renames {
    /// Holds the renames of this process, and sends them to `parent`. If the kernel cannot hold them,
    /// it sends nothing. It makes only system calls, so it may run between fork and exec.
    pub(super) fn send_own(parent: &UnixDatagram) -> io::Result<()> {
        let Some(renames) = Self::hold_own() else { return Ok(()) };
        let files = [renames.0.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = SendAncillaryBuffer::new(&mut space);
        enclosed.push(SendAncillaryMessage::ScmRights(&files));
        sendmsg(parent, &[IoSlice::new(&[0])], &mut enclosed, SendFlags::empty())?;
        Ok(())
    }

    /// What a child has already sent.
    pub(super) fn receive(child: &UnixDatagram) -> Option<Self> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut enclosed = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        recvmsg(child, &mut [IoSliceMut::new(&mut [0])], &mut enclosed, flags).ok()?;
        let RecvAncillaryMessage::ScmRights(mut files) = enclosed.drain().next()? else {
            return None;
        };
        files.next().map(Self)
    }

    /// Lets each rename go on once `prepare` has been given its thread. Blocks until the program ends.
    pub(super) fn serve(self, mut prepare: impl FnMut(c_int)) {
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
    fn serve_one(&self, prepare: impl FnOnce(c_int)) {
        let data = seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
        let mut rename = seccomp_notif { id: 0, pid: 0, flags: 0, data };
        let file = self.0.as_raw_fd();
        // SAFETY: the file is open, and the command writes one value of this type.
        if unsafe { libc::ioctl(file, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut rename) } == 0 {
            prepare(rename.pid as c_int);
            let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
            let answer = seccomp_notif_resp { id: rename.id, val: 0, error: 0, flags };
            // SAFETY: the file is open, and the command reads one value of this type.
            unsafe { libc::ioctl(file, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
        }
    }

    #[allow(unsafe_code, reason = "rustix has no seccomp")]
    fn hold_own() -> Option<Self> {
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
        set_no_new_privs(true).ok()?;
        // SAFETY: the call only reads the filter and its steps, and returns a new file or -1.
        unsafe {
            let mode = libc::SECCOMP_SET_MODE_FILTER;
            let file = libc::syscall(libc::SYS_seccomp, mode, flags, &raw const filter);
            (file >= 0).then(|| Self(OwnedFd::from_raw_fd(file as c_int)))
        }
    }
}
