//! Lists and settings as editors save them.

use super::Kind;

#[test]
fn a_list_of_paths_means_the_same_however_it_is_saved() {
    let cluster = Kind::Plain.in_new_cluster("mkdir app lib; touch app/a lib/b other");
    let lists = ["app/\r\nlib\r\n", "\u{feff}app/\nlib", " app/ \n\t\nlib\t\n", "app\rlib\r"];
    for (number, list) in lists.into_iter().enumerate() {
        cluster.write("list", list);
        let result = cluster.run(&format!("checkout copy{number} --paths-from list --json")).json();
        assert_eq!(result["files"], 2, "{list:?}");
    }
    cluster.write("list", b"\xff\xfea\0p\0p\0");
    let refused = cluster.run("checkout wide --paths-from list");
    assert!(refused.code() == 2 && refused.to_string().contains("UTF-16"), "{refused}");
    assert_eq!(cluster.run("checkout partly app lost --json").json()["absent"][0], "lost");
}

#[test]
fn a_tilde_in_the_settings_is_the_home_folder() {
    let sandbox = crate::harness::Sandbox::new();
    sandbox.write("settings.toml", "\u{feff}cache_dir = \"~/cache\"\r\n");
    let show =
        "env -u TRUNKLINE_CACHE_DIR HOME=/home/ada TRUNKLINE_CONFIG=settings.toml trunkline config";
    let shown = sandbox.shell(show).ok();
    assert!(shown.contains("/home/ada/cache"), "{shown}");
}
