//! `revert` loses nothing, because `undo` takes it back.

use trunkline_model::Selection;

use crate::sandbox::Sandbox;

#[test]
fn undo_brings_back_the_edited_and_the_new_files_of_each_revert() {
    let sandbox = Sandbox::new(&[(".gitignore", "*.o"), ("app/main.c", "old"), ("tool", "old")]);
    let (clean, mut versions) = (sandbox.texts(), Vec::new());
    for text in ["first\n", "second\n"] {
        // The rules are reverted too, and a folder has replaced a file.
        std::fs::remove_file(sandbox.path("tool")).unwrap();
        for path in [".gitignore", "app/main.c", "app/notes", "tool/part"] {
            sandbox.write(path, text);
        }
        versions.push(sandbox.texts());
        assert_eq!(sandbox.open().revert(&Selection::everything()).unwrap().len(), 5);
        assert_eq!(sandbox.texts(), clean);
    }
    sandbox.open().undo().unwrap();
    assert_eq!(sandbox.texts(), versions[1]);
    let first_revert = sandbox.open().operations()[1].number;
    sandbox.open().restore(first_revert).unwrap();
    assert_eq!(sandbox.texts(), versions[0]);
}
