//! A result counts for the check of one policy.

use serde_json::{Value, json};

use super::Person;
use crate::harness::{Cluster, wait_until};
use crate::queue::{Team, policy};

const TEST: &str = "check.test.by = 'ci'";

fn needed_checks(draft: &Value) -> Value {
    draft["needs"].as_array().unwrap().iter().map(|need| need["check"].clone()).collect()
}

/// Each run that CI has been asked for, as "NAME at REVISION".
fn runs(draft: &Value) -> Vec<String> {
    let runs = draft["events"].as_array().unwrap().iter().filter(|event| event["kind"] == "run");
    runs.map(|run| format!("{} at {}", run["run"], run["at"]).replace('"', "")).collect()
}

#[test]
fn a_name_that_two_policies_define_needs_its_folder() {
    let cluster = Cluster::small();
    let [ada, ci] = ["ada", "ci"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("app/POLICY", TEST), ("c:billing/POLICY", TEST), ("POLICY", TEST)]);
    cluster.run("branch create stable").ok();
    for (id, place) in [("fix", json!({})), ("port", json!({"branch": "stable", "base": 0}))] {
        ada.save_with(id, &[("c:billing/a", "new")], place).ok();
        let at = ada.newest(id);
        assert_eq!(
            runs(&ada.draft(id)),
            [":test", "c:billing:test"].map(|it| format!("{it} at {at}"))
        );
        for mut body in [json!({"passed": true}), json!({"running": true})] {
            (body["name"], body["at"]) = ("test".into(), at.clone().into());
            let refusal = ci.act(id, "check", body).refused(400, "invalid").to_string();
            assert!(refusal.contains("`:test`, `app:test`, `c:billing:test`"), "{refusal}");
        }
        ada.check(id, "c:billing:test", &at, true).refused(403, "forbidden");
        let needed = |name| needed_checks(&ci.check(id, name, &at, true).ok())[0].take();
        assert_eq!([needed("app:test"), needed(":test")], [":test", "c:billing:test"]);
        ada.submit(id).refused(409, "policy");
        ci.check(id, "c:billing:test", &at, true).ok();
    }
    ada.submit("fix").ok();
    assert_eq!(ada.own_needs("port"), ["approval of c:billing/a from "]);
}

#[test]
fn a_result_stays_with_its_policy_whatever_others_come_to_define() {
    let cluster = Cluster::small();
    let [ada, ci] = ["ada", "ci"].map(|name| Person::named(&cluster, name));
    let admin = Person::admin(&cluster);
    cluster.land("Start", &[("app/POLICY", TEST)]);
    let at = ada.save("both", &[("app/a", "new"), ("billing/a", "new")]);
    ci.check("both", "test", &at, true).ok();
    ci.check("both", "lint", &at, true).ok();

    cluster.land("Second", &[("billing/POLICY", TEST)]);
    assert_eq!(needed_checks(&ada.draft("both")), json!(["billing:test"]));
    admin.land("only", &[("app/POLICY", "check.lint.by = 'ci'")]).ok();
    assert_eq!(ada.act("both", "submit", json!({"wait": true})).0, 202);
    let draft = ada.draft("both");
    assert_eq!(needed_checks(&draft), json!(["lint", "test"]));
    assert_eq!(runs(&draft), ["test at d1", "lint at d1", "test at d1"]);

    // Both spellings name one check, so the last result decides.
    ci.check("both", "billing:test", &at, true).ok();
    assert_eq!(needed_checks(&ci.check("both", "test", &at, false).ok()), json!(["lint", "test"]));
    cluster.land("Third", &[("web/POLICY", TEST)]);
    ci.check("both", "lint", &at, true).ok();
    assert_eq!(needed_checks(&ada.draft("both")), json!(["billing:test"]));
    ci.check("both", "billing:test", &at, true).ok();
    wait_until("the draft lands", || ada.draft("both")["state"] == "landed");
}

#[test]
fn an_entry_is_tested_for_each_policy_and_goes_on_when_its_check_gets_a_namesake() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy(""))]);
    let (ada, ci) = (&team.ada, Person::named(&cluster, "ci"));
    team.prepare("fix", &[("app/a", "new"), ("lib/a", "new")]);
    team.land_outside(&[("app/b", "new")]);
    team.enqueue(&["fix"]);
    let first = team.candidate("fix");

    team.land_outside(&[("lib/POLICY", TEST)]);
    ci.check("fix", "test", &first, true).refused(400, "invalid");
    let mut asked = Vec::new();
    wait_until("both checks are asked for", || {
        asked = runs(&ada.draft("fix"));
        asked.len() == 4
    });
    assert_eq!(asked[2..], ["app:test at c2", "lib:test at c2"]);
    let draft = ci.check("fix", "app:test", "c2", true).ok();
    assert_eq!(draft["state"], "open");
    ci.check("fix", "lib:test", "c2", false).ok();
    let ejection = team.ejection("fix").to_string();
    assert!(ejection.contains("`lib:test` failed on c2"), "{ejection}");
}
