//! A gateway that starts from the Git index gives the same answers as one that derived every land.

use rustix::process::Signal;
use trunkline_client::{Client, Config};
use trunkline_model::{Change, ChangeId, Changes, Mode, Seq, Timestamp, pack_content};
use trunkline_protocol::{
    Authorship, ErrorCode, GitIndexPage, GitIndexReply, GitIndexRequest, IndexedCommit,
    LandRequest, NewChangeset,
};

use super::for_git;
use super::ids::OLD_REPOSITORY;
use crate::harness::{Cluster, wait_until};

/// 1,100 commits that fill one page of the index. Files are edited, deleted and replaced by folders.
const LONG_HISTORY: &str = r#"
    git init -q -b main old
    write() { printf 'M %s inline %s\ndata <<END\n%s\nEND\n' "$@"; }
    for n in $(seq 1100); do
        printf 'commit refs/heads/main\ncommitter Ada <ada@example.com> %d +0000\n' $((1700000000 + n))
        printf 'data <<END\nCommit %d\nEND\n' $n
        write 100644 part-$((n % 7))/folder-$((n % 3))/file-$((n % 5)) $n
        case $((n % 90)) in
            10) write 100755 shape $n ;;
            40) echo 'D shape'; write 120000 shape/link $n; printf 'M 160000 %040d module\n' $n ;;
            70) printf 'D shape\nD module\nD part-3\n' ;;
        esac
    done | git -C old fast-import --quiet
    trunkline import git old"#;

/// A release branch and two tags in the old history.
const RELEASES: &str = "
    git clone -q $GIT/trunk.git whole; cd whole; git checkout -qb release main~900; git push -q origin release
    for n in 1 2 3; do echo $n > fix; git add fix; git commit -qm \"Fix $n\"; done; git push -q origin release
    git tag -am Old old main~700; git tag fixed release~1; git push -q origin old fixed";

const DERIVED: &str = "trunkline_git_commits_derived_total";

/// The first gateway has derived every land, and has indexed a page. The second has not been used.
fn indexed_cluster() -> Cluster {
    let cluster = for_git(Cluster::with("--replicas 1 --caches 1 --git-gateways 2"));
    cluster.shell(LONG_HISTORY).ok();
    cluster.shell(RELEASES).ok();
    let expected = [1024, (1 << IndexedCommit::HEIGHT_BITS) + 203];
    wait_until("the commits are indexed", || {
        cluster.ask_index(GitIndexRequest::Tips).positions == expected
    });
    cluster
}

impl Cluster {
    fn try_index(&self, token: &str, request: GitIndexRequest) -> Result<GitIndexReply, ErrorCode> {
        let client = Client::new(Config::new(&self.manifest().url, token)).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(client.git_index(request)).map_err(|error| error.code)
    }

    fn ask_index(&self, request: GitIndexRequest) -> GitIndexReply {
        let token = std::fs::read_to_string(self.path("cluster/git-1/token")).unwrap();
        self.try_index(&token, request).unwrap()
    }

    /// Runs a script in an empty folder. `$URL` is the whole trunk at this gateway.
    fn against(&self, gateway: &str, script: &str) -> String {
        let url = self.git_url(gateway, &self.manifest().token);
        self.shell(&format!("rm -rf case; mkdir case; cd case; URL={url}/trunk.git; {script}")).ok()
    }

    fn renew(&self, gateway: &str) {
        self.wipe(gateway);
        self.restart();
    }
}

#[test]
fn every_kind_of_fetch_gets_the_same_objects_from_a_new_gateway() {
    let cluster = indexed_cluster();
    let moved = |flags, then| {
        format!("git clone -q {flags} $GIT/trunk.git .; git remote set-url origin $URL; {then}")
    };
    for fetch in [
        "git clone -q --mirror $URL .",
        "git clone -q --depth 1 --no-single-branch $URL .; git fetch -q --deepen 300",
        "git clone -q --depth 2 -b old $URL .; git fetch -q origin main:main",
        "git clone -q --shallow-since 1700000400 $URL .",
        "git clone -q --filter=tree:0 $URL .; git checkout -q main~555",
        "git init -q; git fetch -q --depth 1 $URL $(git -C ../old rev-parse main~333):refs/heads/by-id",
        &moved("--depth 1 -b fixed", "git fetch -q --depth 1 origin main:main"),
        &moved(
            "--filter=blob:none",
            "git checkout -q release; git checkout -q HEAD~2; git checkout -q old",
        ),
        &moved("--filter=tree:1", "git checkout -q main~1050"),
    ] {
        cluster.renew("git-2");
        let script = format!(
            "{fetch}; git fsck --strict; git show-ref; git cat-file --batch-check --batch-all-objects"
        );
        assert_eq!(cluster.against("git-2", &script), cluster.against("git-1", &script), "{fetch}");
        assert_eq!(cluster.metric("git-2", DERIVED), 1100 - 1024, "{fetch}");
    }
    assert_eq!(cluster.ask_index(GitIndexRequest::Tips).epoch, 0);
}

#[test]
fn a_new_gateway_takes_pushes_that_rely_on_old_objects_and_finds_old_ids() {
    let cluster = indexed_cluster();
    for push in [
        "git checkout -q main~500; touch late; git add late; git commit -qm Late; git push -q origin HEAD:refs/heads/main",
        "git checkout -q release; echo 4 > fix; git commit -qam Fix; git push -q origin release",
        "git tag older main~800; git push -q origin older main~850:refs/heads/legacy",
        // With a bitmap, Git leaves out all that lies behind the advertised commits.
        "git checkout -q main; git repack -adbq; git checkout -q main~650 -- part-2; git commit -qm Back
         git push -q origin HEAD:main",
        "trunkline git-hook; git checkout -q main~600; touch draft; git add draft; git commit -qm Draft
         git push -q origin HEAD:refs/for/main",
"git checkout -q release; touch more; git add more; git commit -qm More; git push -q origin HEAD:refs/for/release",
    ] {
        cluster.renew("git-1");
        cluster.shell(&format!("cd whole; {push}")).ok();
    }
    assert_eq!((cluster.head_seq(), cluster.cat("part-2/folder-0/file-0")), (1102, "450\n".into()));
    cluster.renew("git-1");
    assert_eq!(cluster.show(&cluster.shell("git -C old rev-parse main~123").ok()[..9])["seq"], 977);

    cluster.configure("git-2", "derive_all", true);
    cluster.renew("git-2");
    let list =
        "git init -q; git fetch -q $URL refs/drafts/d1:d1 refs/drafts/d2:d2; git fsck --strict
        git show-ref; git ls-remote --heads --tags $URL";
    assert_eq!(cluster.against("git-1", list), cluster.against("git-2", list));
    assert!(cluster.metric("git-2", DERIVED) > 1100);
}

#[test]
fn a_new_gateway_serves_an_imported_merge_a_commit_of_several_lands_and_a_page_of_several_parts() {
    let cluster = for_git(Cluster::with("--replicas 1 --caches 1 --git-gateways 2"));
    cluster.shell(&format!("({OLD_REPOSITORY}); trunkline import git old")).ok();
    let manifest = cluster.manifest();
    let client = Client::new(Config::new(&manifest.url, &manifest.token)).unwrap();
    let (runtime, split) =
        (tokio::runtime::Runtime::new().unwrap(), format!("git:{}", "1".repeat(40)));
    // Each deep file brings 100 trees.
    let deep =
        (0..300).map(|number| format!("deep/{number}/{}{number}", "a/".repeat(99))).collect();
    let one = |path: &str| vec![path.to_owned()];
    let lands = [
        (format!("{split}:1"), one("x")),
        (split, one("y")),
        ("edit".into(), one("x")),
        ("deep".into(), deep),
    ];
    for (base, (id, paths)) in (5..).zip(lands) {
        let (file, objects) = pack_content(id.as_bytes(), Mode::File);
        let changes = paths.iter().map(|path| Change::write(path.parse().unwrap(), file));
        let changeset = NewChangeset {
            change_id: ChangeId::new(id).unwrap(),
            message: "Imported\n".into(),
            authorship: Some(Authorship {
                author: "Ada".into(),
                time: Timestamp(1),
                merged_commits: None,
            }),
            changes: Changes::new(changes.collect()).unwrap(),
            git_commit: None,
        };
        let objects = objects.into_iter().map(Into::into).collect();
        let request =
            LandRequest { base: Seq(base), stack: vec![changeset], objects, ..Default::default() };
        runtime.block_on(client.land(request)).unwrap();
    }
    cluster.shell("for at in 2 6 7 8; do trunkline tag create at-$at --at $at; done; git ls-remote $GIT/trunk.git").ok();
    wait_until("the commits are indexed", || {
        cluster.ask_index(GitIndexRequest::Tips).positions == [8]
    });
    for script in [
        "git clone -q --bare --filter=blob:none -b at-7 --depth 1 $GIT/trunk.git .; git remote set-url origin $URL; git show at-7:x",
        "git clone -q --single-branch -b at-8 $URL .; git fsck --strict; git log --raw; cat .git/shallow; git ls-remote $URL",
    ] {
        assert_eq!(cluster.against("git-2", script), cluster.against("git-1", script));
    }
    assert_eq!(cluster.ask_index(GitIndexRequest::Tips).epoch, 0);
}

#[test]
fn a_gateway_drops_its_old_trees_and_still_serves_them() {
    let cluster = indexed_cluster();
    let clone = "git clone -q --mirror $URL .; git fsck --strict; git cat-file --batch-check --batch-all-objects";
    let expected = cluster.against("git-1", clone);
    cluster.configure("git-1", "trees_max", 100);
    cluster.stop("git-1", Signal::TERM);
    cluster.restart();
    wait_until("the first database is deleted", || {
        cluster.shell("ls cluster/git-1/data/git/*/trunk-0").ok() == "1\ncurrent\n"
    });
    assert_eq!(cluster.against("git-1", clone), expected);
    cluster.stop("git-1", Signal::KILL);
    cluster.restart();
    assert_eq!(cluster.against("git-1", clone), expected);
}

#[test]
fn a_wrong_index_is_emptied_and_filled_again() {
    let cluster = indexed_cluster();
    let refusal = cluster.try_index(&cluster.manifest().token, GitIndexRequest::Clear(0));
    assert_eq!(refusal, Err(ErrorCode::Forbidden));
    let clone =
        "rm -rf new; git clone -q $GIT/trunk.git new; cd new; git fsck --strict; git show-ref";
    let expected = cluster.shell(clone).ok();
    let right = cluster.ask_index(GitIndexRequest::Commits((1..=1024).collect())).commits;
    let right = Vec::from_iter(right.into_iter().flatten());
    let land = &right[1023].2;

    // This commit agrees with its land and its parent, but has the tree of another land.
    let forged = cluster.shell(
        "cd old; git cat-file commit main~76 | sed \"1c tree $(git rev-parse main~77^{tree})\" |
         git hash-object -t commit --stdin",
    );
    let forged = forged.ok();
    let forged = std::array::from_fn(|at| u8::from_str_radix(&forged[2 * at..][..2], 16).unwrap());
    for mistake in 0..4 {
        let mut commits = Vec::from_iter(right.iter().map(|(commit, ..)| commit.clone()));
        match mistake {
            0 => (commits[1023].id, commits[1023].tree) = (forged, commits[1022].tree),
            1 => commits[500].tree[0] ^= 1,
            2 => commits[1023].boundary = 1000,
            _ => commits[1023].id[0] ^= 1,
        }
        // The last mistake meets a gateway that has derived the commit itself.
        if mistake < 3 {
            cluster.wipe("git-1")
        } else {
            cluster.stop("git-1", Signal::TERM)
        }
        cluster.ask_index(GitIndexRequest::Clear(2 * mistake));
        let (epoch, land) = (2 * mistake + 1, (land.seq, land.id));
        let page = GitIndexPage { epoch, first: 1, land, commits, ..Default::default() };
        cluster.ask_index(GitIndexRequest::Add(page));
        assert_eq!(cluster.ask_index(GitIndexRequest::Tips).positions, [1024]);
        cluster.restart();
        wait_until("the gateway serves a clone", || {
            let run = cluster.shell(clone);
            assert!(run.code() != 0 || run.stdout() == expected, "{run}");
            run.code() == 0
        });
        wait_until("the index is filled again", || {
            let tips = cluster.ask_index(GitIndexRequest::Tips);
            tips.epoch == epoch + 1 && tips.positions.contains(&1024)
        });
    }
}
