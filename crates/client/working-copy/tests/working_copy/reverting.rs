//! `revert` loses nothing, because `undo` takes it back.

use trunkline_model::Selection;

use crate::sandbox::Sandbox;

#[test]
fn undo_brings_back_the_edited_and_the_new_files_of_each_revert() {
    let sandbox = Sandbox::new(&[("a", "old\n")]);
    let (clean, mut versions) = (sandbox.texts(), Vec::new());
    for text in ["first\n", "second\n"] {
        sandbox.write("a", text);
        sandbox.write("new/b", text);
        versions.push(sandbox.texts());
        assert_eq!(sandbox.open().revert(&Selection::everything()).unwrap().len(), 2);
        assert_eq!(sandbox.texts(), clean);
    }
    sandbox.open().undo().unwrap();
    assert_eq!(sandbox.texts(), versions[1]);
    let first_revert = sandbox.open().operations()[1].number;
    sandbox.open().restore(first_revert).unwrap();
    assert_eq!(sandbox.texts(), versions[0]);
}
