//! Hooks, with receivers on loopback.

use std::collections::{HashMap, HashSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex};
use std::{fs, io, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, Running, needs, repository, wait_until};
use crate::review::Person;

/// A status with which the receiver reads a request, and never answers it.
const SILENCE: u16 = 0;

struct Request {
    target: String,
    id: String,
    body: Value,
    status: u16,
}

struct Receiver {
    url: String,
    status: AtomicU16,
    requests: Mutex<Vec<Request>>,
}

impl Receiver {
    fn start(status: u16) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/hook?key=private", listener.local_addr().unwrap());
        let receiver =
            Arc::new(Receiver { url, status: status.into(), requests: Mutex::default() });
        let shared = receiver.clone();
        thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                let receiver = shared.clone();
                thread::spawn(move || receiver.serve(connection));
            }
        });
        receiver
    }

    fn serve(&self, connection: TcpStream) -> io::Result<()> {
        let mut input = BufReader::new(&connection);
        loop {
            let mut lines = input.by_ref().lines().map_while(Result::ok);
            let Some(target) = lines.next() else { return Ok(()) };
            let header = |line: String| {
                line.split_once(": ").map(|(name, value)| (name.to_owned(), value.to_owned()))
            };
            let headers: HashMap<_, _> = lines.map_while(header).collect();
            let body = serde_json::from_reader(
                input.by_ref().take(headers["content-length"].parse().unwrap()),
            )?;
            let (id, status) = (headers["webhook-id"].clone(), self.status.load(Ordering::SeqCst));
            self.requests.lock().unwrap().push(Request { target, id, body, status });
            if status != SILENCE {
                let answer =
                    format!("HTTP/1.1 {status} X\r\nlocation: /moved\r\ncontent-length: 0\r\n\r\n");
                (&connection).write_all(answer.as_bytes())?;
            }
        }
    }

    fn answer_with(&self, status: u16) {
        self.status.store(status, Ordering::SeqCst);
    }

    /// Gives the hook's id.
    fn add_to(&self, cluster: &Cluster, flags: &str) -> String {
        let added = cluster.run(&format!("hook add --json {} {flags}", self.url)).json();
        added["id"].as_str().unwrap().into()
    }

    /// Waits until this many events have been accepted, and gives them in the order of their first arrival.
    #[track_caller]
    fn events(&self, count: usize) -> Vec<Value> {
        let mut events = Vec::new();
        wait_until("the events have arrived", || {
            let (requests, mut seen) = (self.requests.lock().unwrap(), HashSet::new());
            let new =
                requests.iter().filter(|request| request.status == 200 && seen.insert(&request.id));
            events = new.map(|request| request.body.clone()).collect();
            events.len() >= count
        });
        events
    }

    /// Each expected event is its kind and its revision.
    #[track_caller]
    fn expect(&self, expected: &[impl AsRef<str>]) {
        let text = |event: &Value| {
            format!("{} {}", event["type"], event["data"]["revision"]).replace('"', "")
        };
        let found = Vec::from_iter(self.events(expected.len()).iter().map(text));
        assert_eq!(found, Vec::from_iter(expected.iter().map(AsRef::as_ref)));
    }
}

fn listed(cluster: &Cluster, place: usize) -> Value {
    cluster.run("hook list --json").json()["hooks"][place].clone()
}

#[test]
fn every_event_arrives_in_order_across_errors_and_the_death_of_leaders() {
    let cluster = Cluster::start();
    let [healthy, failing, silent, moved] = [200, 500, SILENCE, 307].map(Receiver::start);
    for receiver in [&healthy, &failing, &silent, &moved] {
        receiver.add_to(&cluster, "--on landed,saved,voted,tagged");
    }
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    let mut expected = Vec::new();
    for round in 0..6 {
        let id = format!("fix-{round}");
        let version = ada.save(&id, &[(&id, "1")]);
        let direct = cluster.land("Direct", &[("other", &id)]);
        cluster.run(&format!("tag create v{round} --at 1")).ok();
        olga.vote(&id, &version, "approve");
        let submitted = ada.submit(&id).ok()["seq"].take();
        expected.extend([
            format!("saved {version}"),
            format!("landed {direct}"),
            "tagged 1".into(),
            format!("voted {version}"),
            format!("landed {submitted}"),
        ]);
        if round % 3 == 1 {
            cluster.stop(&cluster.leader(), Signal::KILL);
            cluster.leader();
            cluster.restart();
        }
    }
    healthy.expect(&expected);
    wait_until("the list shows the failure", || {
        listed(&cluster, 1)["error"].to_string().contains("500")
    });
    assert!(listed(&cluster, 1)["behind"].as_u64().unwrap() >= 30);
    assert!(moved.requests.lock().unwrap().iter().all(|request| !request.target.contains("moved")));

    for receiver in [&failing, &silent, &moved] {
        receiver.answer_with(200);
    }
    wait_until("the healthy hook's place is recorded", || listed(&cluster, 0)["behind"] == 0);
    let request_count = healthy.requests.lock().unwrap().len();
    cluster.stop(&cluster.leader(), Signal::KILL);
    expected.push(format!("landed {}", cluster.land("Last", &[("last", "1")])));
    for receiver in [&healthy, &failing, &silent, &moved] {
        receiver.expect(&expected);
    }
    assert_eq!(healthy.requests.lock().unwrap()[request_count].body["data"]["message"], "Last");
    assert_eq!(cluster.shell("grep -r --include '*.log' key=private cluster").code(), 1);
}

#[test]
fn a_hook_gets_only_its_kinds_and_paths_and_only_while_it_runs() {
    let cluster = Cluster::small();
    cluster.land("Before", &[("app/a", "1")]);
    let [receiver, witness] = [200, 200].map(Receiver::start);
    let id = receiver.add_to(&cluster, "--on landed,saved --path app/");
    witness.add_to(&cluster, "--on landed --path witness");
    let ada = Person::named(&cluster, "ada");
    cluster.land("Beside", &[("apple", "1")]);
    cluster.land("Both", &[("app/a", "2"), ("apple", "2")]);
    ada.save("beside", &[("lib/a", "1")]);
    ada.save("inside", &[("app/b", "1")]);
    ada.act("inside", "abandon", json!({})).ok();
    cluster.run("branch create release/1 --at 1").ok();
    cluster.shell("trunkline checkout work --at release/1; cd work; echo 3 > app/a; trunkline land -m Fix").ok();
    receiver.expect(&["landed 3", "saved d2", "landed release/1@1"]);
    let fields = |event: &Value| {
        json!(["seq", "branch", "ref", "revision_ref", "paths"].map(|name| &event["data"][name]))
    };
    assert_eq!(
        Value::from_iter(receiver.events(3).iter().map(fields)),
        json!([
            [3, null, "refs/heads/main", "refs/lands/3", ["app/a"]],
            [null, null, "refs/drafts/d2", "refs/drafts/d2", ["app/b"]],
            [1, "release/1", "refs/heads/release/1", "refs/lands/release/1@1", ["app/a"]],
        ])
    );

    cluster.run(&format!("hook pause {id}")).ok();
    cluster.land("Paused", &[("app/a", "4"), ("witness", "4")]);
    witness.expect(&["landed 4"]);
    assert_eq!(receiver.events(3).len(), 3);
    cluster.run(&format!("hook resume {id}")).ok();
    assert_eq!(receiver.events(4)[3]["data"]["seq"], 4);
    cluster.run(&format!("hook remove {id}")).ok();
    cluster.land("Removed", &[("app/a", "5"), ("witness", "5")]);
    witness.expect(&["landed 4", "landed 5"]);
    assert_eq!(receiver.requests.lock().unwrap().len(), 4);
    assert_eq!(
        cluster.run(&format!("hook remove {id} --json")).error_json(1)["error"],
        "not_found"
    );

    for flags in ["--role land", "--role admin --path app"] {
        let token = cluster.run(&format!("token create --name limited {flags}")).ok();
        for action in ["list".to_owned(), format!("add {} --on landed", receiver.url)] {
            let refusal = cluster.run(&format!("hook {action} --json --token {}", token.trim()));
            assert_eq!(refusal.error_json(1)["error"], "forbidden");
        }
    }
}

#[test]
fn a_folders_hook_gets_every_run_of_the_folders_check() {
    let cluster = Cluster::small();
    let [ada, ci] = ["ada", "ci"].map(|name| Person::named(&cluster, name));
    cluster.land("Policy", &[("src/app/POLICY", "queue = true\n[check.test]\nby = \"ci\"\n")]);
    let receiver = Receiver::start(200);
    for path in ["src/app/**", ":/src/app", "src/app\r"] {
        let add = format!("trunkline hook add --json {} --on run --path '{path}'", receiver.url);
        cluster.shell(&format!("({add} 2>&1 || true) | grep 'would get no events'")).ok();
    }
    receiver.add_to(&cluster, "--on run --path src/app");
    let beside = Receiver::start(200);
    beside.add_to(&cluster, "--on run --path lib");

    let lower = ada.save("lower", &[("src/app/a", "1")]);
    ada.save_on(&lower, "top", &[("docs/a", "1")]);
    ci.check("lower", "test", &lower, true).ok();
    ada.act("top", "submit", json!({"wait": true}));
    receiver.expect(&["run d1", "run c1"]);
    ada.check("top", "test", "c1", true).refused(403, "forbidden");
    ci.check("top", "test", "c1", true).ok();
    wait_until("the stack lands", || ada.draft("top")["state"] == "landed");
    ada.save("middle", &[("src/POLICY", "max_file_bytes = 1000")]);
    ada.save("root", &[("POLICY", "max_file_bytes = 1000")]);
    receiver.expect(&["run d1", "run c1", "run d3", "run d4"]);
    beside.expect(&["run d4"]);
}

#[test]
fn a_loss_of_data_pauses_the_hooks_and_a_reused_number_is_a_new_event() {
    let mut cluster = Cluster::start();
    let receiver = Receiver::start(200);
    let id = receiver.add_to(&cluster, "--on landed");
    cluster.stop_the_survivor_at(cluster.land("Kept", &[("a", "kept")]));
    cluster.land("Lost", &[("a", "lost")]);
    receiver.expect(&["landed 1", "landed 2"]);
    cluster.lose_all_but_the_survivor();
    cluster.land("New", &[("a", "new")]);
    assert_eq!(listed(&cluster, 0)["paused"], true);
    assert_eq!(receiver.events(2).len(), 2);
    cluster.run(&format!("hook resume {id}")).ok();
    wait_until("the new land 2 arrives", || {
        receiver.events(3).pop().unwrap()["data"]["message"] == "New"
    });
}

#[test]
fn only_an_administrators_backup_holds_the_hooks_and_they_come_back_paused() {
    let cluster = Cluster::small();
    let receiver = Receiver::start(500);
    let id = receiver.add_to(&cluster, "--on landed,saved");
    let removed = receiver.add_to(&cluster, "--on landed");
    cluster.run("backup saved").ok();
    cluster.run(&format!("hook remove {removed}")).ok();
    cluster.land("Undelivered", &[("a", "1")]);
    Person::admin(&cluster).save("fix", &[("b", "1")]);
    cluster
        .shell("trunkline backup plain --token $(trunkline token create --name job --role read)")
        .ok();
    cluster.run("backup saved").ok();
    // An index holds the URL's "key=private" in hexadecimal digits.
    let holders = "grep -rlE 'key=private|6b65793d70726976617465' plain saved | cut -d/ -f1 | uniq";
    assert_eq!(cluster.shell(holders).ok(), "saved\n");

    let cluster = crate::backups::destroy_and_restore(cluster, "saved");
    receiver.answer_with(200);
    cluster.land("New", &[("a", "2")]);
    assert_eq!(
        [&listed(&cluster, 0)["paused"], &listed(&cluster, 1)],
        [&json!(true), &Value::Null]
    );
    assert!(receiver.events(0).is_empty());
    cluster.run(&format!("hook resume {id}")).ok();
    receiver.expect(&["landed 1", "saved d1", "landed 2"]);
    let audit = cluster.run("audit --json").ok();
    assert!(audit.matches("hook_").count() == 4 && !audit.contains("private"), "{audit}");
}

#[test]
fn the_guide_connects_a_stock_runner() {
    if !needs::programs(&["webhook"]) {
        return;
    }
    let mut cluster = Cluster::small();
    cluster.set_variable("no_proxy", "*");
    let guide = fs::read_to_string(repository().join("docs/guides/hooks.md")).unwrap();
    let block = |language: &str| {
        let (_, rest) = guide.split_once(&format!("```{language}\n")).unwrap();
        rest.split_once("```").unwrap().0
    };
    let policy = format!("queue = true\ndirect = ['admin']\n{}", block("toml"));
    cluster.land("Start", &[("app/POLICY", &policy), ("app/test.sh", "grep -q good code")]);
    cluster.write("hooks.json", block("json"));
    cluster.write("run-check", block("bash"));
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let steps = block("sh").replace("9000", &port.to_string());
    let _runner = Running::start(cluster.command("bash").args(["-ec", &steps]));
    wait_until("the runner listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());

    let ada = Person::named(&cluster, "ada");
    for (code, passes) in [("bad", false), ("good", true)] {
        ada.save("fix", &[("app/code", code)]);
        wait_until("the runner reports", || ada.draft("fix")["checks"][0]["passed"] == passes);
    }
    cluster.land("Meanwhile", &[("app/other", "1")]);
    ada.act("fix", "submit", json!({"wait": true}));
    wait_until("the draft lands", || ada.draft("fix")["state"] == "landed");
    assert!(ada.draft("fix")["checks"].to_string().contains(r#""at":"c1""#));
}

#[test]
fn a_watch_and_a_hook_find_their_path_on_any_page_of_a_land() {
    let cluster = Cluster::small();
    let receiver = Receiver::start(200);
    receiver.add_to(&cluster, "--on landed --path lib");
    for (text, last) in [("1", "lib.rs"), ("2", "lib/a")] {
        let paths = (0..4200).map(|number| format!("app/{number}")).chain([last.into()]);
        cluster
            .land_changes("Large", paths.map(|path| json!({"path": path, "text": text})).collect());
    }
    cluster.land("Beside", &[("library", "1")]);
    cluster.land("Inside", &[("lib/a", "3")]);
    receiver.expect(&["landed 2", "landed 4"]);
    let watch = Running::start(&mut cluster.trunkline("watch --from 1 --path lib/ --json"));
    let next = || serde_json::from_str::<Value>(&watch.next_line()).unwrap()["seq"].take();
    assert_eq!([next(), next()], [2, 4]);
}

#[test]
fn a_checks_event_names_the_files_that_were_tested() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "1")]);
    cluster.run("branch create release").ok();
    let (receiver, admin) = (Receiver::start(200), Person::admin(&cluster));
    receiver.add_to(&cluster, "--on check_started,checked");
    let on_branch = json!({"branch": "release", "base": 0});
    admin.save("fix", &[("b", "1")]);
    admin.save_with("hotfix", &[("b", "1")], on_branch.clone()).ok();
    cluster.land("Later", &[("a", "2")]);
    admin.land_with("later", &[("a", "3")], on_branch).ok();
    admin.act("fix", "check", json!({"name": "test", "at": "2+d1", "running": true})).ok();
    for (id, at) in [("fix", "2+d1"), ("fix", "1+d1"), ("hotfix", "release@1+d2")] {
        admin.check(id, "test", at, true).ok();
    }
    receiver.expect(&["check_started 2+d1", "checked 2+d1", "checked d1", "checked release@1+d2"]);
    let refs =
        Value::from_iter(receiver.events(4).iter().map(|it| it["data"]["revision_ref"].clone()));
    assert_eq!(refs, json!([null, null, "refs/drafts/d1", null]));
}

#[test]
fn a_revocation_pauses_the_hooks_that_its_token_added_or_last_resumed() {
    let cluster = Cluster::small();
    let receiver = Receiver::start(200);
    let [eve, max] =
        ["eve", "max"].map(|name| Person::named(&cluster, &format!("{name} --role admin")));
    let run_as = |person: &Person, command: &str| {
        cluster
            .shell(&format!("TRUNKLINE_TOKEN={} trunkline {command} --json", person.token))
            .json()
    };
    let added = run_as(&eve, &format!("hook add '{}' --on landed", receiver.url));
    Receiver::start(200).add_to(&cluster, "--on landed");
    let paused = || [0, 1].map(|place| listed(&cluster, place)["paused"] == true);
    cluster.run("token revoke eve --no-wait").ok();
    assert_eq!(paused(), [true, false]);

    cluster.land("Later", &[("a", "1")]);
    run_as(&max, &format!("hook resume {}", added["id"]));
    cluster.run("token revoke eve --no-wait").ok();
    assert_eq!(paused(), [false, false]);
    receiver.expect(&["landed 1"]);
    let serial = trunkline_auth::claimed_caller(&max.token).unwrap().own_serial();
    cluster.run(&format!("token revoke --serial {serial} --no-wait")).ok();
    assert_eq!(paused(), [true, false]);

    let leaver = Person::named(&cluster, "leaver --role admin");
    for person in [&leaver, &Person::admin(&cluster)] {
        run_as(person, &format!("hook resume {}", added["id"]));
    }
    cluster.run("token revoke leaver --no-wait").ok();
    assert_eq!(paused(), [false, false]);
}
