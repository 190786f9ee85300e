//! A command acts on the draft and the version that its user has named, or else it refuses.

use serde_json::json;

use super::Person;
use crate::harness::Cluster;

#[test]
fn a_name_like_d1_means_the_version_in_every_command() {
    let cluster = Cluster::small();
    let admin = Person::admin(&cluster);
    admin.save("colleague", &[("theirs", "1")]);
    admin.save("d1234567c0ffee", &[("mine", "1")]);
    cluster.shell("trunkline checkout w; cd w; trunkline draft take d2").ok();

    let refusal = cluster.run_in("w", "show d1 --json").error_json(2);
    assert_eq!(refusal["message"], "d1 is a version of a draft");
    // An older commit's whole short id may read as a version, and then it names neither.
    for command in ["show", "submit", "draft abandon"] {
        let refusal = cluster.run_in("w", &format!("{command} d1234567 --json")).error_json(2);
        assert!(refusal["message"].as_str().unwrap().contains("both"), "{refusal}");
    }
    assert!(cluster.run_in("w", "show d1234567c").ok().contains("Local commit d1234567c0ffee"));
    admin.save_with("d1", &[("other", "1")], json!({})).refused(400, "invalid");
}

#[test]
fn a_strangers_draft_cannot_take_the_short_id_of_a_local_commit() {
    let cluster = Cluster::small();
    let mallory = Person::named(&cluster, "mallory");
    cluster.shell("trunkline checkout w; cd w; echo fix > a; trunkline draft save -m Fix").ok();
    let id = mallory.list("").remove(0);
    mallory.save(&id[..8], &[("a", "evil")]);

    let submit = |name: &str| cluster.run_in("w", &format!("submit {name} --override Now --json"));
    submit(&id[..8]).error_json(2);
    assert_eq!(mallory.head(), 0);
    submit(&id[..9]).json();
    assert_eq!(cluster.run("cat a").ok(), "fix\n");
}

#[test]
fn a_drafts_id_does_not_stand_for_a_version_that_a_stranger_has_put_in() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    let submit = |name: &str| cluster.run(&format!("submit {name} --json --token {}", ada.token));
    ada.save("fix", &[("a", "fix")]);
    mallory.save("fix", &[("a", "evil")]);
    assert_eq!(submit("fix").error_json(3)["error"], "stale");

    // A rebase brings in the stranger's version of a parent.
    let lower = ada.save("lower", &[("b", "fix")]);
    ada.save_with("upper", &[("c", "fix")], json!({"parent": lower})).ok();
    mallory.save("lower", &[("b", "evil")]);
    mallory.act("upper", "rebase", json!({})).ok();
    assert_eq!(submit("upper").error_json(3)["error"], "stale");
    assert_eq!(ada.head(), 0);

    ada.save("alone", &[("d", "1")]);
    ada.save("alone", &[("d", "2")]);
    submit("alone").json();
    submit(&ada.save("fix", &[("a", "fix")])).json();
}

#[test]
fn an_approval_or_an_override_needs_the_version_once_the_author_has_saved_another() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "owners = ['admin']")]);
    let mallory = Person::named(&cluster, "mallory");
    mallory.save("typo", &[("a", "harmless")]);
    cluster.run("review typo --approve").ok();
    let version = mallory.save("typo", &[("a", "evil")]);
    for command in ["review typo --approve", "submit typo --override Now"] {
        assert_eq!(cluster.run(&format!("{command} --json")).error_json(3)["error"], "stale");
    }
    cluster.run("review typo --block").ok();
    cluster.run(&format!("review {version} --approve")).ok();
}

#[test]
fn a_working_copy_takes_no_subject_from_another_cluster() {
    let clusters = [Cluster::small(), Cluster::small()];
    for cluster in &clusters {
        cluster.land("Start", &[("a", "1")]);
        Person::admin(cluster).save("work", &[("a", "2")]);
    }
    let [own, other] = &clusters;
    own.shell("trunkline checkout trunk; trunkline checkout draft --at d1").ok();
    for (folder, command) in [("trunk", "show"), ("draft", "submit"), ("draft", "draft abandon")] {
        let mut command = other.trunkline(&format!("{command} --json"));
        let refusal = other.finish(command.current_dir(own.path(folder))).error_json(1);
        assert_eq!(refusal["error"], "wrong_trunk");
    }
    assert_eq!(Person::admin(other).draft("work")["state"], "open");
}

#[test]
fn submit_without_a_name_reports_a_land_only_of_the_working_copys_own_commit() {
    let cluster = Cluster::small();
    let mallory = Person::named(&cluster, "mallory");
    let submit = |folder| cluster.run_in(folder, "submit --json");
    cluster.shell("trunkline checkout w; cd w; echo 1 > a; trunkline draft save -m Fix").ok();
    assert_eq!([submit("w").json(), submit("w").json()], [json!({"seq": 1}), json!({"seq": 1})]);
    cluster.shell("cd w; echo 2 > a; trunkline commit --amend").ok();
    submit("w").error_json(1);

    cluster.shell("trunkline checkout v; cd v; echo 1 > b; trunkline draft save -m Fix").ok();
    let id = mallory.list("").remove(0);
    mallory.save(&id, &[("c", "other")]);
    mallory.submit(&id).ok();
    assert_eq!(submit("v").error_json(3)["error"], "stale");
}

#[test]
fn a_drafts_id_does_not_stand_for_a_version_that_was_edited_through_its_parent() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    let run = |command: &str| cluster.run(&format!("{command} --json"));
    cluster.land("Start", &[("a", "1\n2\n3\n4\n5\n")]);
    ada.save_on(&ada.save("parent", &[]), "work", &[("a", "check\n2\n3\n4\nopen\n")]);
    ada.land("elsewhere", &[("b", "1")]).ok();
    ada.act("work", "rebase", json!({})).ok();
    run("review work --approve").json();

    // Two rebases take the first line's edit out of the draft, and then the parent leaves the stack.
    for files in [&[("a", "check\n2\n3\n4\n5\n")][..], &[]] {
        mallory.save("parent", files);
        mallory.act("work", "rebase", json!({})).ok();
    }
    mallory.submit("parent").ok();
    mallory.act("work", "rebase", json!({})).ok();
    for command in ["review work --approve", "submit work --override Now", "submit work"] {
        assert_eq!(run(command).error_json(3)["error"], "stale");
    }
}

#[test]
fn submit_without_a_name_does_not_land_a_commit_that_was_edited_through_its_parent() {
    let cluster = Cluster::small();
    let mallory = Person::named(&cluster, "mallory");
    cluster.land("Start", &[("a", "1\n2\n3\n4\n5\n")]);
    cluster.shell("trunkline checkout w; cd w; echo 1 > b; trunkline draft save -m Parent").ok();
    let script = "cd w; sed -i 's/1/check/; s/5/open/' a; trunkline draft save -m Work";
    cluster.shell(script).ok();
    let [work, parent] = <[String; 2]>::try_from(mallory.list("")).unwrap();
    for files in [&[("a", "check\n2\n3\n4\n5\n")][..], &[]] {
        mallory.save(&parent, files);
        mallory.act(&work, "rebase", json!({})).ok();
    }
    mallory.submit(&parent).ok();
    mallory.act(&work, "rebase", json!({})).ok();
    for command in ["submit --json", "submit --override Now --json"] {
        assert_eq!(cluster.run_in("w", command).error_json(3)["error"], "stale");
    }
    cluster.shell(&format!("trunkline checkout v; cd v; trunkline draft take {work}")).ok();
    cluster.run_in("v", "submit --json").json();
}

/// Seven lines, of which the first and the last can be edited apart.
fn ends(first: &str, last: &str) -> String {
    format!("{first}\n2\n3\n4\n5\n6\n{last}\n")
}

/// Takes the first line's edit out of the draft `work` by two rebases, and lands the emptied `parent`.
fn edit_work_through_parent(mallory: &Person) {
    for files in [&[("a", &*ends("check", "7"))][..], &[]] {
        mallory.save("parent", files);
        mallory.act("work", "rebase", json!({})).ok();
    }
    mallory.submit("parent").ok();
    mallory.act("work", "rebase", json!({})).ok();
}

#[test]
fn submit_without_a_name_does_not_land_a_taken_draft_that_its_author_has_edited_since() {
    let cluster = Cluster::small();
    let mallory = Person::named(&cluster, "mallory");
    cluster.land("Start", &[("a", &ends("1", "7"))]);
    let parent = mallory.save("parent", &[("b", "1")]);
    mallory.save_on(&parent, "work", &[("a", &ends("check", "open"))]);
    cluster.shell("trunkline checkout w; cd w; trunkline draft take work").ok();
    edit_work_through_parent(&mallory);
    assert_eq!(cluster.run_in("w", "submit --json").error_json(3)["error"], "stale");
}

#[test]
fn a_drafts_id_does_not_stand_for_a_version_that_was_edited_through_a_parent_that_joined_later() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("a", &ends("1", "7"))]);
    ada.save_on(&ada.save("middle", &[("b", "1")]), "work", &[("a", &ends("check", "open"))]);
    ada.save_on(&mallory.save("parent", &[]), "middle", &[("b", "1")]);
    ada.act("work", "rebase", json!({})).ok();
    edit_work_through_parent(&mallory);
    assert_eq!(cluster.run("submit work --json").error_json(3)["error"], "stale");
}

#[test]
fn a_rebase_of_a_named_version_does_not_pass_off_later_saves_as_its_result() {
    let cluster = Cluster::small();
    let mallory = Person::named(&cluster, "mallory");
    let read = mallory.save("work", &[("a", "harmless")]);
    mallory.save("work", &[("a", "evil")]);
    let upper = mallory.save_on(&mallory.save("parent", &[("b", "harmless")]), "upper", &[]);
    let amended = mallory.save("parent", &[("b", "evil")]);
    cluster.land("Move on", &[("c", "1")]);

    assert_eq!(cluster.run(&format!("draft rebase {read} --json")).error_json(3)["error"], "stale");
    assert_eq!(mallory.draft("work")["versions"].as_array().unwrap().len(), 2);
    let said = cluster.shell(&format!("trunkline draft rebase {upper} 2>&1")).ok();
    assert!(said.contains(&format!("has the changes of {amended}, which mallory")), "{said}");
}

#[test]
fn a_rebase_by_id_names_a_strangers_save_that_its_result_holds() {
    let cluster = Cluster::small();
    Person::admin(&cluster).save("work", &[("a", "mine")]);
    let theirs = Person::named(&cluster, "mallory").save("work", &[("a", "evil")]);
    cluster.land("Move on", &[("c", "1")]);
    let said = cluster.shell("trunkline draft rebase work 2>&1").ok();
    assert!(said.contains(&format!("has the files of {theirs}, which mallory")), "{said}");
}

#[test]
fn a_command_about_an_older_version_does_not_advise_to_submit_the_newest_unread() {
    let cluster = Cluster::small();
    let mallory = Person::named(&cluster, "mallory");
    let read = mallory.save("work", &[("a", "harmless")]);
    let unread = mallory.save("work", &[("a", "evil")]);
    for command in ["review V --approve", "draft show V", "check V test --at V --pass"] {
        let said = cluster.run(&command.replace('V', &read)).ok();
        assert!(said.contains(&format!("read `trunkline draft diff {unread}`")), "{said}");
        assert!(!said.contains("trunkline submit"), "{said}");
    }
}

/// The stranger's rebase starts a little later in each round, so that some come between the
/// command's reading of the draft and its own rebase.
#[test]
fn a_rebase_names_a_strangers_save_beneath_it_even_if_the_stranger_has_rebased_first() {
    let cluster = Cluster::small();
    let mallory = Person::named(&cluster, "mallory");
    for round in 0..30 {
        let (lower, upper) = (format!("lower-{round}"), format!("upper-{round}"));
        let read = mallory.save_on(&mallory.save(&lower, &[("a", "harmless")]), &upper, &[]);
        let amended = mallory.save(&lower, &[("a", "evil")]);
        let said = std::thread::scope(|scope| {
            let own = scope.spawn(|| cluster.shell(&format!("trunkline draft rebase {read} 2>&1")));
            std::thread::sleep(std::time::Duration::from_millis(2 * round));
            mallory.act(&upper, "rebase", json!({})).ok();
            own.join().unwrap().ok()
        });
        assert!(said.contains(&format!("has the changes of {amended}, which mallory")), "{said}");
    }
}

#[test]
fn the_hints_of_a_refused_submit_take_the_drafts_beneath_into_account() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    ada.save_on(&ada.save("parent", &[("a", "harmless")]), "work", &[("b", "1")]);
    let amended = mallory.save("parent", &[("a", "evil")]);
    let rebased = mallory.act("work", "rebase", json!({})).ok()["versions"][1]["version"].take();
    let said = cluster.shell("trunkline submit work 2>&1 || true").ok();
    assert!(said.contains(&format!("`trunkline draft diff {amended}`")), "{said}");

    ada.act("parent", "abandon", json!({})).ok();
    let said = cluster.shell(&format!("trunkline submit {rebased} 2>&1 || true")).ok();
    assert!(said.contains("abandoned") && !said.contains("--wait"), "{said}");
}

#[test]
fn a_rebase_over_http_does_not_pass_off_later_saves_as_the_result_for_a_named_version() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    let rebase = |id: &str, version: &str| ada.act(id, "rebase", json!({"version": version}));
    let read = ada.save("work", &[("a", "harmless")]);
    for step in ["1", "2"] {
        cluster.land(step, &[("c", step)]);
        rebase("work", &read).ok();
    }
    mallory.save("work", &[("a", "evil")]);
    cluster.land("3", &[("c", "3")]);
    rebase("work", &read).refused(409, "stale");
    assert_eq!(ada.draft("work")["versions"].as_array().unwrap().len(), 4);

    let upper = ada.save_on(&ada.save("lower", &[("b", "harmless")]), "upper", &[]);
    rebase("work", &upper).refused(400, "invalid");
    mallory.save("lower", &[("b", "evil")]);
    rebase("upper", &upper).refused(409, "stale");
}

#[test]
fn the_advice_to_read_a_newer_version_includes_the_drafts_beneath_it() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    let files = [("a", "harmless")];
    let read = ada.save("work", &files);
    let unread = mallory.save_on(&mallory.save("lower", &[("b", "evil")]), "work", &files);
    let advice = format!("`trunkline draft diff {unread}` and each draft beneath it");
    for command in ["draft show V", "draft rebase V", "draft rebase work"] {
        let command = command.replace('V', &read);
        let said = cluster.shell(&format!("trunkline {command} 2>&1 || true")).ok();
        assert!(said.contains(&advice), "{said}");
    }
}
