//! The merge queue, with the test in the parts of the authors, the reviewer and CI.

mod candidates;
mod endings;
mod expiry;
mod merges;
mod rules;

use serde_json::{Value, json};

use crate::harness::{Cluster, wait_until};
use crate::review::Person;

/// A file whose lines `a`, `e` and `i` can be changed without a conflict.
const LINES: &str = "a\nb\nc\nd\ne\nf\ng\nh\ni\n";

/// A policy with a queue, an owner, a check and these further keys.
pub fn policy(keys: &str) -> String {
    format!("owners = ['olga']\nqueue = true\n{keys}\n[check.test]\nby = 'ci'\n")
}

pub struct Team<'a> {
    pub ada: Person<'a>,
    olga: Person<'a>,
    ci: Person<'a>,
    admin: Person<'a>,
}

impl<'a> Team<'a> {
    /// Lands these files first.
    pub fn start(cluster: &'a Cluster, files: &[(&str, &str)]) -> Self {
        let [ada, olga, ci] = ["ada", "olga", "ci"].map(|name| Person::named(cluster, name));
        let team = Team { ada, olga, ci, admin: Person::admin(cluster) };
        team.land_outside(files);
        team
    }

    pub fn land_outside(&self, files: &[(&str, &str)]) -> u64 {
        let id = format!("outside-{}", self.admin.head());
        let landed = self.admin.land_with(&id, files, json!({"override": "A test"})).ok();
        landed["seq"].as_u64().unwrap()
    }

    /// Saves a draft, and gives it an approval and a passed result.
    pub fn prepare(&self, id: &str, files: &[(&str, &str)]) -> String {
        let version = self.ada.save(id, files);
        self.endorse(id, &version);
        version
    }

    pub fn endorse(&self, id: &str, version: &str) {
        self.olga.vote(id, version, "approve");
        self.report_runs(id, version, true);
    }

    /// Reports on each run of a check `test` that CI has been asked for at this revision.
    fn report_runs(&self, id: &str, at: &str, passed: bool) {
        let draft = self.ada.draft(id);
        let runs = draft["events"].as_array().unwrap().iter().filter(|event| event["at"] == at);
        for name in runs.filter_map(|run| run["run"].as_str()).filter(|it| it.ends_with("test")) {
            self.ci.check(id, name, at, passed).ok();
        }
    }

    #[track_caller]
    pub fn enqueue(&self, ids: &[&str]) {
        for id in ids {
            let reply = self.ada.act(id, "submit", json!({"wait": true}));
            assert_eq!(
                (reply.0, &reply.1["needs"][0]["kind"]),
                (202, &json!("queue")),
                "{reply:?}"
            );
        }
    }

    /// Waits until a draft is as wanted, and gives it.
    #[track_caller]
    fn draft_once(&self, id: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let mut draft = Value::Null;
        wait_until(&format!("the draft {id} is as wanted"), || {
            draft = self.ada.draft(id);
            is_wanted(&draft)
        });
        draft
    }

    #[track_caller]
    fn entry_in(&self, id: &str, state: &str) -> Value {
        self.draft_once(id, |draft| draft["queue"]["state"] == state)["queue"].take()
    }

    /// The candidate on which CI has been asked to run.
    #[track_caller]
    pub fn candidate(&self, id: &str) -> String {
        self.candidate_after(id, "")
    }

    #[track_caller]
    fn candidate_after(&self, id: &str, old: &str) -> String {
        let is_new = |entry: &Value| entry["state"] == "testing" && entry["candidate"] != old;
        let draft = self.draft_once(id, |draft| is_new(&draft["queue"]));
        let at = &draft["queue"]["candidate"];
        let mut events = draft["events"].as_array().unwrap().iter();
        assert!(events.any(|event| event["kind"] == "run" && event["at"] == *at));
        at.as_str().unwrap().into()
    }

    /// Reports on a draft's candidate.
    #[track_caller]
    pub fn report(&self, id: &str, passed: bool) {
        self.report_runs(id, &self.candidate(id), passed);
    }

    #[track_caller]
    fn landed(&self, id: &str) -> u64 {
        self.draft_once(id, |draft| draft["state"] == "landed")["seq"].as_u64().unwrap()
    }

    #[track_caller]
    pub fn ejection(&self, id: &str) -> Value {
        self.draft_once(id, |draft| draft["ejected"].is_object())["ejected"].take()
    }

    /// Each entry as "ID after AWAITED".
    fn order(&self, query: &str) -> Vec<String> {
        let page = self.ada.get(&format!("/v1/queue{query}")).ok();
        let line = |entry: &Value| {
            format!("{} after {}", entry["id"], entry["waits_for"]).replace('"', "")
        };
        page["entries"].as_array().unwrap().iter().map(line).collect()
    }
}

fn cat(cluster: &Cluster, at: &str, path: &str) -> String {
    cluster.run(&format!("cat --at {at} {path}")).stdout()
}
