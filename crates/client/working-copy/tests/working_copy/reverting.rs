//! What `revert` takes away.

use std::fs;

use trunkline_model::Selection;

use crate::sandbox::Sandbox;

#[test]
fn each_revert_keeps_the_edited_and_the_new_files() {
    let sandbox = Sandbox::new(&[(".gitignore", "*.o"), ("app/main.c", "old"), ("tool", "old")]);
    let clean = sandbox.texts();
    let revert = |text: &str| {
        // The rules are reverted in a step of their own, and a folder has replaced a file.
        let paths = [".gitignore", "app/main.c", "app/notes", "tool/part"];
        fs::remove_file(sandbox.path("tool")).unwrap();
        paths.iter().for_each(|path| sandbox.write(path, text));
        let folder = sandbox.open().revert(&Selection::everything()).unwrap().kept_in.unwrap();
        assert_eq!(sandbox.texts(), clean);
        paths.map(|path| folder.join(path))
    };
    for (text, copies) in ["first", "second"].map(|text| (text, revert(text))) {
        copies.iter().for_each(|copy| assert_eq!(fs::read_to_string(copy).unwrap(), text));
    }
    fs::remove_file(sandbox.path("tool")).unwrap();
    assert_eq!(sandbox.open().revert(&Selection::everything()).unwrap().kept_in, None);
}
