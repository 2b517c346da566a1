//! Sets and reads what the operating system offers for the TCP socket of a striped link.

use std::io;

use tokio::net::TcpStream;

use crate::link::{CountPackets, PacketCounts};

/// A socket takes no more while this much is unsent, since nothing can overtake it. At 100 Mbit/s it lasts 10 ms.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// A socket that may come to carry a striped link. It is valid for as long as its stream is open.
#[derive(Clone, Copy)]
pub(crate) struct Socket(std::os::fd::RawFd);

impl Socket {
    /// Stands for the socket of a stream that has none.
    #[cfg(test)]
    pub(crate) const NONE: Self = Self(-1);

    pub(crate) fn of(stream: &TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(std::os::fd::AsRawFd::as_raw_fd(stream)))
    }

    /// Prepares the socket for a striped link, and returns what reads its counts.
    pub(crate) fn for_striping(self) -> CountPackets {
        self.limit_unsent();
        Box::new(move || self.counts())
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the standard library has no such calls")]
impl Socket {
    /// A system that refuses this only lets short messages wait longer.
    fn limit_unsent(self) {
        let (value, size) = (std::ptr::from_ref(&MAX_UNSENT_BYTES).cast(), size_of::<u32>() as _);
        // SAFETY: the call reads only `size` bytes at `value`.
        unsafe {
            libc::setsockopt(self.0, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, value, size)
        };
    }

    /// Reads `struct tcp_info`, which Linux only ever extends. What an old kernel lacks stays zero.
    fn counts(self) -> PacketCounts {
        let mut info = [0_u64; 29];
        let mut size = size_of_val(&info) as libc::socklen_t;
        let value = info.as_mut_ptr().cast();
        // SAFETY: the call writes at most `size` bytes at `value`.
        unsafe {
            libc::getsockopt(self.0, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size)
        };
        let word = |offset: usize| {
            let bytes = info[offset / 8].to_ne_bytes();
            u32::from_ne_bytes(bytes.as_chunks().0[offset % 8 / 4])
        };
        PacketCounts {
            resent: word(100),             // tcpi_total_retrans
            bytes_sent: info[120 / 8],     // tcpi_bytes_acked
            bytes_received: info[128 / 8], // tcpi_bytes_received
            sent: word(156),               // tcpi_data_segs_out
            out_of_order: word(224),       // tcpi_rcv_ooopack
        }
    }
}

#[cfg(not(target_os = "linux"))]
impl Socket {
    fn limit_unsent(self) {}

    fn counts(self) -> PacketCounts {
        PacketCounts::default()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn the_counts_are_read_from_their_own_fields() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        near.write_all(&[0; 100]).await.unwrap();
        far.read_exact(&mut [0; 100]).await.unwrap();
        far.write_all(&[0; 30]).await.unwrap();
        near.read_exact(&mut [0; 30]).await.unwrap();
        let counts = Socket::of(&near).unwrap().counts();
        // The handshake counts as one byte.
        assert_eq!((counts.bytes_sent, counts.bytes_received), (101, 30));
        assert_eq!((counts.sent - counts.resent, counts.out_of_order), (1, 0));
    }
}
