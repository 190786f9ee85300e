//! TCP relays that cause a fault at an exact point of a conversation.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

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

/// Relays to the node at `url`, but breaks the connection in place of the first answer with `word`.
pub fn relay_losing_one_answer(url: &str, word: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own_url = format!("http://{}", listener.local_addr().unwrap());
    let address = url.strip_prefix("http://").unwrap().to_owned();
    let has_lost = Arc::new(AtomicBool::new(false));
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(&address) else { continue };
            let has_lost = has_lost.clone();
            copy_while(&client, &node, |_| true);
            copy_while(&node, &client, move |bytes| {
                !String::from_utf8_lossy(bytes).contains(word)
                    || has_lost.swap(true, Ordering::SeqCst)
            });
        }
    });
    own_url
}

fn copy_while(from: &TcpStream, to: &TcpStream, goes_on: impl Fn(&[u8]) -> bool + Send + 'static) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    std::thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut buffer)
            && goes_on(&buffer[..count])
            && to.write_all(&buffer[..count]).is_ok()
        {}
        to.shutdown(Shutdown::Both)
    });
}
