//! Tells callers apart that have shown no token.

use std::net::{IpAddr, Ipv6Addr};

/// The address that stands for a peer's machine. One IPv6 machine usually has a whole network of 64 bits.
pub fn machine_address(peer: IpAddr) -> IpAddr {
    match peer.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
