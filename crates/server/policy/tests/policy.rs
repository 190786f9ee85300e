//! The rules of `docs/reference/policy.md`, one by one.

use trunkline_model::{
    Actor, ChangeId, ChangesDigest, CheckReport, CheckResult, DraftVersion, RepoPath, Review,
    Revision, Seq, Timestamp, VersionNumber, Vote,
};
use trunkline_policy::{
    DraftReview, Evidence, Exemptions, Policies, Policy, PolicySource, TooManyPolicies,
    TouchedFile, Writer,
};
use trunkline_protocol::Need;

fn policies(files: &[(&str, &str)]) -> Policies {
    let mut policies = Policies::default();
    for (folder, text) in files {
        policies.set(&folder.parse().unwrap(), Some(text), false);
    }
    policies
}

/// `"agent:ada"` is the token `agent`, made for `ada`.
fn actor(name: &str) -> Actor {
    let (name, acts_for) =
        name.split_once(':').map_or((name, None), |(name, of)| (name, Some(of.into())));
    Actor { name: name.into(), acts_for }
}

/// Every file has 100 bytes.
fn judge(policies: &Policies, paths: &str, evidence: Evidence<'_>) -> Vec<String> {
    let mut paths = Vec::<RepoPath>::from_iter(paths.split(' ').map(|path| path.parse().unwrap()));
    paths.sort();
    let files = Vec::from_iter(paths.into_iter().map(|path| TouchedFile::new(path, Some(100))));
    let needs = policies
        .govern(&files, Exemptions::default())
        .needs(&ChangeId::new("id").unwrap(), evidence);
    let describe = |it: Need| {
        format!(
            "{:?} {} of {} from {}",
            it.kind,
            it.check.unwrap_or(it.approvals.unwrap_or(0).to_string()),
            it.paths.join(","),
            it.who.join(",")
        )
    };
    needs.into_iter().map(describe).collect()
}

fn direct(policies: &Policies, name: &str, paths: &str) -> Vec<String> {
    judge(policies, paths, Evidence::Direct(&actor(name), &[], &[]))
}

/// The draft is by `ada`. Its version 3 is a rebase of its version 2.
fn drafted(policies: &Policies, approvers: &[&str], results: &[(&str, u64, bool)]) -> Vec<String> {
    let version = DraftVersion {
        number: VersionNumber(3),
        draft: ChangeId::new("id").unwrap(),
        base: Seq::ZERO,
        parent: None,
        message: String::new(),
        actor: actor("ada"),
        time: Timestamp(0),
        change_count: 1,
        rebase_of: Some(VersionNumber(2)),
        digest: ChangesDigest([0; 32]),
        week: 0,
        merged_authors: None,
        omits_landed_parents: None,
        marks_git_commit: None,
        pushed_commit: None,
    };
    let approval =
        |name: &&str| Review { actor: actor(name), vote: Vote::Approve, version: version.number };
    let report = |&(name, tested, passed): &(&str, u64, bool)| {
        let version = VersionNumber(tested);
        let result = CheckResult {
            name: "test".into(),
            at: Revision::Draft(version),
            passed,
            link: None,
            guard: None,
        };
        CheckReport { actor: actor(name), result, version, full_name: None }
    };
    let (reviews, checks) = (
        Vec::from_iter(approvers.iter().map(approval)),
        Vec::from_iter(results.iter().map(report)),
    );
    let review = DraftReview {
        is_tested_by_queue: false,
        version: &version,
        authors: &["ada".into()],
        people: &Default::default(),
        reviews: &reviews,
        checks: &checks,
    };
    judge(policies, "a", Evidence::Draft(review))
}

const NOTHING: [&str; 0] = [];

#[test]
fn owners_are_inherited_until_a_folder_says_otherwise_but_checks_and_sizes_always_are() {
    let policies = policies(&[
        (
            "",
            "owners = ['root']\napprovals = 2\ndirect = ['bot']\nmax_file_bytes = 99\n[check.lint]\nby = 'ci'",
        ),
        ("a", "owners = ['olga']\nmax_file_bytes = 100"),
        ("a/own", "owners = ['sam']\ninherit = false\n[check.test]\nby = 'ci'"),
    ]);
    let expected = [
        "Approval 1 of a/own/x/y from sam",
        "Approval 2 of a/owner,a/x from olga,root",
        "Approval 2 of ab/x from root",
        "Check lint of a/own/x/y,a/owner,a/x,ab/x from ci",
        "Check test of a/own/x/y from ci",
        "SmallerFile 0 of ab/x from ",
    ];
    assert_eq!(direct(&policies, "ada", "a/own/x/y a/owner a/x ab/x"), expected);
    assert_eq!(direct(&policies, "bot", "a/x"), NOTHING);
    assert_eq!(direct(&policies, "bot", "a/own/x").len(), 3);
}

#[test]
fn approvals_count_people_and_not_tokens() {
    let owned = policies(&[(
        "",
        "owners = ['@team']\napprovals = 2\n[groups]\nteam = ['ada', 'olga', 'bot', 'pat']",
    )]);
    assert_eq!(
        drafted(&owned, &["ada", "olga", "bot:olga", "sam", "@team"], &[]),
        ["Approval 1 of a from pat"]
    );
    assert_eq!(
        drafted(&owned, &["olga", "bot:ada", "helper:pat"], &[]),
        ["Approval 1 of a from bot,pat"]
    );
    assert_eq!(drafted(&owned, &["olga", "pat"], &[]), NOTHING);

    let unowned = policies(&[("", "approvals = 1")]);
    assert_eq!(drafted(&unowned, &["bot:ada"], &[]), ["Approval 1 of a from "]);
    assert_eq!(drafted(&unowned, &["sam"], &[]), NOTHING);
}

#[test]
fn a_group_that_is_gone_or_a_file_that_does_not_parse_lets_nobody_approve() {
    for text in ["owners = ['@gone']", "a syntax from a later version"] {
        assert_eq!(
            drafted(&policies(&[("", text)]), &["sam", "@gone", "@"], &[]),
            ["Approval 1 of a from "]
        );
    }
}

#[test]
fn the_last_result_for_the_newest_tested_version_decides_a_check() {
    let policies = policies(&[("", "[check.test]\nby = '@ci'\n[groups]\nci = ['one', 'two']")]);
    let passes = |results| drafted(&policies, &[], results).is_empty();
    assert!(passes(&[("one", 2, true)]));
    assert!(passes(&[("one", 3, false), ("two", 3, true)]));
    assert!(!passes(&[("one", 3, true), ("two", 3, false)]));
    assert!(!passes(&[("one", 3, false), ("two", 2, true)]));
    assert!(!passes(&[("sam", 3, true)]));
}

#[test]
fn many_policy_files_at_once_need_an_administrator() {
    let policies = policies(&[("elsewhere", "owners = ['olga']")]);
    let paths = |count| Vec::from_iter((10..10 + count).map(|n| format!("{n}/POLICY"))).join(" ");
    assert_eq!(direct(&policies, "ada", &paths(64)), NOTHING);
    assert_eq!(direct(&policies, "ada", &paths(65)), ["Approval 0 of 74/POLICY from "]);
}

#[test]
fn an_error_names_its_line() {
    let error = Policy::parse("owners = ['ada']\naprovals = 2", true).unwrap_err().to_string();
    assert!(error.starts_with("line 2: unknown field `aprovals`"), "{error}");
}

#[test]
fn a_refusal_stays_small_under_policies_that_are_nested_beyond_the_limit() {
    let (mut policies, mut folder) = (Policies::default(), String::from("team"));
    for depth in 0..100 {
        let owners = Vec::from_iter((0..64).map(|n| format!("{depth}-{n}")));
        policies.set(&folder.parse().unwrap(), Some(&format!("owners = {owners:?}")), false);
        folder += "/a";
    }
    let mut files = Vec::new();
    for leaf in 100..300 {
        let text = format!("owners = ['leaf-{leaf}']");
        policies.set(&format!("{folder}/{leaf}").parse().unwrap(), Some(&text), false);
        files.push(TouchedFile::new(format!("{folder}/{leaf}/file").parse().unwrap(), None));
    }
    let (id, lander) = (ChangeId::new("id").unwrap(), actor("ada"));
    let needs = policies
        .govern(&files, Exemptions::default())
        .needs(&id, Evidence::Direct(&lander, &[], &[]));
    assert_eq!(needs.len(), 100);
    assert!(needs.iter().all(|need| need.who.len() == 128));
    assert!(needs[0].who.contains(&"leaf-100".into()), "the nearest owners are listed");
}

#[test]
fn only_an_administrator_can_fill_more_than_half_of_the_room_in_one_part_of_the_trunk() {
    let path = |text: &str| text.parse::<RepoPath>().unwrap();
    let mut before = Policies::default();
    (0..10_000).for_each(|n| before.set(&path(&format!("a/{n}")), Some(""), false));
    let add = |before: &Policies, folder: &str, writer| {
        let mut after = before.clone();
        after.set(&path(folder), Some(""), false);
        after.check_growth(before, &[&path(folder)], writer)
    };
    let both = [path("a"), path("b")];
    let [anyone, limited] = [&[][..], &both].map(|token_paths| Writer::Other { token_paths });
    assert_eq!(add(&before, "a/new", anyone), Err(TooManyPolicies::InPart));
    assert_eq!(add(&before, "b/new", limited), Err(TooManyPolicies::InPart));
    assert_eq!([add(&before, "b/new", anyone), add(&before, "a/7", anyone)], [Ok(()), Ok(())]);

    (0..10_000).for_each(|n| before.set(&path(&format!("b/{n}")), Some(""), false));
    assert_eq!(add(&before, "c", anyone), Err(TooManyPolicies::InTrunk));
    assert_eq!(add(&before, "a/new", Writer::Administrator), Ok(()));
}

#[test]
fn tokens_that_fill_the_room_for_policies_leave_some_for_a_newcomer() {
    let path = |text: &str| RepoPath::new(text).unwrap();
    let by = |writer: &str| PolicySource { writer: Some(writer.into()), ..PolicySource::default() };
    let mut policies = Policies::default();
    for n in 0..20_000 {
        let writer = ["mallory", "trudy", "eve"][n % 3];
        policies.set_from(by(writer), &path(&format!("team-{n}")), Some(""));
    }
    let mut land = |writer: &str, folder: &str| {
        let (mut after, folder) = (policies.clone(), path(folder));
        after.set_from(by(writer), &folder, Some(""));
        after.check_growth(&policies, &[&folder], Writer::Other { token_paths: &[] })?;
        policies = after;
        Ok(())
    };
    assert_eq!(land("mallory", "more"), Err(TooManyPolicies::InTrunk));
    for n in 0..8 {
        assert_eq!(land("ada", &format!("search-{n}")), Ok(()));
    }
    assert_eq!(land("ada", "more"), Err(TooManyPolicies::InTrunk));
    assert_eq!(land("mallory", "search-0"), Err(TooManyPolicies::InTrunk));
    assert_eq!([land("mallory", "team-0"), land("olga", "team-1")], [Ok(()), Ok(())]);
}

#[test]
fn the_last_pattern_of_the_nearest_policy_names_a_files_owners() {
    let pattern = |files: &str, owner: &str| {
        format!("[[pattern]]\r\nfiles = [{files}]\r\nowners = ['{owner}']\r\n")
    };
    let root = pattern("' *.proto', 'a'", "api") + &pattern("'/docs/', '!*.txt'", "writer");
    let policies = policies(&[
        ("", &root),
        ("app", "owners = ['olga']\napprovals = 0"),
        ("lib", &format!("owners = ['olga']\n{}", pattern("'*'", "sam"))),
        ("own", "owners = ['pat']\ninherit = false"),
    ]);
    let expected = [
        "Approval 1 of app/x.proto,deep/er/x.proto from api",
        "Approval 1 of own/x.proto from pat",
        "Approval 1 of lib/x.proto from sam",
        "Approval 1 of docs/x.proto from writer",
    ];
    let paths = "x app/x app/docs/x app/x.proto deep/er/x.proto docs/x.proto docs/x.txt lib/x.proto own/x.proto";
    assert_eq!(direct(&policies, "ada", paths), expected);
    assert_eq!(drafted(&policies, &["writer"], &[]), ["Approval 1 of a from api"]);
    assert_eq!(drafted(&policies, &["api"], &[]), NOTHING);

    // Either file could lift the patterns.
    assert_eq!(
        direct(&policies, "ada", "new/POLICY"),
        ["Approval 1 of new/POLICY from api,writer"]
    );
    assert!(
        direct(&policies, "ada", "POLICY").contains(&"Approval 1 of POLICY from api,writer".into())
    );
    assert!(
        direct(&policies, "ada", "lib/POLICY")
            .contains(&"Approval 1 of lib/POLICY from olga".into())
    );
    for files in ["", "'./api'", r"'api\x'", "'*.{c,h}'", &["'x'"; 65].join(",")] {
        assert!(Policy::parse(&pattern(files, "api"), true).is_err(), "{files}");
    }
}

#[test]
fn a_file_that_is_too_deep_for_the_patterns_above_it_needs_an_override() {
    let policies = policies(&[(
        "a",
        "direct = ['bot']\n[[pattern]]\nfiles = ['**/gen/*']\nowners = ['olga']",
    )]);
    let deep = |top: &str, depth: usize| format!("{}file", format!("{top}/").repeat(depth));
    let need_count = |path: String| direct(&policies, "bot", &path).len();
    assert_eq!([deep("a", 64), deep("a", 65), deep("b", 2000)].map(need_count), [0, 1, 0]);
    let count = |path: &str| policies.count_above(&[TouchedFile::new(path.parse().unwrap(), None)]);
    assert_eq!(["a/file", "b/file"].map(count), [None, Some(0)]);
}
