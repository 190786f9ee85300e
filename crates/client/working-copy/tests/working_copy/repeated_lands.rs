//! A `land` that finds nothing left to land.

use trunkline_model::Seq;
use trunkline_working_copy::Error;

use crate::sandbox::Sandbox;

#[test]
fn only_a_repeat_of_the_last_land_gets_its_number() {
    let sandbox = Sandbox::new(&[(".gitignore", "*.log"), ("list", "old")]);
    sandbox.write("list", "new");
    sandbox.open().land(Some("Edit")).unwrap();
    sandbox.write("new.log", "ignored");
    assert!(matches!(sandbox.open().land(Some("Add a log")), Err(Error::NothingChanged)));
    let repeated = sandbox.open().land(Some("Edit")).unwrap();
    assert_eq!((repeated.seq, repeated.commit_count), (Seq(2), 0));
}
