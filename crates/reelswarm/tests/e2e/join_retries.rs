//! Joins through an inviting device that closes connections, as it does at its limit of pending ones.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use crate::harness::Workspace;

/// Relays until `server` sends something after the handshake, and then closes the connection of `client`.
fn relay_without_reply(mut client: &TcpStream, mut server: &TcpStream) {
    let (client_flight_count, mut buffer) = (AtomicUsize::new(0), [0; 1 << 14]);
    thread::scope(|scope| {
        let flight_count = &client_flight_count;
        scope.spawn(move || {
            while let Ok(byte_count @ 1..) = client.read(&mut buffer) {
                flight_count.fetch_add(1, Ordering::SeqCst);
                server.write_all(&buffer[..byte_count]).unwrap();
            }
        });
        while let (Ok(byte_count @ 1..), ..2) = (server.read(&mut buffer), flight_count.load(Ordering::SeqCst)) {
            client.write_all(&buffer[..byte_count]).unwrap();
        }
        client.shutdown(Shutdown::Both).unwrap();
    });
}

/// Of every three connections, it closes the first at once, loses the reply of the second, and relays the third.
fn run_lossy_relay(listener: &TcpListener, target: SocketAddr) {
    for (index, client) in listener.incoming().flatten().enumerate().filter(|(index, _)| index % 3 != 0) {
        let Ok(server) = TcpStream::connect(target) else { return };
        if index % 3 == 1 {
            relay_without_reply(&client, &server);
            continue;
        }
        let reverse = (server.try_clone().unwrap(), client.try_clone().unwrap());
        for (mut source, mut destination) in [(client, server), reverse] {
            thread::spawn(move || io::copy(&mut source, &mut destination).and(destination.shutdown(Shutdown::Write)));
        }
    }
}

#[test]
fn join_repeats_after_a_closed_connection_and_a_lost_reply_and_admits_one_device() {
    let workspace = Workspace::new();
    let [mut admin, ben, other] = ["admin", "ben", "other"].map(|name| workspace.create_node(name));
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), admin.get_listen_address());
    let address = listener.local_addr().unwrap().to_string();
    admin.run_enrollment(&["init", "--group", "test", "--name", "admin", "--advertise", &address]).expect_json();
    admin.start_daemon();
    thread::spawn(move || run_lossy_relay(&listener, target));
    admin.run_json(&["site", "add", "paris", "--network", "127.0.0.0/8"]);

    let token = admin.create_token(&["ben"]);
    // Without `--site`, the request for the site meets the same faults first.
    ben.run_json(&["join", &token, "--listen", &ben.get_listen_address().to_string()]);
    other.join_group(&token).expect_failure(5, "already used");
    assert_eq!(admin.run_json(&["status"])["device_count"], 2);
}
