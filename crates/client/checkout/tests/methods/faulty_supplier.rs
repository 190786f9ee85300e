//! A checkout takes no success on trust from its supplier.

use std::fs;
use std::io::Read;
use std::os::fd::BorrowedFd;
use std::time::SystemTime;

use trunkline_checkout::{Durability, Error, Method, Result, Supplier, Target};
use trunkline_model::Mode;

use crate::fixture::{Machine, origin, read_tree};
use crate::trees::tree;

/// Sends these bytes as the contents, and dies before it mounts anything.
struct Faulty<'a>(&'a [u8]);

impl Supplier for Faulty<'_> {
    fn wait_for_layers(&mut self) -> Result<()> {
        Ok(())
    }

    fn is_in_use(&mut self, _: BorrowedFd) -> Result<bool> {
        Ok(false)
    }

    fn attach(&mut self, _: BorrowedFd, _: BorrowedFd, _: Durability) -> Result<()> {
        Err(Error::Supplier("the node cache has died".into()))
    }

    fn contents(&mut self) -> Result<&mut dyn Read> {
        Ok(&mut self.0)
    }
}

#[tokio::test]
async fn only_a_stream_of_exactly_the_listed_size_makes_a_checkout() {
    let machine = Machine::new(1 << 30);
    let (root, mut files) = (machine.path("job"), tree(&[("a", "one"), ("c", "two")]));
    files.insert(b"b".into(), (Mode::Gitlink, vec![b'1'; 40]));
    let (listing, stream) = (machine.list(&files), format!("one{}twomore", "1".repeat(40)));
    let fill = |length: usize| {
        let mut supplier = Faulty(&stream.as_bytes()[..length]);
        Target::claim(&root)?.fill(&origin(), &listing, Method::Plain, None, &mut supplier)
    };
    for length in (0..=stream.len()).filter(|length| *length != 46) {
        assert!(fill(length).is_err() && !root.exists(), "{length} bytes");
    }
    fill(46).unwrap();
    assert_eq!(read_tree(&root)[&b"c"[..]].1, b"two");
}

#[tokio::test]
async fn a_state_folder_that_is_swapped_for_a_symlink_leads_no_write_elsewhere() {
    let machine = Machine::new(1 << 30);
    let (listing, other) = (machine.list(&tree(&[("a", "one")])), machine.path("other"));
    fs::create_dir(&other).unwrap();
    fs::write(other.join("state"), "precious").unwrap();
    for (name, layers_modified) in [("plain", None), ("overlay", Some(SystemTime::now()))] {
        let root = machine.path(name);
        let target = Target::claim(&root).unwrap();
        fs::rename(root.join(".trunkline"), root.with_extension("moved")).unwrap();
        std::os::unix::fs::symlink(&other, root.join(".trunkline")).unwrap();
        let filled = target.fill(
            &origin(),
            &listing,
            Method::Volatile,
            layers_modified,
            &mut Faulty(b"one"),
        );
        assert_eq!(fs::read_dir(&other).unwrap().count(), 1, "{name}");
        assert_eq!(fs::read(other.join("state")).unwrap(), b"precious", "{name}");
        assert!(filled.is_err());
    }
}
