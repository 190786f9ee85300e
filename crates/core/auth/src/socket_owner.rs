//! Asks the kernel which user owns a TCP socket on this machine, as `sock_diag(7)` describes.

use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use socket2::{Domain, Protocol, Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The size of `nlmsghdr`, which starts the request and the reply.
const HEADER_BYTES: usize = 16;
/// The size of `inet_diag_req_v2`.
const REQUEST_BYTES: usize = 56;
/// Offsets in `inet_diag_msg`.
const REMOTE_PORT_AT: usize = 6;
const USER_AT: usize = 64;
const INODE_AT: usize = 68;

/// The user whose socket listens on `address`.
pub fn of_listener(address: SocketAddr) -> io::Result<Option<u32>> {
    let nowhere: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    of_connection(address, SocketAddr::new(nowhere, 0))
}

/// The user whose socket is bound to `local` and connected to `remote`. `None` if no process holds one.
pub fn of_connection(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<u32>> {
    let reply = ask_kernel(&request(local, remote))?;
    let (header, body) = reply.split_at(HEADER_BYTES);
    let word = |at: usize| [body[at], body[at + 1], body[at + 2], body[at + 3]];
    if header[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return match -i32::from_ne_bytes(word(0)) {
            libc::ENOENT => Ok(None),
            code => Err(io::Error::from_raw_os_error(code)),
        };
    }
    // The kernel answers with a listener if the connection is gone. It reports a socket that has
    // been closed as root's, but with no inode.
    let is_held =
        word(REMOTE_PORT_AT)[..2] == remote.port().to_be_bytes() && word(INODE_AT) != [0; 4];
    Ok(is_held.then(|| u32::from_ne_bytes(word(USER_AT))))
}

fn request(local: SocketAddr, remote: SocketAddr) -> Vec<u8> {
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = if local.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (no_sequence_or_sender, any_state, any_interface, no_cookie) =
        ([0; 8], [!0; 4], [0; 4], [!0; 8]);
    [
        &((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &no_sequence_or_sender,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &padded(local),
        &padded(remote),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

/// The kernel answers before `send` returns, so this never waits.
fn ask_kernel(request: &[u8]) -> io::Result<[u8; 256]> {
    let protocol = Protocol::from(libc::NETLINK_SOCK_DIAG);
    let mut socket =
        Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM.nonblocking(), Some(protocol))?;
    socket.send(request)?;
    let mut reply = [0; 256];
    socket.read(&mut reply).map(|_length| reply)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_socket_has_an_owner_only_while_a_process_holds_it() {
        let me = Some(rustix::process::geteuid().as_raw());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let stream = TcpStream::connect(server).unwrap();
        let client = stream.local_addr().unwrap();
        assert_eq!(
            (of_listener(server).unwrap(), of_connection(client, server).unwrap()),
            (me, me)
        );
        assert_eq!(of_connection(server, "127.0.0.1:1".parse().unwrap()).unwrap(), None);
        drop(stream);
        assert_eq!(of_connection(client, server).unwrap(), None);
    }
}
