//! Finds the user at the client's end of a loopback TCP connection.

use std::io;

/// Whether this process's user or root owns the socket that is connected from `client_port` to `server_port`, both on
/// 127.0.0.1. It blocks.
pub fn is_client_owned_by_user(client_port: u16, server_port: u16) -> io::Result<bool> {
    /// The table of sockets is not read atomically, so a row can be missed while other sockets close.
    const MAX_ATTEMPT_COUNT: usize = 3;
    for _ in 0..MAX_ATTEMPT_COUNT {
        if let Some(user_id) = find_socket_owner(client_port, server_port)? {
            return Ok(user_id == 0 || user_id == rustix::process::geteuid().as_raw());
        }
    }
    Ok(false)
}

#[cfg(target_os = "linux")]
fn find_socket_owner(local_port: u16, remote_port: u16) -> io::Result<Option<u32>> {
    use std::io::BufRead;

    let host = u32::from_ne_bytes(std::net::Ipv4Addr::LOCALHOST.octets());
    let mapped_prefix = format!("{:024X}", u32::from_ne_bytes([0, 0, 0xff, 0xff]));
    for (path, prefix) in [("/proc/net/tcp", ""), ("/proc/net/tcp6", &mapped_prefix)] {
        let addresses = [local_port, remote_port].map(|port| format!("{prefix}{host:08X}:{port:04X}"));
        for line in io::BufReader::new(std::fs::File::open(path)?).lines() {
            // A socket that no process holds has inode 0, and may be listed as root's.
            if let [_, local, remote, _, _, _, _, user_id, _, inode, ..] = Vec::from_iter(line?.split_whitespace())[..]
                && addresses == [local, remote]
                && inode != "0"
            {
                return Ok(user_id.parse().ok());
            }
        }
    }
    Ok(None)
}

/// The kernel's table of sockets has no public layout. `lsof` is part of the system.
#[cfg(target_os = "macos")]
fn find_socket_owner(local_port: u16, remote_port: u16) -> io::Result<Option<u32>> {
    let mut command = std::process::Command::new("/usr/sbin/lsof");
    let output = command.args(["-bnPw", "-Fun", &format!("-iTCP:{local_port}")]).output()?;
    let (text, name) =
        (String::from_utf8_lossy(&output.stdout), format!("n127.0.0.1:{local_port}->127.0.0.1:{remote_port}\n"));
    // The line with a process's user ID precedes those of its sockets.
    let preceding_text = text.split_once(&name).map_or("", |(preceding_text, _)| preceding_text);
    Ok(preceding_text.lines().rev().find_map(|line| line.strip_prefix('u')?.parse().ok()))
}
