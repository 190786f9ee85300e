//! A path that guards, limits or filters never silently matches nothing.

use serde_json::json;

use super::Person;
use crate::harness::Cluster;

#[test]
fn a_pattern_a_list_or_an_empty_path_is_refused_unless_a_file_has_that_name() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("app/main.c", "old"), ("pages/[id]/a", "old")]);
    cluster.shell("trunkline checkout work --method plain; echo new > work/app/main.c").ok();
    let admin = Person::admin(&cluster);
    let add_hook = format!("hook add http://127.0.0.1:{} --on saved --path", cluster.port(38));
    let commands = [
        "token create --name team --role admin --path",
        &add_hook,
        "watch --path",
        "land -m Edit --unchanged",
    ];
    let run = |command, path| cluster.shell(&format!("cd work; trunkline {command} '{path}'"));
    for path in ["app/**", "app/main.{c,h}", "app/main.[ch]", "app/main.?", "app,pages", ""] {
        for command in commands {
            let refused = run(command, path);
            assert!(matches!(refused.code(), 1 | 2), "{refused}");
            assert!(path.is_empty() || refused.to_string().contains("looks like a"), "{refused}");
        }
        admin.land("a", &[("POLICY", &format!("inputs = ['{path}']"))]).refused(400, "invalid");
    }
    admin.land_with("b", &[("b", "b")], json!({"unchanged": ["app/*"]})).refused(400, "invalid");
    let from_subfolder = cluster.shell("cd work/app; trunkline land -m Edit --unchanged pages");
    assert!(from_subfolder.to_string().contains(r#"write ":/pages""#), "{from_subfolder}");

    run(commands[0], "pages/[id]").ok();
    run(commands[3], "pages/[id]").ok();
    let policy = "inputs = ['pages/[id]', 'new/{x}']";
    admin.land("c", &[("POLICY", policy), ("new/{x}/a", "a")]).ok();
}

#[test]
fn a_guard_with_a_path_that_names_nothing_also_covers_the_default() {
    let cluster = Cluster::small();
    let [ada, ci] = ["ada", "ci"].map(|name| Person::named(&cluster, name));
    let policy = "queue = true\ndirect = ['admin']\ninputs = ['gen']\n[check.test]\nby = 'ci'";
    cluster.land("Start", &[("app/POLICY", policy), ("gen/a", "old"), ("lib/a", "old")]);
    let at = ada.save("fix", &[("app/new/a", "new")]);
    let report = |guard: &[&str]| {
        ci.act("fix", "check", json!({"name": "test", "at": at, "passed": true, "guard": guard}))
    };
    report(&["app,lib"]).refused(400, "invalid");
    let recorded = |guard| report(guard).ok()["checks"][0]["guard"].take();
    assert_eq!(recorded(&["app/new", "lib/**"]), json!(["app/new", "lib"]));
    assert_eq!(recorded(&["App", "lib"]), json!(["App", "app", "gen", "lib"]));
    cluster.land("Break", &[("app/api.h", "new")]);
    ada.submit("fix").refused(409, "policy");
}
