//! A TCP relay between two daemons, whose connections can be cut without either end being notified.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Its threads and sockets last until the test process exits.
pub struct Relay {
    pub address: SocketAddr,
    /// Only connections that were accepted in the present generation are relayed.
    generation: AtomicUsize,
    relayed_bytes: AtomicUsize,
    max_read_bytes: AtomicUsize,
}

impl Relay {
    pub fn start(target: SocketAddr) -> Arc<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let relay = Arc::new(Self {
            address: listener.local_addr().unwrap(),
            generation: 0.into(),
            relayed_bytes: 0.into(),
            max_read_bytes: usize::MAX.into(),
        });
        let acceptor = relay.clone();
        thread::spawn(move || acceptor.accept_connections(&listener, target));
        relay
    }

    /// Discards all further data of the existing connections, as the network does after a change of address.
    pub fn cut_connections(&self) {
        self.generation.fetch_add(1, Ordering::SeqCst);
    }

    /// Stalls each connection at its first larger burst, as a path does that drops packets above its MTU.
    pub fn limit_packet_size(&self, size_bytes: usize) {
        self.max_read_bytes.store(size_bytes, Ordering::SeqCst);
    }

    pub fn count_relayed_bytes(&self) -> usize {
        self.relayed_bytes.load(Ordering::SeqCst)
    }

    fn accept_connections(self: Arc<Self>, listener: &TcpListener, target: SocketAddr) {
        // Closing a socket of a cut connection would notify its peer.
        let mut open_streams = Vec::new();
        for client in listener.incoming().flatten().map(Arc::new) {
            let Ok(server) = TcpStream::connect(target).map(Arc::new) else { continue };
            for (source, destination) in [(client.clone(), server.clone()), (server, client)] {
                let relay = self.clone();
                open_streams.push(source.clone());
                thread::spawn(move || relay.copy_stream(&source, &destination));
            }
        }
    }

    fn copy_stream(&self, mut source: &TcpStream, mut destination: &TcpStream) -> io::Result<()> {
        let (generation, mut buffer) = (self.generation.load(Ordering::SeqCst), [0; 1 << 14]);
        destination.set_nodelay(true)?;
        loop {
            let byte_count = source.read(&mut buffer).unwrap_or(0);
            match (byte_count, generation == self.generation.load(Ordering::SeqCst)) {
                (0, true) => return destination.shutdown(Shutdown::Write),
                (0, false) => return Ok(()),
                _ if byte_count > self.max_read_bytes.load(Ordering::SeqCst) => return Ok(()),
                (_, true) => destination.write_all(&buffer[..byte_count])?,
                (_, false) => continue,
            }
            self.relayed_bytes.fetch_add(byte_count, Ordering::SeqCst);
        }
    }
}
