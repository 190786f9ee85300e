//! People sign in with the command and in a browser, and then use Git and mounts.

use std::io::Write;
use std::process::Stdio;

use serde_json::{Value, json};

use super::{expect_text, start};
use crate::harness::{Cluster, Run, Running, needs, wait_until};
use crate::review::Person;
use crate::web::browser::Browser;

pub(super) fn settings(lifetime: &str) -> String {
    format!(
        "[sign_in]
         issuer = ISSUER
         client_id = 'trunkline'
         name_claim = 'preferred_username'
         role = 'land'
         lifetime = '{lifetime}'
         workloads = [{{ issuer = ISSUER, audience = 'ci', subject = '*', name = 'job', role = 'read', for = 'pat' }}]"
    )
}

pub(super) fn start_with_lifetime(lifetime: &str) -> Option<(Cluster, Running)> {
    let (cluster, provider) = start(&settings(lifetime), "--caches 1")?;
    set_names(&cluster, &[("1", "ada"), ("2", "bob")]);
    Some((cluster, provider))
}

/// Sets the provider's subjects, and the name of each.
pub(super) fn set_names(cluster: &Cluster, people: &[(&str, &str)]) {
    let claims = |&(subject, name)| (subject, json!({"preferred_username": name}));
    cluster.write("people.new", Value::from_iter(people.iter().map(claims)).to_string());
    cluster.shell("mv people.new people.json").ok();
}

/// Runs a script on the machine of the person with this subject.
pub(super) fn run_as(cluster: &Cluster, subject: &str, script: &str) -> Run {
    cluster.shell(&format!(
        "unset TRUNKLINE_TOKEN; export SUBJECT={subject} HOME=$PWD/home-{subject} no_proxy='*'
         export GIT_{{AUTHOR,COMMITTER}}_{{NAME,EMAIL}}=person; mkdir -p $HOME\n{script}"
    ))
}

pub(super) fn sign_in(cluster: &Cluster, subject: &str, name: &str) -> Run {
    set_names(cluster, &[(subject, name)]);
    run_as(cluster, subject, "trunkline login")
}

/// Replaces the cluster with one from the backup in the folder `safe`.
pub(super) fn restore(cluster: Cluster) -> Cluster {
    cluster
        .shell("trunkline down --dir cluster; rm -r cluster; trunkline restore safe --dir cluster")
        .ok();
    cluster.start_again("--sign-in sign-in.toml --replicas 1 --caches 1")
}

pub(super) fn first_sign_in(cluster: &Cluster) -> Value {
    cluster.audit_events("").into_iter().find(|event| event["kind"] == "signed_in").unwrap()
}

pub(super) fn current_token(cluster: &Cluster, subject: &str) -> String {
    run_as(cluster, subject, "trunkline token print").ok().trim().into()
}

pub(super) fn wait_until_expired(cluster: &Cluster, token: &str) {
    wait_until("the token has expired", || cluster.read_status("cache-1", token) == 401);
}

#[test]
fn a_person_signs_in_uses_git_while_the_provider_is_down_and_signs_out() {
    let Some((cluster, provider)) = start_with_lifetime("12h") else { return };
    cluster.land("First", &[("app/a", "one\n")]);
    let answer = run_as(&cluster, "1", "trunkline login --json").json();
    assert_eq!(answer, json!({"name": "ada", "expires": answer["expires"]}));
    let event = first_sign_in(&cluster);
    assert_eq!([&event["kind"], &event["by"], &event["subject"]], ["signed_in", "ada", "1"]);
    drop(provider);

    let with_git = "git clone -q $(trunkline git-url app); cd app; echo two > a; git commit -qam Second; git push -q
        stat -c %a ~/.config/trunkline/logins/*; grep -rl tl1 .git ~/.gitconfig || true";
    assert_eq!(run_as(&cluster, "1", with_git).ok(), "600\n");
    assert_eq!(cluster.get("cache-1", "/v1/changeset/2").json()["author"], "ada");
    let elsewhere = format!("trunkline head --url {}", cluster.node("replica-1").url);
    expect_text(run_as(&cluster, "1", &elsewhere), "no access token is given");

    assert_eq!(run_as(&cluster, "1", "trunkline logout --json").json(), answer);
    expect_text(run_as(&cluster, "1", "trunkline head"), "run `trunkline login`");
    expect_text(run_as(&cluster, "1", "git -C app pull"), "you have signed out");
    cluster.expect_no_secret_in_logs(&["eyJ"]);
}

#[test]
fn a_browser_on_another_machine_can_sign_the_command_in() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let mut command = cluster.command("bash");
    let mut login =
        Running::start(command.args(["-c", "exec trunkline login 2>&1"]).stdin(Stdio::piped()));
    let next_with = |login: &Running, text| {
        std::iter::repeat_with(|| login.next_line())
            .find(|line: &String| line.contains::<&str>(text))
            .unwrap()
    };
    let address = next_with(&login, "http://");
    let last_page =
        run_as(&cluster, "2", &format!("ON_ANOTHER_MACHINE=1 $BROWSER '{}'", address.trim())).ok();
    let pasted = last_page.replace("state=", "state=other") + &last_page;
    login.child.stdin.as_mut().unwrap().write_all(pasted.as_bytes()).unwrap();
    next_with(&login, "belongs to another sign-in");
    assert_eq!(next_with(&login, "Signed in"), "Signed in as bob.");
}

#[test]
fn nobody_takes_a_name_or_gets_a_second_one_without_an_administrator_even_after_a_restore() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    cluster.created_token("--name carol --role land");
    assert_eq!(sign_in(&cluster, "1", "ada").ok(), "Signed in as ada.\n");
    assert_eq!(sign_in(&cluster, "1", "reviewer").ok(), "Signed in as ada.\n");
    cluster.created_token("--name agent --role land --for ada");
    for name in ["ada", "ADA", "carol", "job", "admin"] {
        expect_text(sign_in(&cluster, "2", name), "belongs to another person or to a token");
    }
    expect_text(sign_in(&cluster, "2", "cache:eu"), "must begin with a letter or a digit");
    expect_text(sign_in(&cluster, "2", "\u{430}da"), "readers could take for others");
    cluster.shell(r"trunkline token bind 'carol ' --subject $' 3\r'").ok();

    cluster.run("backup safe").ok();
    let cluster = restore(cluster);
    for name in ["ada", "carol", "agent"] {
        expect_text(sign_in(&cluster, "2", name), "belongs to another person or to a token");
    }
    assert_eq!(sign_in(&cluster, "3", "anything").ok(), "Signed in as carol.\n");
    cluster.run("token bind ada --subject 2").ok();
    assert_eq!(sign_in(&cluster, "2", "bob").ok(), "Signed in as ada.\n");
    expect_text(sign_in(&cluster, "1", "ada"), "belongs to another person or to a token");
}

#[test]
fn a_person_who_loses_a_name_cannot_go_on_under_it_or_choose_another() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let (created, _) = cluster.created_token("--name carol --role land");
    cluster
        .shell("trunkline token bind carol --subject typo; trunkline token bind carol --subject 4")
        .ok();
    for (subject, binding) in [("1", "ADA --subject 3"), ("2", "robert --subject 2")] {
        run_as(&cluster, subject, "trunkline login").ok();
        let token = current_token(&cluster, subject);
        cluster.run(&format!("token bind {binding}")).ok();
        wait_until("the token is refused", || cluster.read_status("cache-1", &token) == 401);
    }
    expect_text(sign_in(&cluster, "1", "alias"), "\"ada\" belongs to another person");
    assert_eq!(sign_in(&cluster, "2", "bob").ok(), "Signed in as robert.\n");
    cluster.run("token bind robert --subject 2").ok();
    for (name, token) in [("robert", current_token(&cluster, "2")), ("carol", created)] {
        Person { cluster: &cluster, token }.land(name, &[(name, "text")]).ok();
    }
}

#[test]
fn a_repeated_binding_still_waits_for_the_revocation_that_the_first_one_made() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    sign_in(&cluster, "1", "ada").ok();
    cluster.stop("cache-1", rustix::process::Signal::KILL);
    let bind = format!("token bind king --subject 1 --url {}", cluster.node("replica-1").url);
    for attempt in ["first", "second"] {
        let script = format!("exec trunkline {bind} 2> {attempt}");
        let _waiting = Running::start(cluster.command("bash").args(["-c", &script]));
        wait_until("the command waits for the cache", || {
            std::fs::read_to_string(cluster.path(attempt))
                .is_ok_and(|it| it.contains("cache:cache-1"))
        });
    }
}

#[test]
fn no_name_is_free_if_a_backup_lacks_the_bindings() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let policy = "[groups]\nleads = ['olga']";
    cluster.land("Rules", &[("POLICY", policy), ("app/POLICY", "[check.test]\nby = 'ci'")]);
    for name in ["olga", "OLGA", "ci", "pat"] {
        expect_text(sign_in(&cluster, "3", name), "is reserved");
    }
    sign_in(&cluster, "1", "ada").ok();
    Person { cluster: &cluster, token: current_token(&cluster, "1") }.save("one", &[("a", "a")]);
    sign_in(&cluster, "2", "bob").ok();
    let push = "git clone -q $(trunkline git-url) work; cd work; touch b; git add b; git commit -qm B; git push -q";
    run_as(&cluster, "2", push).ok();

    run_as(&cluster, "2", "trunkline backup safe").ok();
    let cluster = restore(cluster);
    for name in ["ada", "bob", "olga", "newcomer"] {
        expect_text(sign_in(&cluster, "3", name), "an administrator must give you a name");
    }
    cluster.run("token bind olga --subject 4").ok();
    assert_eq!(sign_in(&cluster, "4", "olga").ok(), "Signed in as olga.\n");
}

#[test]
fn a_misspelt_name_of_a_person_or_a_trust_rule_is_reported() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    sign_in(&cluster, "1", "ada").ok();
    expect_text(cluster.run("token revoke Ada"), "the tokens of \"ada\" are still valid");
    expect_text(cluster.run("token revoke JOB"), "the tokens of \"job\" are still valid");
    let land = "trunkline checkout work --method plain; cd work; echo \"owners = ['Ada']\" > POLICY; trunkline land -m Rules";
    expect_text(cluster.shell(land), "the token's name is \"ada\"");
}

#[test]
fn a_sign_in_is_renewed_for_commands_git_and_mounts_until_the_provider_removes_the_person() {
    let Some((cluster, _provider)) = start_with_lifetime("6s") else { return };
    cluster.land("First", &[("app/a", "one\n"), ("other/b", "unread\n")]);
    run_as(&cluster, "1", "trunkline login; git clone -q $(trunkline git-url app)").ok();
    let mut watch = cluster.trunkline("watch --from 1");
    let watch =
        Running::start(watch.env_remove("TRUNKLINE_TOKEN").env("HOME", cluster.path("home-1")));
    expect_text(watch.next_line(), "First");
    // The other person runs no further command, so only their mount can renew their token.
    let has_mount = needs::fuse()
        && !run_as(&cluster, "2", "trunkline login; trunkline mount work").ok().is_empty();
    wait_until_expired(&cluster, &current_token(&cluster, if has_mount { "2" } else { "1" }));
    run_as(&cluster, "1", "seq 8 | xargs -P 8 -I N git -C app ls-remote -q; trunkline head").ok();
    assert!(!has_mount || cluster.read("work/other/b") == "unread\n");
    cluster.land("Second", &[("c", "c")]);
    expect_text(watch.next_line(), "Second");

    set_names(&cluster, &[]);
    wait_until("the person has lost access", || {
        run_as(&cluster, "1", "trunkline head").code() != 0
    });
    expect_text(run_as(&cluster, "1", "git -C app pull"), "your sign-in has expired");
}

#[test]
fn a_copy_of_a_sign_in_is_not_renewed_after_a_revocation_or_after_signing_out() {
    let Some((cluster, _provider)) = start_with_lifetime("4s") else { return };
    set_names(&cluster, &[("1", "ada"), ("2", "bob"), ("3", "carol"), ("4", "dan")]);
    for subject in ["1", "2", "3", "4"] {
        run_as(&cluster, subject, "trunkline login").ok();
    }
    run_as(&cluster, "3", "cp -a ~/.config copy; trunkline logout; cp -aT copy ~/.config").ok();
    cluster.run("token revoke bob").ok();
    wait_until_expired(&cluster, &current_token(&cluster, "4"));
    // The serial in the audit stream is that of the first token, and must end the renewed one too.
    let renewed = current_token(&cluster, "1");
    let serial = trunkline_auth::claimed_caller(&renewed).unwrap().own_serial();
    assert_eq!(first_sign_in(&cluster)["serial"], serial);
    cluster.run(&format!("token revoke --serial {serial}")).ok();
    for subject in ["1", "2", "3"] {
        let print = || run_as(&cluster, subject, "trunkline token print").to_string();
        wait_until("the sign-in has ended", || print().contains("your sign-in has expired"));
    }
    run_as(&cluster, "4", "trunkline head").ok();
}

#[test]
fn an_expired_sign_in_voids_no_approval_and_cancels_no_waiting_submit() {
    let Some((cluster, _provider)) = start_with_lifetime("8s") else { return };
    cluster.run("token bind ada --subject 1").ok();
    cluster.land("Rules", &[("POLICY", "owners = ['ada']\n[check.test]\nby = 'admin'")]);
    let version = Person::named(&cluster, "author").save("one", &[("a", "a")]);
    run_as(&cluster, "1", "trunkline login").ok();
    let ada = Person { cluster: &cluster, token: current_token(&cluster, "1") };
    ada.vote("one", &version, "approve");
    ada.act("one", "submit", json!({"wait": true, "version": version}));
    wait_until_expired(&cluster, &ada.token);
    let admin = Person::admin(&cluster);
    admin.check("one", "test", &format!("1+{version}"), true).ok();
    wait_until("the draft lands", || admin.head() == 2);
    // The leader has used the refresh token, which this provider accepts only once.
    run_as(&cluster, "1", "trunkline head").ok();
}

#[test]
fn the_waiting_submit_of_a_person_whom_the_provider_has_removed_does_not_land() {
    let Some((cluster, _provider)) = start_with_lifetime("8s") else { return };
    let (check, admin) = ("[check.test]\nby = 'admin'", Person::admin(&cluster));
    cluster.land("Rules", &[("POLICY", check), ("queued/POLICY", "queue = true")]);
    run_as(&cluster, "1", "trunkline login").ok();
    let drafts = ["direct", "queued"].map(|id| (id, admin.save(id, &[(&format!("{id}/a"), "a")])));
    for (id, version) in &drafts {
        wait_until("the submit waits", || {
            let ada = Person { cluster: &cluster, token: current_token(&cluster, "1") };
            ada.act(id, "submit", json!({"wait": true, "version": version})).0 == 202
        });
    }
    let last_token = current_token(&cluster, "1");
    set_names(&cluster, &[]);
    wait_until_expired(&cluster, &last_token);
    for (id, version) in &drafts {
        admin.check(id, "test", version, true).ok();
        wait_until("the submit ends", || admin.draft(id)["waiting"].is_null());
        expect_text(admin.draft(id), "the identity provider does not renew it");
    }
    assert_eq!(admin.head(), 1);
}

#[test]
fn a_person_signs_in_to_the_web_view_in_a_real_browser() {
    let settings =
        "[sign_in]\nissuer = ISSUER\nclient_id = 'confidential'\nclient_secret_file = 'secret'
        name_claim = 'email'\nrole = 'land'\nlifetime = '8s'";
    let Some((cluster, _provider)) = start(settings, "--replicas 1 --caches 1") else { return };
    let set_verified = |is_verified: bool| {
        let claims = json!({"email": "ada@example.com", "email_verified": is_verified});
        cluster.write("people.json", json!({"1": claims}).to_string());
    };
    // A verified address needs no administrator, although a policy lists it.
    cluster.land("First", &[("POLICY", "owners = ['ada@example.com']")]);
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    let go_to_provider = || {
        browser.open("/change/1");
        browser.wait_for("#provider:not([hidden])", "company account");
        browser.click("#provider button");
    };
    browser.click(".who button");
    browser.wait_for("h1", "Sign in");
    set_verified(false);
    go_to_provider();
    browser.wait_for("h1", "Sign-in");
    browser.type_into("[name=login]", "1");
    browser.enter("[name=password]", "any");
    browser.wait_for("button", "Continue");
    browser.click("button");
    browser.wait_for("#problem", "has not verified your email address");
    browser.screenshot("sign-in");

    set_verified(true);
    let consent = || {
        browser.wait_for("button", "Continue");
        browser.click("button");
        browser.wait_for(".who", "ada@example.com");
    };
    go_to_provider();
    consent();
    assert_eq!(browser.address(), "/change/1");

    // Once the token has expired, a page goes to the provider by itself.
    let expired_by = trunkline_auth::now().0 + 8;
    wait_until("the token has expired", || trunkline_auth::now().0 > expired_by);
    browser.open("/tree/1");
    consent();
    assert_eq!(browser.address(), "/tree/1");
    cluster.expect_no_secret_in_logs(&["eyJ", "client-secret-of-the-test"]);
}

#[test]
fn wrong_codes_from_one_address_leave_room_for_a_sign_in_from_another() {
    let Some((cluster, _provider)) = start(&settings("12h"), "--replicas 1 --caches 1") else {
        return;
    };
    set_names(&cluster, &[("1", "ada")]);
    let url = format!("{}/sign-in/step", cluster.node("cache-1").url);
    let step =
        |body: Value| cluster.shell(&format!("curl -s --noproxy '*' -d '{body}' {url}")).json();
    let redirect_uri = "http://127.0.0.1/sign-in/callback";
    let begun = step(json!({"begin": {"redirect_uri": redirect_uri, "wants_renewal": false}}));
    let page = begun["begun"]["url"].as_str().unwrap();
    let last_page = run_as(&cluster, "1", &format!("ON_ANOTHER_MACHINE=1 $BROWSER '{page}'")).ok();
    let query = last_page.trim().split_once('?').unwrap().1;
    let finish =
        |query: &str| json!({"finish": {"pending": begun["begun"]["pending"], "query": query}});

    cluster.write("quirks/held-refusals", "");
    let wrong = finish(&query.replace("code=", "code=wrong")).to_string();
    let mut curl = cluster.command("curl");
    curl.args(
        "-s --noproxy * --interface 127.0.0.2 -Z --parallel-immediate --parallel-max 100"
            .split(' '),
    );
    let _wrong_codes = Running::start(curl.args(["-d", &wrong]).args([&url; 100]));
    wait_until("wrong codes have reached the provider", || {
        cluster.read("quirks/held-refusals").len() >= 16
    });
    let answer = step(finish(query));
    assert_eq!(answer["session"]["name"], "ada", "{answer}");
}
