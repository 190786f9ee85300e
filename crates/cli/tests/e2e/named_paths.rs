//! A path or a parameter that narrows a read means what the caller typed, or is refused.

use crate::harness::Cluster;

#[test]
fn the_log_of_a_folder_follows_most_of_its_files_through_a_land_of_several_pages() {
    let cluster = Cluster::small();
    let lands = "trunkline checkout work --method plain; cd work; mkdir api server
        seq -f 'api %g' 2000 | split -l1 -a4 - api/; trunkline land -m Api
        seq -f 'server %g' 2500 | split -l1 -a4 - server/; trunkline land -m Server
        mv server backend; mv api backend/0; mkdir backend/1
        seq -f 'new %g' 2000 | split -l1 -a4 - backend/1/; trunkline land -m Move";
    cluster.shell(lands).ok();
    let log = cluster.run("log --json backend").json();
    let numbers = log["lands"].as_array().unwrap().iter().map(|land| &land["seq"]);
    assert_eq!(Vec::from_iter(numbers), [3, 2]);
}

#[test]
fn a_range_refuses_a_pattern_and_names_a_path_that_it_cannot_find() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("app/a", "1"), ("pages/[id].js", "1")]);
    cluster.land("Edit", &[("app/a", "2")]);
    for command in ["trunkline diff --from 1 --to 2", "trunkline log 1..2"] {
        let pattern = cluster.shell(&format!("{command} 'app/*'"));
        assert_eq!(pattern.code(), 2, "{pattern}");
        assert!(pattern.to_string().contains("looks like a pattern"), "{pattern}");
        for (path, is_named) in [("ap", true), ("'pages/[id].js'", false)] {
            let answer = cluster.shell(&format!("{command} {path}"));
            let outcome = (answer.code(), answer.to_string().contains("\"ap\""));
            assert_eq!(outcome, (is_named.into(), is_named), "{answer}");
        }
    }
}

#[test]
fn a_range_cannot_start_at_a_number_that_has_not_landed() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "1")]);
    let log = cluster.run("log 99..head");
    assert!(log.code() != 0 && log.to_string().contains("99"), "{log}");
}

#[test]
fn a_search_from_the_root_matches_its_globs_from_the_root() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("app/src/a", "needle\n"), ("lib/src/b", "needle\n")]);
    let search = "trunkline checkout work >/dev/null; cd work/app
        test \"$(trunkline grep -l -g '*/src/*' needle :/ | xargs)\" = 'src/a ../lib/src/b'";
    cluster.shell(search).ok();
}

#[test]
fn a_search_goes_up_from_the_target_of_a_link() {
    let cluster = Cluster::small();
    let files = [("app/BUILD", "name=app\n"), ("lib/BUILD", "name=lib\n"), ("lib/src/a", "a\n")];
    cluster.land("Start", &files);
    let search = "trunkline checkout work; cd work; ln -s ../lib/src app/shared
        test $(trunkline grep name app/shared/../BUILD) = name=lib
        test $(trunkline grep name app/../../work/app/BUILD) = name=app";
    cluster.shell(search).ok();
}

#[test]
fn every_read_of_the_api_refuses_an_unknown_query_parameter() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("1", "a")]);
    let (api, parameter) =
        (cluster.get("cache-1", "/openapi.json").json(), regex::Regex::new(r"\{.*?\}").unwrap());
    let routes = api["paths"].as_object().unwrap().iter();
    let reads = routes.filter(|(route, it)| route.starts_with("/v1/") && it["get"].is_object());
    let answer = |(route, _): (&String, _)| {
        let route = parameter.replace_all(&route.replace("{name}", "stable"), "1").into_owned();
        (cluster.get("cache-1", &format!("{route}?unheard_of=1")), route)
    };
    let answers = Vec::from_iter(reads.map(answer));
    assert!(answers.len() > 15);
    for (answer, route) in answers {
        assert_eq!(answer.status, 400, "{route}");
        let error = answer.json().to_string();
        assert!(error.contains("unheard_of") || error.contains("query"), "{route}: {error}");
    }
}
