//! An approval counts only if the cluster knows that it comes from another person than the authors.

use serde_json::json;

use super::people::{current_token, restore, sign_in, start_with_lifetime};
use super::workloads::{exchange, identity_token, token_in};
use super::{expect_text, start};
use crate::harness::Cluster;
use crate::review::{NONE, Person};

fn signed_in<'a>(cluster: &'a Cluster, subject: &str, name: &str) -> Person<'a> {
    sign_in(cluster, subject, name).ok();
    Person { cluster, token: current_token(cluster, subject) }
}

/// Whether a new draft needs nothing more after these approvals.
fn is_approved(id: &str, author: &Person, reviewers: &[&Person]) -> bool {
    let version = author.save(id, &[(&id.replace('-', "/"), "text")]);
    reviewers.iter().for_each(|reviewer| drop(reviewer.vote(id, &version, "approve")));
    author.draft(id)["needs"] == json!([])
}

#[test]
fn a_self_chosen_name_may_be_any_token_holders_until_an_administrator_binds_one_of_them() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let [ada, bot] = ["ada", "bot"].map(|name| Person::named(&cluster, name));
    cluster.land("Rules", &[("POLICY", "approvals = 1"), ("two/POLICY", "approvals = 2")]);
    let (king, bob) = (signed_in(&cluster, "1", "king"), signed_in(&cluster, "2", "bob"));
    let (token, _) = cluster.created_token("--name agent --role land --for bob");
    assert!(is_approved("agents", &Person { cluster: &cluster, token }, &[&king]));
    assert!(!is_approved("one", &ada, &[&king]));
    assert!(!is_approved("other", &king, &[&ada]));
    expect_text(ada.submit("one").refused(409, "policy"), "king and ada may be one person");

    cluster.run("token bind bot --subject no-account").ok();
    assert!(is_approved("bots", &bot, &[&king]));
    assert!(!is_approved("two-a", &bot, &[&ada, &king]));
    assert!(is_approved("two-b", &bot, &[&bob, &king]));
    cluster.run("token bind king --subject 1").ok();
    ada.submit("one").ok();
    ada.submit("two-a").ok();
}

#[test]
fn a_renamed_person_stays_the_author_of_their_drafts_and_their_agents_even_after_a_restore() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    cluster.land("Rules", &[("POLICY", "approvals = 1")]);
    let version = signed_in(&cluster, "1", "ada").save("own", &[("a", "a")]);
    let (token, _) = cluster.created_token("--name agent --role land --for ada");
    cluster.run("token bind king --subject 1").ok();
    let king = signed_in(&cluster, "1", "ada");
    assert!(!is_approved("agents", &Person { cluster: &cluster, token }, &[&king]));
    assert_ne!(king.vote("own", &version, "approve"), NONE);

    cluster.run("backup safe").ok();
    let cluster = restore(cluster);
    Person::admin(&cluster).submit("own").refused(409, "policy");
    assert_eq!(signed_in(&cluster, "2", "bob").vote("own", &version, "approve"), NONE);
}

#[test]
fn the_name_of_a_former_trust_rule_is_not_free() {
    let settings = "[sign_in]\nissuer = ISSUER\nclient_id = 'trunkline'\nrole = 'land'
        name_claim = 'preferred_username'
        workloads = [{ issuer = ISSUER, audience = 'ci', subject = '*', name = 'job', role = 'land' }]";
    let Some((cluster, _provider)) = start(settings, "--replicas 1 --caches 1") else { return };
    let answer = exchange(&cluster, &identity_token(&cluster, "agent", "ci:RS256:600"));
    let workload = Person { cluster: &cluster, token: token_in(&answer).into() };
    // A workload's draft can be approved only once the log has recorded its name.
    cluster.land("Rules", &[("POLICY", "approvals = 1")]);
    let ada = signed_in(&cluster, "1", "ada");
    is_approved("one", &workload, &[&ada]);
    crate::harness::wait_until("the name is recorded", || ada.draft("one")["needs"] == json!([]));
    let rename = "sed -i 's/\\bjob\\b/task/' sign-in.toml cluster/cluster.toml cluster/*/node.toml";
    cluster.shell(&format!("trunkline down --dir cluster; {rename}")).ok();
    cluster.restart();
    expect_text(sign_in(&cluster, "2", "job"), "belongs to another person or to a token");
}

#[test]
fn each_binding_takes_effect_however_soon_it_repeats_an_earlier_one() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    cluster
        .shell("for subject in 1 2 1 2 1 2 1; do trunkline token bind ada --subject $subject; done")
        .ok();
    let events = cluster.audit_events("");
    assert_eq!(events.iter().filter(|event| event["kind"] == "name_bound").count(), 7);
}

#[test]
fn the_block_of_a_renamed_owner_holds_until_they_vote_under_their_new_name() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let (olga, ada) = (signed_in(&cluster, "1", "olga"), Person::named(&cluster, "ada"));
    let list = |owner: &str| {
        cluster.land(owner, &[("POLICY", &format!("owners = ['{owner}']\napprovals = 0"))])
    };
    list("olga");
    let version = ada.save("fix", &[("a", "a")]);
    olga.vote("fix", &version, "block");
    cluster.run("token bind king --subject 1").ok();
    assert_eq!(cluster.read_status("cache-1", &olga.token), 401);
    list("king");
    assert_eq!(ada.submit("fix").needs(), ["unblock of a from king"]);
    assert_eq!(ada.land("fix", &[("a", "a")]).needs(), ["unblock of a from king"]);
    assert_eq!(signed_in(&cluster, "1", "olga").vote("fix", &version, "withdraw"), NONE);
    ada.submit("fix").ok();
}

#[test]
fn the_former_holder_of_a_name_cannot_lift_the_block_of_its_next_holder() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    sign_in(&cluster, "1", "security").ok();
    cluster.run("token bind sam --subject 1").ok();
    let (sam, security) = (signed_in(&cluster, "1", "sam"), Person::named(&cluster, "security"));
    cluster.land("Rules", &[("POLICY", "owners = ['security']\napprovals = 0")]);
    let version = sam.save("fix", &[("a", "a")]);
    security.vote("fix", &version, "block");
    sam.vote("fix", &version, "withdraw");
    assert_eq!(sam.submit("fix").needs(), ["unblock of a from security"]);
    security.vote("fix", &version, "withdraw");
    sam.submit("fix").ok();
}

#[test]
fn a_full_restore_knows_the_person_of_an_agent_who_never_had_a_token() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    cluster.land("Rules", &[("POLICY", "owners = ['ada', 'olga']")]);
    let version = Person::named(&cluster, "agent --for ada").save("fix", &[("a", "a")]);
    cluster.run("token bind olga --subject 2").ok();
    cluster.run("backup safe").ok();
    let cluster = restore(cluster);
    cluster.wait_for_newest_feature_level();
    assert_eq!(Person::named(&cluster, "olga").vote("fix", &version, "approve"), NONE);
}

fn back_up_as_a_reader(cluster: &Cluster) {
    let (reader, _) = cluster.created_token("--name backup --role read");
    cluster.shell(&format!("TRUNKLINE_TOKEN={reader} trunkline backup safe --take-over")).ok();
}

fn list_owner(cluster: &Cluster, owner: &str) {
    cluster.land(owner, &[("POLICY", &format!("owners = ['{owner}']\napprovals = 0"))]);
}

#[test]
fn a_binding_by_mistake_does_not_let_its_person_lift_the_block_of_a_token() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let [security, pat] = ["security", "pat"].map(|name| Person::named(&cluster, name));
    list_owner(&cluster, "security");
    let block = |id| security.vote(id, &pat.save(id, &[("a", id)]), "block");
    block("before");
    cluster.run("token bind security --subject 1").ok();
    block("during");
    cluster.run("token bind sam --subject 1").ok();
    block("after");
    let sam = signed_in(&cluster, "1", "sam");
    for id in ["before", "during", "after"] {
        sam.vote(id, &pat.newest(id), "withdraw");
        assert_eq!(pat.submit(id).needs(), ["unblock of a from security"]);
        assert_eq!(security.vote(id, &pat.newest(id), "withdraw"), NONE);
    }
    // Nor does the token's block become that person's.
    block("last");
    list_owner(&cluster, "sam");
    for id in ["before", "during", "after", "last"] {
        assert_eq!(pat.own_needs(id), NONE);
    }
}

#[test]
fn the_next_holder_of_a_name_cannot_lift_the_block_of_its_former_holder() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let (first, pat) = (signed_in(&cluster, "1", "sam"), Person::named(&cluster, "pat"));
    let votes = ["block", "withdraw", "approve"];
    votes.iter().for_each(|id| drop(first.vote(id, &pat.save(id, &[("a", id)]), "block")));
    cluster.run("token bind sam.old --subject 1").ok();
    cluster.run("token bind sam --subject 2").ok();
    list_owner(&cluster, "sam.old");
    let second = signed_in(&cluster, "2", "sam");
    votes.iter().for_each(|id| drop(second.vote(id, &pat.newest(id), id)));
    cluster.run("token revoke sam").ok();
    let expect_blocks = |pat: &Person, name: &str| {
        let need = format!("unblock of a from {name}");
        for id in votes {
            assert_eq!(pat.submit(id).needs(), [&*need]);
            assert_eq!(pat.land(id, &[("a", id)]).needs(), [&*need]);
        }
    };
    expect_blocks(&pat, "sam.old");

    back_up_as_a_reader(&cluster);
    let cluster = restore(cluster);
    cluster.wait_for_newest_feature_level();
    let pat = Person::named(&cluster, "pat");
    expect_blocks(&pat, "sam");
    cluster
        .shell("trunkline token bind sam.old --subject 1; trunkline token bind sam --subject 2")
        .ok();
    expect_blocks(&pat, "sam.old");
    let first = signed_in(&cluster, "1", "sam");
    votes.iter().for_each(|id| assert_eq!(first.vote(id, &first.newest(id), "withdraw"), NONE));
}

#[test]
fn a_full_restore_knows_the_person_of_a_trust_rule() {
    let settings = "[sign_in]\nissuer = ISSUER\nclient_id = 'trunkline'\nrole = 'land'
        name_claim = 'sub'
        workloads = [{ issuer = ISSUER, audience = 'ci', subject = '*', name = 'job', role = 'land', for = 'ada' }]";
    let Some((cluster, _provider)) = start(settings, "--replicas 1 --caches 1") else { return };
    let answer = exchange(&cluster, &identity_token(&cluster, "agent", "ci:RS256:600"));
    cluster.land("Rules", &[("POLICY", "owners = ['olga']")]);
    let version =
        Person { cluster: &cluster, token: token_in(&answer).into() }.save("fix", &[("a", "a")]);
    cluster.shell("trunkline token bind olga --subject 2; trunkline backup safe").ok();
    let cluster = restore(cluster);
    assert_eq!(Person::named(&cluster, "olga").vote("fix", &version, "approve"), NONE);
}

/// Sam has the subject 1. After these steps, his block must hold under the name `king` until he lifts it.
fn expect_block_of_king_after(steps: &str) {
    let Some((mut cluster, _provider)) = start_with_lifetime("12h") else { return };
    let version = Person::admin(&cluster).save("fix", &[("a", "a")]);
    list_owner(&cluster, "king");
    for step in steps.split(", ") {
        match step {
            "block" => drop(signed_in(&cluster, "1", "sam").vote("fix", &version, "block")),
            "token blocks" => drop(Person::named(&cluster, "sam").vote("fix", &version, "block")),
            "full backup" => drop(cluster.run("backup safe").ok()),
            "restore" => {
                back_up_as_a_reader(&cluster);
                cluster = restore(cluster);
            }
            binding => drop(
                cluster.run(&format!("token bind {}", binding.replace('=', " --subject "))).ok(),
            ),
        }
    }
    assert_eq!(Person::named(&cluster, "pat").submit("fix").needs(), ["unblock of a from king"]);
    cluster.run("token bind king --subject 1").ok();
    assert_eq!(signed_in(&cluster, "1", "sam").vote("fix", &version, "withdraw"), NONE);
}

#[test]
fn a_block_outlasts_a_restore_whose_audit_stream_ends_between_two_bindings() {
    expect_block_of_king_after("sam=1, full backup, block, king=1, restore, king=1");
}

#[test]
fn a_block_outlasts_a_rename_after_a_restore() {
    expect_block_of_king_after("block, restore, king=1");
    expect_block_of_king_after("block, restore, king=1, restore, king=1");
}

#[test]
fn a_block_outlasts_the_next_binding_of_a_name_that_never_signed_in() {
    expect_block_of_king_after("sam=1, token blocks, king=1, sam=2");
    expect_block_of_king_after("token blocks, sam=1, king=1, sam=2");
    expect_block_of_king_after("sam=1, token blocks, sam=2, king=1, restore, sam=1, king=1");
}

#[test]
fn a_tokens_block_follows_a_lost_rename_once_both_names_are_bound_again() {
    expect_block_of_king_after("token blocks, sam=1, king=1, restore, sam=1, king=1");
}

#[test]
fn a_block_outlasts_a_restore_after_its_name_was_given_away_and_back() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let version = Person::admin(&cluster).save("fix", &[("a", "a")]);
    signed_in(&cluster, "1", "sam").vote("fix", &version, "block");
    cluster.run("token bind sam --subject 2").ok();
    signed_in(&cluster, "2", "sam").vote("fix", &version, "withdraw");
    cluster.run("token bind sam --subject 1").ok();
    list_owner(&cluster, "sam");
    back_up_as_a_reader(&cluster);
    let cluster = restore(cluster);
    assert_eq!(Person::named(&cluster, "pat").submit("fix").needs(), ["unblock of a from sam"]);
}

#[test]
fn after_a_restore_without_the_whole_audit_stream_each_account_needs_a_binding() {
    let Some((mut cluster, _provider)) = start_with_lifetime("12h") else { return };
    cluster.land("Rules", &[("POLICY", "approvals = 1")]);
    signed_in(&cluster, "2", "bob");
    cluster.run("backup safe").ok();
    let own = signed_in(&cluster, "1", "ada").save("own", &[("a", "a")]);
    cluster.run("token bind king --subject 1").ok();
    back_up_as_a_reader(&cluster);
    // A later backup with an admin token does not close the gap.
    for _ in 0..2 {
        cluster = restore(cluster);
        for (subject, name) in [("1", "other"), ("2", "bob"), ("3", "newcomer")] {
            expect_text(sign_in(&cluster, subject, name), "trunkline token bind");
        }
        cluster.run("backup safe --take-over").ok();
    }
    cluster
        .shell("trunkline token bind king --subject 1; trunkline token bind bob --subject 2")
        .ok();
    assert_ne!(signed_in(&cluster, "1", "ada").vote("own", &own, "approve"), NONE);
    assert_eq!(signed_in(&cluster, "2", "bob").vote("own", &own, "approve"), NONE);

    cluster.run("backup safe").ok();
    assert_eq!(sign_in(&restore(cluster), "2", "any").ok(), "Signed in as bob.\n");
}

#[test]
fn a_binding_that_was_corrected_does_not_make_two_people_one_after_a_restore() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    cluster.land("Rules", &[("POLICY", "approvals = 1")]);
    let script = "for name in king ada; do trunkline token bind $name --subject 1; done";
    cluster.shell(&format!("{script}; trunkline backup safe")).ok();
    let cluster = restore(cluster);
    cluster.run("token bind king --subject 2").ok();
    assert!(is_approved(
        "fix",
        &signed_in(&cluster, "1", "ada"),
        &[&signed_in(&cluster, "2", "king")]
    ));
}

#[test]
fn a_slow_backup_that_ends_last_does_not_hide_the_gap_that_a_later_one_has_seen() {
    let Some((cluster, _provider)) = start_with_lifetime("12h") else { return };
    let (reader, _) = cluster.created_token("--name fast --role read");
    // The slow run works on a copy, so that its writes can arrive last.
    let runs = format!(
        "trunkline token bind ada --subject 1; trunkline backup safe; cp -R safe late; trunkline backup late
        trunkline token bind king --subject 1; trunkline backup safe --token {reader}; cp -Rf late/. safe"
    );
    cluster.shell(&runs).ok();
    expect_text(sign_in(&restore(cluster), "1", "ada"), "an administrator must give you a name");
}
