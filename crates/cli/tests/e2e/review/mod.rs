//! Drafts, their review and `POLICY` files, as people with nothing but curl see them.

mod authority;
mod check_names;
mod defaults;
mod drafts;
pub mod evidence;
mod hostile;
pub mod lost_data;
mod named_paths;
mod names;
mod outcomes;
mod policies;
mod readiness;
mod refused_content;
mod renamed_folders;
mod waiting;

use std::io::Write;

use serde_json::{Value, json};

use crate::harness::{Cluster, wait_until};

/// The holder of one token.
pub struct Person<'a> {
    pub cluster: &'a Cluster,
    pub token: String,
}

/// The status and the JSON of an answer that is not retryable.
#[derive(Debug)]
pub struct Reply(pub u16, pub Value);

impl Reply {
    #[track_caller]
    pub fn ok(self) -> Value {
        assert_eq!(self.0, 200, "{}", self.1);
        self.1
    }

    #[track_caller]
    pub fn refused(self, status: u16, code: &str) -> Value {
        assert_eq!((self.0, self.1["error"].as_str()), (status, Some(code)), "{}", self.1);
        self.1
    }

    /// The needs of a refusal by the policy, in the form of [`needs`].
    #[track_caller]
    pub fn needs(self) -> Vec<String> {
        needs(&self.refused(409, "policy"))
    }
}

/// Each need as "KIND of PATHS from WHO".
pub fn needs(answer: &Value) -> Vec<String> {
    let list = |names: &Value| {
        Vec::from_iter(names.as_array().unwrap().iter().map(|it| it.as_str().unwrap())).join(",")
    };
    let describe = |it: &Value| {
        format!(
            "{} of {} from {}",
            it["kind"].as_str().unwrap(),
            list(&it["paths"]),
            list(&it["who"])
        )
    };
    answer["needs"].as_array().unwrap().iter().map(describe).collect()
}

/// A text of `-` deletes the file.
pub fn changes(files: &[(&str, &str)]) -> Value {
    let change = |(path, text): &(&str, &str)| match *text {
        "-" => json!({"path": path, "delete": true}),
        _ => json!({"path": path, "text": text}),
    };
    files.iter().map(change).collect()
}

impl<'a> Person<'a> {
    pub fn admin(cluster: &'a Cluster) -> Self {
        Person { cluster, token: cluster.manifest().token }
    }

    /// `name` may be followed by more flags of `token create`.
    pub fn named(cluster: &'a Cluster, name: &str) -> Self {
        let role = if name.contains("--role") { "" } else { "--role land" };
        let created = cluster.run(&format!("token create --json {role} --name {name}")).json();
        Person { cluster, token: created["token"].as_str().unwrap().into() }
    }

    /// Tries each node, caches first, until one decides.
    pub fn send(&self, method: &str, path: &str, body: &Value) -> Reply {
        let mut file = tempfile::NamedTempFile::new_in(self.cluster.path("")).unwrap();
        file.write_all(body.to_string().as_bytes()).unwrap();
        let file_name = format!("@{}", file.path().display());
        let arguments = ["--oauth2-bearer", &self.token, "--request", method, "--json", &file_name];
        let arguments = &arguments[..if body.is_null() { 4 } else { 6 }];
        let (mut nodes, mut reply) =
            (self.cluster.manifest().nodes.into_iter().rev().cycle(), None);
        wait_until("a node decides", || {
            let answer = self.cluster.curl(&nodes.next().unwrap().name, path, arguments);
            reply = (![0, 429, 503].contains(&answer.status))
                .then(|| Reply(answer.status, answer.json()));
            reply.is_some()
        });
        reply.unwrap()
    }

    pub fn get(&self, path: &str) -> Reply {
        self.send("GET", path, &Value::Null)
    }

    pub fn head(&self) -> u64 {
        self.get("/v1/head?fresh=true").ok()["seq"].as_u64().unwrap()
    }

    /// Lands on the head, with these further fields in the body.
    pub fn land_with(&self, id: &str, files: &[(&str, &str)], mut body: Value) -> Reply {
        (body["change_id"], body["changes"]) = (id.into(), changes(files));
        body.as_object_mut().unwrap().entry("base").or_insert_with(|| self.head().into());
        self.send("POST", "/v1/land", &body)
    }

    pub fn land(&self, id: &str, files: &[(&str, &str)]) -> Reply {
        self.land_with(id, files, json!({}))
    }

    /// Saves on the head, with these further fields in the body. Without `replaces`, it saves over
    /// anybody's version.
    pub fn save_with(&self, id: &str, files: &[(&str, &str)], mut body: Value) -> Reply {
        (body["message"], body["changes"]) = (format!("Change {id}").into(), changes(files));
        body.as_object_mut().unwrap().entry("base").or_insert_with(|| self.head().into());
        let reply = self.send("PUT", &format!("/v1/draft/{id}"), &body);
        if reply.1["error"] != "stale" || body.get("replaces").is_some() {
            return reply;
        }
        body["replaces"] = self.newest(id).into();
        self.send("PUT", &format!("/v1/draft/{id}"), &body)
    }

    pub fn newest(&self, id: &str) -> String {
        let draft = self.draft(id);
        draft["versions"].as_array().unwrap().last().unwrap()["version"].as_str().unwrap().into()
    }

    /// Gives the version.
    #[track_caller]
    pub fn save(&self, id: &str, files: &[(&str, &str)]) -> String {
        self.save_with(id, files, json!({})).ok()["version"].as_str().unwrap().into()
    }

    /// Saves on the head and on top of the version `parent`, and gives the new version.
    #[track_caller]
    pub fn save_on(&self, parent: &str, id: &str, files: &[(&str, &str)]) -> String {
        let saved = self.save_with(id, files, json!({"parent": parent})).ok();
        saved["version"].as_str().unwrap().into()
    }

    /// The needs of one draft, without those of the drafts beneath it.
    #[track_caller]
    pub fn own_needs(&self, id: &str) -> Vec<String> {
        let mut draft = self.draft(id);
        draft["needs"].as_array_mut().unwrap().retain(|need| need["id"] == id);
        needs(&draft)
    }

    pub fn act(&self, id: &str, action: &str, body: Value) -> Reply {
        self.send("POST", &format!("/v1/draft/{id}/{action}"), &body)
    }

    /// Gives the draft's needs after the vote.
    #[track_caller]
    pub fn vote(&self, id: &str, version: &str, vote: &str) -> Vec<String> {
        needs(&self.act(id, "review", json!({"version": version, "vote": vote})).ok())
    }

    pub fn check(&self, id: &str, name: &str, at: &str, passed: bool) -> Reply {
        self.act(id, "check", json!({"name": name, "at": at, "passed": passed}))
    }

    pub fn submit(&self, id: &str) -> Reply {
        self.act(id, "submit", Value::Null)
    }

    #[track_caller]
    pub fn draft(&self, id: &str) -> Value {
        self.get(&format!("/v1/draft/{id}")).ok()
    }

    /// The ids in a list of drafts.
    pub fn list(&self, query: &str) -> Vec<String> {
        let page = self.get(&format!("/v1/drafts?{query}")).ok();
        page["drafts"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["id"].as_str().unwrap().into())
            .collect()
    }
}

pub const NONE: [&str; 0] = [];
