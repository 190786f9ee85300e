//! A TCP relay that stalls one of a node's connections, while its others go on.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

/// Relays to the node at `url`, and returns the relay's URL. Once the node sends `word` on a
/// connection, the relay drops that word and all that follows it there. It ends with the test.
pub fn relay_until_word(url: &str, word: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own_url = format!("http://{}", listener.local_addr().unwrap());
    let address = url.strip_prefix("http://").unwrap().to_owned();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(&address) else { continue };
            let (mut from, mut to) = (client.try_clone().unwrap(), node.try_clone().unwrap());
            std::thread::spawn(move || {
                let _ = io::copy(&mut from, &mut to);
                to.shutdown(Shutdown::Both)
            });
            std::thread::spawn(move || {
                let _ = copy_until(&node, &client, word.as_bytes());
                client.shutdown(Shutdown::Both)
            });
        }
    });
    own_url
}

fn copy_until(mut from: &TcpStream, mut to: &TcpStream, word: &[u8]) -> io::Result<()> {
    // The word may be split between two reads.
    let (mut buffer, mut recent) = ([0; 1 << 16], Vec::new());
    while let count @ 1.. = from.read(&mut buffer)? {
        recent.extend_from_slice(&buffer[..count]);
        if recent.windows(word.len()).any(|it| it == word) {
            return io::copy(&mut from, &mut io::sink()).map(drop);
        }
        recent.drain(..recent.len().saturating_sub(word.len()));
        to.write_all(&buffer[..count])?;
    }
    Ok(())
}
