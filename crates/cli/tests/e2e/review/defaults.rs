//! A request that leaves a field out, or misspells a name, must not land what nobody meant.

use serde_json::{Value, json};

use super::{NONE, Person};
use crate::harness::Cluster;

#[test]
fn a_save_or_a_submit_without_a_version_does_not_touch_a_colleagues_work() {
    let cluster = Cluster::small();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::named(&cluster, name));
    let save = |person: &Person, text, replaces: Value| {
        person.save_with("work", &[("a", text)], json!({"replaces": replaces}))
    };
    save(&ada, "first", Value::Null).ok();
    let own = save(&ada, "second", Value::Null).ok()["version"].take();
    save(&bob, "Bob's", Value::Null).refused(409, "stale");
    assert_eq!(save(&bob, "second", Value::Null).ok()["version"], own);
    let bobs = save(&bob, "Bob's", own).ok()["version"].take();

    ada.submit("work").refused(409, "stale");
    ada.act("work", "submit", json!({"wait": true})).refused(409, "stale");
    let admin = Person::admin(&cluster);
    admin.act("work", "submit", json!({"override": "Urgent"})).refused(409, "stale");
    assert_eq!(bob.submit("work").ok()["seq"], 1);
    ada.submit("work").refused(409, "stale");
    assert_eq!(ada.act("work", "submit", json!({"version": bobs})).ok()["seq"], 1);

    // A rebase brings in the colleague's save of a draft beneath.
    ada.save_on(&ada.save("low", &[("b", "Ada's")]), "top", &[("c", "Ada's")]);
    bob.save("low", &[("b", "Bob's")]);
    ada.act("top", "rebase", Value::Null).ok();
    ada.submit("top").refused(409, "stale");
    ada.save("once", &[("d", "Ada's")]);
    bob.submit("once").ok();
}

#[test]
fn a_change_without_a_mode_keeps_an_executable_and_does_not_guess_at_a_symlink() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let file = |path, mode| json!({"path": path, "text": "old", "mode": mode});
    let files = [("a-b", "exec"), ("a/b", "file"), ("link", "symlink"), ("z", "exec")];
    cluster.land_changes("Start", files.map(|(path, mode)| file(path, mode)).into());
    let modes = |seq: &Value| {
        let changes = ada.get(&format!("/v1/changeset/{seq}")).ok()["changes"].take();
        Vec::from_iter(changes.as_array().unwrap().iter().map(|change| change["mode"].clone()))
    };
    let edits = [("z", "new"), ("new", "new"), ("a-b", "new"), ("a/b", "new")];
    let landed = ada.land("edit", &edits).ok();
    assert_eq!(modes(&landed["seq"]), ["file", "exec", "file", "exec"]);
    ada.save("draft", &[("z", "newer")]);
    assert_eq!(modes(&ada.submit("draft").ok()["seq"]), ["exec"]);

    let script = json!({"base": ada.head(), "message": "Add", "changes": [file("run", "exec")]});
    ada.send("PUT", "/v1/draft/script", &script).ok();
    ada.save("script", &[("run", "amended")]);
    assert_eq!(modes(&ada.submit("script").ok()["seq"]), ["exec"], "a draft's own mode is kept");

    cluster.land_changes("A stated mode holds", json!([file("z", "file")]));
    assert_eq!(modes(&ada.head().into()), ["file"]);
    assert_eq!(ada.land("edit", &edits).ok(), landed, "a retry on any base gets its number");
    ada.land("link", &[("link", "text")]).refused(400, "invalid");
    ada.save_with("link", &[("link", "text")], json!({})).refused(400, "invalid");
    ada.land_with("early", &[("z", "1")], json!({"base": 99})).refused(400, "invalid");
}

#[test]
fn a_late_copy_of_a_request_that_the_policy_has_refused_does_not_land() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("app/POLICY", "owners = ['olga']")]);
    let version = ada.save("work", &[("app/a", "1")]);
    let submit = |retry_id| ada.act("work", "submit", json!({"retry_id": retry_id}));
    assert_eq!(submit("first").needs(), ["approval of app/a from olga"]);
    olga.vote("work", &version, "approve");
    assert_eq!(submit("first").needs(), NONE);
    assert_eq!([submit("second").ok(), submit("first").ok()], [(); 2].map(|()| json!({"seq": 2})));

    let land = |body| ada.land_with("direct", &[("app/b", "1")], body);
    assert_eq!(land(json!({"base": 2})).needs(), ["approval of app/b from olga"]);
    cluster.land("Relax", &[("app/POLICY", "approvals = 0")]);
    assert_eq!(land(json!({"base": 2})).needs(), NONE);
    assert_eq!(land(json!({"base": 2, "retry_id": "again"})).ok()["seq"], 4);
    assert_eq!(land(json!({"base": 2})).ok()["seq"], 4);
}

#[test]
fn an_agents_agent_belongs_to_the_person_and_an_unknown_person_is_refused() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "owners = ['ada', 'olga']")]);
    let [ada, _, second] =
        ["ada", "first --for ada", "second --for first"].map(|name| Person::named(&cluster, name));
    let version = second.save("work", &[("a", "1")]);
    assert_eq!(ada.vote("work", &version, "approve"), ["approval of a from olga"]);

    let create =
        |flags: &str| cluster.run(&format!("token create --json --role land --name {flags}"));
    assert!(
        create("third --for Ada").error_json(1)["message"]
            .as_str()
            .unwrap()
            .contains("no token or policy has the name")
    );
    assert!(
        create("ada --for olga").error_json(1)["message"].as_str().unwrap().contains("is a person")
    );
    create("fourth --for olga").ok();
}

#[test]
fn a_policy_with_a_near_miss_in_its_name_or_in_an_owners_is_refused() {
    let cluster = Cluster::small();
    let pat = Person::named(&cluster, "pat");
    for name in ["Policy", "a/POLICY.txt", "a/policy.toml", "POLICY "] {
        let files = [(name, "\u{feff}owners = ['pat']\r\n")];
        pat.land("misnamed", &files).refused(400, "invalid");
        pat.save_with("misnamed", &files, json!({})).refused(400, "invalid");
    }
    pat.land("prose", &[("a/policy", ""), ("a/policy.txt", "Be kind.")]).ok();
    for text in ["owners = ['Pat']", "check.test.by = 'pat '", "groups.leads = ['PAT']"] {
        let refusal = pat.land("misspelt", &[("POLICY", text)]).refused(400, "invalid");
        assert!(refusal["message"].as_str().unwrap().contains("the token's name is \"pat\""));
    }
    Person::admin(&cluster).land("early", &[("POLICY", "\u{feff}owners = ['Sam']\r\n")]).ok();
    assert!(
        cluster.run("token create --json --role land --name sam").error_json(1)["message"]
            .as_str()
            .unwrap()
            .contains("\"Sam\"")
    );
}

#[test]
fn only_an_administrator_adds_the_first_policy() {
    let cluster = Cluster::small();
    let [eve, lead] = ["eve", "lead --role admin --path app"].map(|it| Person::named(&cluster, it));
    let (admin, mine) = (Person::admin(&cluster), [("app/POLICY", "owners = ['eve']")]);
    cluster.land("Start", &[("app/a", "old")]);
    let lacking = ["approval of app/POLICY from "];
    for person in [&eve, &lead] {
        assert_eq!(person.land("direct", &mine).needs(), lacking);
    }
    // On a branch the file has no effect, and picking it for the trunk is a land like any other.
    cluster.run("branch create stable").ok();
    eve.land_with("side", &mine, json!({"branch": "stable", "base": 0})).ok();
    let pick =
        "trunkline checkout work --method plain; cd work; trunkline pick stable@1; trunkline land";
    let picked = cluster.shell(&format!("export TRUNKLINE_TOKEN={}; {pick}", eve.token));
    assert!(picked.to_string().contains("the trunk has no policy yet"), "{picked}");

    let version = eve.save("first", &mine);
    assert_eq!(eve.own_needs("first"), lacking);
    for person in [&eve, &admin] {
        assert_eq!(person.submit("first").needs(), lacking);
    }
    admin.vote("first", &version, "approve");
    assert_eq!(admin.submit("first").ok()["seq"], 2);
    eve.land("second", &[("lib/POLICY", "owners = ['eve']")]).ok();
}
