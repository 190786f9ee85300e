//! The blob store and the parts of a cache, through their public interface.

mod blob;
mod bucket;
mod deleting;
mod disk;
mod ownership;
mod single_flight;

use trunkline_model::{Mode, Object, pack_content};

/// A blob of about 2 KB that differs for each number.
fn object(number: usize) -> Object {
    let text: String = (0..200).map(|line| format!("{number} {}\n", line * number)).collect();
    pack_content(text.as_bytes(), Mode::File).1.remove(0)
}
