//! A socket that is lent the pages of cached chunks, instead of copying them.
//!
//! The pages go by way of a pipe, which is empty again whenever a write returns. So one pipe serves
//! all the sockets of a thread.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with};
use rustix::pipe::{splice, vmsplice};
use tessera_runtime::Lendable;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

const PIPE_BYTES: usize = 1 << 20;
/// Less is not worth the further calls.
const LEAST_LENT_BYTES: usize = 96 << 10;

thread_local! {
    static PIPE: RefCell<Option<Pipe>> = const { RefCell::new(None) };
}

pub(super) struct Lending(pub(super) TcpStream);

struct Pipe {
    outlet: OwnedFd,
    inlet: OwnedFd,
    drain: File,
}

impl Pipe {
    fn new() -> io::Result<Self> {
        let (outlet, inlet) = pipe_with(PipeFlags::NONBLOCK | PipeFlags::CLOEXEC)?;
        fcntl_setpipe_size(&inlet, PIPE_BYTES).ok();
        Ok(Self { outlet, inlet, drain: File::options().write(true).open("/dev/null")? })
    }

    /// Takes a prefix of the parts, copying those that might change.
    #[allow(unsafe_code, reason = "the kernel keeps what it is lent")]
    fn fill(&self, parts: &[IoSlice]) -> io::Result<usize> {
        let mut filled = 0;
        for run in parts.chunk_by(|a, b| Lendable::holds(a) == Lendable::holds(b)) {
            let taken = if Lendable::holds(&run[0]) {
                let pages: Vec<_> = run.iter().map(|part| IoSliceRaw::from_slice(part)).collect();
                // SAFETY: this end of a pipe only reads them, and they are never written again.
                unsafe { vmsplice(&self.inlet, &pages, SpliceFlags::NONBLOCK) }
            } else {
                rustix::io::writev(&self.inlet, run)
            };
            let taken = if filled == 0 { taken? } else { taken.unwrap_or(0) };
            filled += taken;
            if taken < run.iter().map(|part| part.len()).sum() {
                break;
            }
        }
        Ok(filled)
    }

    fn send(socket: &TcpStream, parts: &[IoSlice]) -> io::Result<usize> {
        // It is put back only if it is known to be empty.
        let pipe = PIPE.take().map_or_else(Self::new, Ok)?;
        let filled = pipe.fill(parts)?;
        let sent = splice(&pipe.outlet, None, socket, None, filled, SpliceFlags::NONBLOCK);
        let left = filled - sent.unwrap_or(0);
        if left == 0
            || splice(&pipe.outlet, None, &pipe.drain, None, left, SpliceFlags::NONBLOCK)
                == Ok(left)
        {
            PIPE.set(Some(pipe));
        }
        Ok(sent?)
    }
}

impl AsyncWrite for Lending {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let lendable = parts.iter().filter(|part| Lendable::holds(part));
        if lendable.map(|part| part.len()).sum::<usize>() < LEAST_LENT_BYTES {
            return Pin::new(&mut self.0).poll_write_vectored(context, parts);
        }
        loop {
            ready!(self.0.poll_write_ready(context))?;
            match self.0.try_io(Interest::WRITABLE, || Pipe::send(&self.0, parts)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

impl AsyncRead for Lending {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}
