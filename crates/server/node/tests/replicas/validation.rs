//! A replica believes nothing in a land, an upload or an administrator's request without checking it.

use std::process::Command;

use trunkline_client::Client;
use trunkline_git::{GitError, ImportOptions};
use trunkline_model::{
    Change, ChangeId, Changes, Changeset, ChangesetId, Chunk, ChunkList, ContentId, FileEntry,
    Header, Mode, Object, ObjectKind, RepoPath, Seq, Timestamp, pack_content,
};
use trunkline_protocol::ErrorCode::{self, Forbidden, Invalid, TooLarge};
use trunkline_protocol::{
    AdminReply, AdminRequest, Authorship, GitHeadOffer, Grant, LandRequest, LogRequest,
    PackedObject, Role,
};

use crate::harness::{Cluster, draft, grant, path, request, settled, until};

const MIB: usize = 1 << 20;

async fn verdict(client: &Client, land: LandRequest) -> Result<u64, ErrorCode> {
    client.land(land).await.map(|seq| seq.0).map_err(|refusal| refusal.code)
}

/// A client that holds a new token, which `issuer` has created.
async fn delegate(issuer: &Client, grant: Grant, lifetime_s: u64) -> Result<Client, ErrorCode> {
    match issuer.admin(AdminRequest::CreateToken { grant, lifetime_s, retry_id: None }).await {
        Ok(AdminReply::Token(token)) => Ok(issuer.with_token(&token).unwrap()),
        Ok(_) => panic!("the reply holds no token"),
        Err(refusal) => Err(refusal.code),
    }
}

fn land_of(id: &str, base: u64, changes: Vec<Change>, objects: Vec<Object>) -> LandRequest {
    let objects = objects.into_iter().map(PackedObject::from).collect();
    LandRequest {
        base: Seq(base),
        base_id: None,
        stack: vec![draft(id, changes)],
        objects,
        ..Default::default()
    }
}

fn one_file(name: &str, content: &str, mode: Mode) -> LandRequest {
    let (file, objects) = pack_content(content.as_bytes(), mode);
    land_of("one", 0, vec![Change::write(path(name), file)], objects)
}

fn by(author: &str, time: i64, mut land: LandRequest) -> LandRequest {
    land.stack[0].authorship =
        Some(Authorship { author: author.into(), time: Timestamp(time), merged_commits: None });
    land
}

/// Writes `to` with a note that it comes from `from`, and deletes the other paths.
fn copy(base: u64, from: &str, to: &str, deleted: &[&str]) -> LandRequest {
    let (file, objects) = pack_content(b"copied", Mode::File);
    let written = Change { copied_from: Some(path(from)), ..Change::write(path(to), file) };
    let changes = deleted.iter().map(|name| Change::delete(path(name))).chain([written]);
    land_of(&format!("{from} to {to}"), base, changes.collect(), objects)
}

/// A file made of chunks of zeros with these sizes. `padding` follows the encoded chunk list.
fn zeros(sizes: &[usize], padding: &[u8]) -> (FileEntry, Vec<Object>) {
    let mut objects: Vec<Object> = Vec::new();
    let mut chunk = |&size: &usize| {
        if objects.last().is_none_or(|last| last.plain_len() != size) {
            objects.extend(pack_content(&vec![0; size], Mode::File).1);
        }
        Chunk { blob: objects.last().unwrap().id(), size: size as u32 }
    };
    let list = postcard::to_stdvec(&ChunkList(sizes.iter().map(&mut chunk).collect())).unwrap();
    let (kind, list) = (ObjectKind::ChunkList, [&list, padding].concat());
    let packed = [&[kind as u8][..], &(list.len() as u32).to_le_bytes(), &list].concat();
    let id = kind.id_of(&list);
    objects.push(Object::verify(id, packed.into()).unwrap());
    let size = sizes.iter().sum::<usize>() as u64;
    (FileEntry { content: ContentId(id.0), size, mode: Mode::File }, objects)
}

fn copies_of(count: usize, (file, objects): (FileEntry, Vec<Object>)) -> LandRequest {
    let changes = (0..count).map(|n| Change::write(path(&format!("f{n}")), file));
    land_of("copies", 0, changes.collect(), objects)
}

#[tokio::test]
async fn what_git_cannot_check_out_is_refused() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    let names =
        ["x/.GIT/config", "y/git~1/a", "y/.git./a", ".git ", ".git::$X", "a\\.git", ".g\u{200c}it"];
    for name in names {
        assert_eq!(verdict(client, one_file(name, "", Mode::File)).await, Err(Invalid), "{name}");
    }
    for name in [".gitmodules", "a/.GitModules", "gitmod~1", ".gitmodules/link"] {
        let link = one_file(name, "target", Mode::Symlink);
        assert_eq!(verdict(client, link).await, Err(Invalid), "{name}");
    }
    for commit in ["a".repeat(64), "A".repeat(40), "0".repeat(40)] {
        let link = one_file("library", &commit, Mode::Gitlink);
        assert_eq!(verdict(client, link).await, Err(Invalid), "{commit}");
    }
    let harmless = [".gitmodules", ".gitignore", "a.git/b", "git~2", "a\\b", "a\\\\..\\b", "con"];
    assert_eq!(verdict(client, request("good", 0, &harmless.map(|name| (name, "")))).await, Ok(1));
}

#[tokio::test]
async fn what_git_fsck_refuses_cannot_land() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    let (module, line) = ("[submodule \"x\"]\nurl = -oProxyCommand=evil\n", "x".repeat(3000));
    let long_text = "*.c text\n".repeat(300_000);
    let files = [
        (".gitmodules/file", ""),
        ("a/.gitattributes/file", ""),
        (".git\u{ffff}", ""),
        ("a/.gitmodules", module),
        ("GITMOD~1", module),
        (".gitattributes", &line),
        (".gitattributes", &format!("{long_text}{line}")),
    ];
    for (name, text) in files {
        let land = request("bad", 0, &[(name, text)]);
        assert_eq!(verdict(client, land).await, Err(Invalid), "{name}");
    }
    let (file, objects) = pack_content(b"", Mode::File);
    let write = Change::write(RepoPath::new(&b".git\xff/config"[..]).unwrap(), file);
    assert_eq!(verdict(client, land_of("bad", 0, vec![write], objects)).await, Err(Invalid));
    let link = one_file(".gitattributes", &"a".repeat(40), Mode::Gitlink);
    assert_eq!(verdict(client, link).await, Err(Invalid));

    // A text is checked under its new name even if it has landed under another.
    let mut good = request("good", 0, &[(".gitattributes", &*long_text), ("harmless", module)]);
    client.upload(std::mem::take(&mut good.objects)).await.unwrap();
    assert_eq!(verdict(client, good).await, Ok(1));
    let copied =
        LandRequest { objects: Vec::new(), ..request("bad", 1, &[(".gitmodules", module)]) };
    let refusal = client.land(copied).await.unwrap_err();
    assert!(refusal.message.contains("Git would refuse"), "{refusal}");
}

#[tokio::test]
async fn messages_authors_and_times_must_fit_in_a_git_commit() {
    let cluster = Cluster::start(1).await;
    let (client, land) = (&cluster.client, one_file("a", "", Mode::File));
    let mut with_nul = land.clone();
    with_nul.stack[0].message = "shown\0hidden".into();
    assert_eq!(verdict(client, with_nul).await, Err(Invalid));
    let long = "a".repeat(2000);
    for (author, time) in [("", 0), ("a\nb", 0), (&long, 0), ("ada", -1), ("ada", i64::MAX)] {
        assert_eq!(verdict(client, by(author, time, land.clone())).await, Err(Invalid), "{time}");
    }
    assert_eq!(verdict(client, by("Ada <ada@example.com>", 0, land)).await, Ok(1));
}

#[tokio::test]
async fn a_carried_git_commit_must_be_sound_and_is_kept_in_the_header() {
    let cluster = Cluster::start(1).await;
    let carrying = |raw: &str| {
        let mut land = one_file("a", "", Mode::File);
        (land.stack[0].message, land.stack[0].git_commit) = ("Why".into(), Some(raw.into()));
        land
    };
    let id = "1".repeat(40);
    let sound = format!("tree {id}\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\nWhy");
    let merge = sound.replace("author", &format!("parent {id}\nparent {id}\nauthor"));
    for raw in ["junk", &sound.replace("Why", "Other"), &sound.replace("<a>", "a"), &merge] {
        assert_eq!(verdict(&cluster.client, carrying(raw)).await, Err(Invalid), "{raw}");
    }
    assert_eq!(verdict(&cluster.client, carrying(&sound)).await, Ok(1));
    let newest = trunkline_protocol::LogRequest { from: Seq(1), path: RepoPath::root(), limit: 1 };
    let extensions = &cluster.client.log(newest).await.unwrap()[0].header.extensions;
    assert_eq!(extensions.get(trunkline_model::Extensions::GIT_COMMIT), Some(sound.as_bytes()));
}

#[tokio::test]
async fn only_an_import_may_use_a_change_id_that_starts_with_git() {
    let cluster = Cluster::start(1).await;
    let squat = request(&format!("git:{}", "a".repeat(40)), 0, &[("src/a", "")]);
    let writer = delegate(&cluster.client, grant("w", Role::Land, &[]), 600).await.unwrap();
    let limited = delegate(&cluster.client, grant("l", Role::Admin, &["src"]), 600).await.unwrap();
    for client in [&writer, &limited, &cluster.client] {
        assert_eq!(verdict(client, squat.clone()).await, Err(Forbidden));
    }
    assert_eq!(verdict(&limited, by("ada", 1, squat.clone())).await, Err(Forbidden));
    assert_eq!(verdict(&cluster.client, by("ada", 1, squat)).await, Ok(1));
}

#[tokio::test]
async fn a_rename_must_delete_its_source_in_the_same_changeset() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    client.land(request("start", 0, &[("a", "1"), ("b", "2")])).await.unwrap();
    for (from, to) in [("a", "new"), ("absent", "new"), ("a", "a"), ("a", "b")] {
        assert_eq!(verdict(client, copy(1, from, to, &[])).await, Err(Invalid), "{from} to {to}");
    }
    assert_eq!(verdict(client, copy(1, "absent", "new", &["absent"])).await, Err(Invalid));
    let mut stack = land_of("delete", 1, vec![Change::delete(path("a"))], Vec::new());
    let later = copy(1, "a", "new", &[]);
    stack.stack.extend(later.stack);
    stack.objects = later.objects;
    assert_eq!(verdict(client, stack).await, Err(Invalid));
    assert_eq!(verdict(client, copy(1, "a", "new", &["a"])).await, Ok(2));
    // An import also records copies, whose source stays.
    assert_eq!(verdict(client, by("ada", 1, copy(2, "b", "c", &[]))).await, Ok(3));
}

#[tokio::test]
async fn a_rename_onto_an_existing_file_does_not_hide_its_history() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    client.land(request("start", 0, &[("a", "1"), ("b", "2"), ("victim", "3")])).await.unwrap();
    client.land(copy(1, "a", "victim", &["a"])).await.unwrap();
    client.land(copy(2, "b", "new", &["b"])).await.unwrap();
    for limit in [1, 10] {
        for (name, source) in [("victim", None), ("new", Some(path("b")))] {
            let history = LogRequest { from: Seq(3), path: path(name), limit };
            assert_eq!(client.revisions(history).await.unwrap()[0].source, source);
        }
    }
}

#[tokio::test]
async fn a_chunk_list_may_not_be_padded() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    let padded = [
        zeros(&[MIB, MIB, 0], b""),
        zeros(&[&[0; 1000][..], &[MIB, MIB]].concat(), b""),
        zeros(&[1024; 2048], b""),
        zeros(&[MIB, MIB], &[0; 1000]),
    ];
    for (file, objects) in padded {
        let list = PackedObject::from(objects.last().unwrap().clone());
        assert_eq!(client.upload(vec![list]).await.unwrap_err().code, Invalid);
        assert_eq!(verdict(client, copies_of(1, (file, objects))).await, Err(Invalid));
    }
    assert_eq!(verdict(client, copies_of(1, zeros(&[MIB, MIB, 1], b""))).await, Ok(1));
}

#[tokio::test]
async fn a_small_request_cannot_land_terabytes() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    assert_eq!(verdict(client, copies_of(1, zeros(&[MIB; 50 << 10], b""))).await, Err(TooLarge));
    assert_eq!(verdict(client, copies_of(1000, zeros(&[MIB; 1024], b""))).await, Err(TooLarge));
    let blob = pack_content(&vec![0; MIB], Mode::File);
    assert_eq!(verdict(client, copies_of(40_000, blob)).await, Err(TooLarge));
    assert_eq!(verdict(client, copies_of(2, zeros(&[MIB; 1024], b""))).await, Ok(1));
}

#[tokio::test]
async fn an_admin_token_with_paths_gives_away_no_more_than_it_has() {
    let cluster = Cluster::start(1).await;
    let team = delegate(&cluster.client, grant("team", Role::Admin, &["src"]), 600).await.unwrap();
    let wider = [
        grant("x", Role::Admin, &[]),
        grant("x", Role::Admin, &["src"]),
        grant("x", Role::Land, &[]),
        grant("x", Role::Land, &["src/a", "src2"]),
        grant("cache:x", Role::Read, &[]),
    ];
    for grant in wider {
        assert_eq!(delegate(&team, grant, 60).await.err(), Some(Forbidden));
    }
    let name = || "r0".to_owned();
    for request in [
        AdminRequest::RevokeToken { name: name() },
        AdminRequest::AddReplica { name: name(), address: "localhost:1".into() },
        AdminRequest::RemoveReplica { name: name() },
        AdminRequest::RewriteRecord,
        AdminRequest::RewriteRecordOfCurrentDisk,
    ] {
        assert_eq!(team.admin(request).await.err().map(|refusal| refusal.code), Some(Forbidden));
    }
    let ada = delegate(&team, grant("ada", Role::Land, &["src/a"]), 60).await.unwrap();
    assert_eq!(verdict(&ada, request("1", 0, &[("src/a/b", "")])).await, Ok(1));
}

#[tokio::test]
async fn revoking_an_admin_token_with_paths_revokes_the_tokens_that_it_created() {
    let cluster = Cluster::start(3).await;
    let team = delegate(&cluster.client, grant("team", Role::Admin, &["src"]), 600).await.unwrap();
    let child = delegate(&team, grant("ada", Role::Land, &["src"]), 600).await.unwrap();
    let namesake = delegate(&cluster.client, grant("ada", Role::Land, &[]), 600).await.unwrap();
    assert_eq!(verdict(&child, request("1", 0, &[("src/a", "")])).await, Ok(1));

    assert!(cluster.client.admin(AdminRequest::RevokeToken { name: "team".into() }).await.is_ok());
    let land = request("2", 1, &[("src/b", "")]);
    assert_eq!(verdict(&child, land.clone()).await, Err(ErrorCode::Unauthenticated));
    assert_eq!(
        until(async || child.view(Seq(1)).await.err()).await.code,
        ErrorCode::Unauthenticated
    );
    assert_eq!(verdict(&namesake, land).await, Ok(2));
}

#[tokio::test]
async fn an_admin_token_with_paths_cannot_land_unnoticed_under_another_name() {
    let cluster = Cluster::start(1).await;
    let team = delegate(&cluster.client, grant("team", Role::Admin, &["src"]), 600).await.unwrap();
    let namesake = delegate(&team, grant("ada", Role::Land, &["src"]), 600).await.unwrap();
    assert_eq!(verdict(&namesake, request("1", 0, &[("src/a", "")])).await, Ok(1));
    let newest = LogRequest { from: Seq(1), path: RepoPath::root(), limit: 1 };
    let header = cluster.client.log(newest).await.unwrap().remove(0).header;
    assert_eq!((header.author.as_str(), header.landed_by.as_str()), ("team/ada", "team"));
}

#[tokio::test]
async fn a_token_expires_with_the_token_that_created_it() {
    let cluster = Cluster::start(1).await;
    let child = until(async || {
        let parent = delegate(&cluster.client, grant("brief", Role::Admin, &[]), 2).await.unwrap();
        delegate(&parent, grant("child", Role::Admin, &[]), u64::MAX).await.ok()
    })
    .await;
    let refusal = until(async || child.status().await.err()).await;
    assert!(refusal.message.contains("expired"), "{refusal}");
}

#[tokio::test]
async fn malformed_admin_requests_are_refused() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    let too_many = Grant { paths: vec![path("some/folder"); 5000], ..grant("x", Role::Land, &[]) };
    for grant in [grant("x", Role::Read, &["src"]), grant("", Role::Read, &[]), too_many] {
        assert_eq!(delegate(client, grant, 60).await.err(), Some(Invalid));
    }
    for (name, address) in [("", "a:1"), ("a\nb", "a:1"), ("a", ""), ("a", "a"), ("a", "a:99999")] {
        let request = AdminRequest::AddReplica { name: name.into(), address: address.into() };
        assert_eq!(client.admin(request).await.err().map(|refusal| refusal.code), Some(Invalid));
    }
}

/// A changeset as a server without today's checks would have accepted it from the token `mallory`.
fn old_changeset(change_id: &str, changes: Vec<Change>) -> Changeset {
    let header = Header {
        change_id: ChangeId::new(change_id).unwrap(),
        author: "mallory".into(),
        landed_by: "mallory".into(),
        time: Timestamp(1),
        message: "with\0nul".into(),
        extensions: Default::default(),
    };
    Changeset { parent: ChangesetId::ROOT, header, changes: Changes::new(changes).unwrap() }
}

/// Runs a script in a new Git repository in `folder`, and gives what it printed.
fn git_script(folder: &tempfile::TempDir, script: &str) -> String {
    let prelude = "export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=ada; git init -q -b main";
    let mut bash = Command::new("bash");
    let output = bash.args(["-ec", &format!("{prelude}; {script}")]).current_dir(folder).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[tokio::test]
async fn an_old_history_with_refused_files_can_be_restored_read_exported_and_cleaned() {
    let files = [
        ("good", "text".to_owned(), Mode::File),
        ("x/.GIT/config", "text".to_owned(), Mode::File),
        (".gitmodules", "target".to_owned(), Mode::Symlink),
        ("library", "a".repeat(64), Mode::Gitlink),
    ];
    let (mut changes, mut objects) = (Vec::new(), Vec::new());
    for (name, content, mode) in &files {
        let (file, packed) = pack_content(content.as_bytes(), *mode);
        changes.push(Change::write(path(name), file));
        objects.extend(packed);
    }
    let cluster =
        Cluster::create(1, &[(old_changeset("old", changes), objects)]).await.started().await;
    let client = &cluster.client;
    assert_eq!(crate::harness::cat(client, 1, "x/.GIT/config").await.unwrap(), "text");

    let (folder, mut stream) = (tempfile::TempDir::new().unwrap(), Vec::new());
    let report = trunkline_git::export(client, &mut stream, &|_| {}).await.unwrap();
    assert_eq!(report.skipped.len(), 3);
    std::fs::write(folder.path().join("stream"), stream).unwrap();
    let script =
        "git fast-import --quiet < stream; git fsck --strict; git reset -q --hard; git ls-files";
    assert_eq!(git_script(&folder, script), "good");

    let deletions = report.skipped.into_iter().map(Change::delete).collect();
    assert_eq!(verdict(client, land_of("clean", 1, deletions, Vec::new())).await, Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_does_not_take_a_squatted_change_id_for_its_commit() {
    let folder = tempfile::TempDir::new().unwrap();
    let commit = git_script(&folder, "echo 1 > a; git add a; git commit -qm one; git rev-parse @");
    let squat = old_changeset(&format!("git:{commit}"), Vec::new());
    let cluster = Cluster::create(1, &[(squat, Vec::new())]).await.started().await;
    let options = ImportOptions {
        branches: Vec::new(),
        tags: false,
        path: folder.path().into(),
        reference: "HEAD".into(),
        prefix: Default::default(),
        copy_search: None,
        skip_invalid_files: false,
    };
    let outcome = trunkline_git::import(&cluster.client, &options, &|_| {}, &|_| {}).await;
    assert!(matches!(outcome, Err(GitError::Diverged { agreed: Seq(0), .. })), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_git_gateway_records_an_offered_head() {
    let cluster = Cluster::create(1, &[]).await.started().await;
    let admin = cluster.only(0);
    admin.land(one_file("a", "text", Mode::File)).await.unwrap();
    let offer = GitHeadOffer { repository: [1; 16], seq: Seq(1) };
    let limited = delegate(&admin, grant("lead", Role::Admin, &["team"]), 600).await.unwrap();
    for (issuer, name) in [(&admin, "ada"), (&limited, "git:fake")] {
        let reader = delegate(issuer, grant(name, Role::Read, &[]), 60).await.unwrap();
        assert_eq!(reader.offer_git_head(offer).await.unwrap_err().code, Forbidden);
    }
    let gateway = delegate(&admin, grant("git:real", Role::Read, &[]), 60).await.unwrap();
    assert_eq!(until(async || gateway.offer_git_head(offer).await.unwrap()).await, Seq(1));
}

/// A land of three new files of almost 8 GiB.
fn huge(number: usize) -> LandRequest {
    let file = |part| zeros(&vec![MIB; 8192 - 3 * number - part], &[]);
    let (files, objects): (Vec<_>, Vec<_>) = (0..3).map(file).unzip();
    let write = |(part, file)| Change::write(path(&format!("{number}/{part}")), file);
    let changes = files.into_iter().enumerate().map(write).collect();
    land_of(&format!("huge-{number}"), 0, changes, objects.concat())
}

#[tokio::test(flavor = "multi_thread")]
async fn lands_are_not_paced_for_a_git_gateway() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].git_gateways = vec!["https://gateway".into()];
    let cluster = cluster.started().await;
    let ada = delegate(&cluster.only(0), grant("ada", Role::Land, &[]), 600).await.unwrap();
    for number in 0..3 {
        assert_eq!(verdict(&ada, huge(number)).await, Ok(number as u64 + 1));
    }
    // These commits change over 2 GiB of Git's trees.
    let (file, objects) = pack_content(b"", Mode::File);
    let write = |n: usize| Change::write(path(&format!("big/{n:0248}")), file);
    let mut land = land_of("fill", 0, (0..7600).map(write).collect(), objects);
    land.stack.extend((0..1200).map(|n| draft(&format!("edit-{n}"), vec![write(7600 + n)])));
    assert_eq!(settled(async || ada.land(land.clone()).await).await, Ok(Seq(1204)));
}

#[tokio::test]
async fn a_copy_of_a_withdrawn_land_is_refused() {
    let cluster = Cluster::start(1).await;
    let (client, retry_id) = (&cluster.client, Some(trunkline_protocol::new_retry_id()));
    let level = async || Some(client.status().await.ok()?.feature_levels?.cluster);
    until(async || level().await.filter(|level| *level >= 6)).await;
    assert_eq!(verdict(client, LandRequest { retry_id, ..Default::default() }).await, Err(Invalid));
    let land = one_file("secret", "password", Mode::File);
    verdict(client, LandRequest { retry_id, ..land.clone() }).await.unwrap_err();
    assert_eq!(verdict(client, land).await, Ok(1));
}

#[tokio::test]
async fn a_repeated_request_creates_one_token_and_revokes_no_later_one() {
    let cluster = Cluster::start(1).await;
    let create = async |id: &str, role| {
        let (grant, retry_id) = (grant("ada", role, &[]), Some(trunkline_model::RetryId::of(id)));
        match cluster
            .client
            .admin(AdminRequest::CreateToken { grant, lifetime_s: 600, retry_id })
            .await
        {
            Ok(AdminReply::Token(token)) => trunkline_auth::claimed_caller(&token).unwrap().serial,
            _ => panic!("no token was created"),
        }
    };
    let retry_id = Some(trunkline_model::RetryId::of("revoke"));
    let revoke = AdminRequest::RevokeTokenAndWait { name: "ada".into(), retry_id };
    let first = create("first", Role::Read).await;
    assert_eq!(create("first", Role::Read).await, first);
    assert_ne!(create("first", Role::Land).await, first);
    assert!(cluster.client.admin(revoke.clone()).await.is_ok());
    let later = create("later", Role::Read).await;
    assert!(cluster.client.admin(revoke).await.is_ok());

    let Ok(AdminReply::Tokens(listed)) =
        cluster.client.admin(AdminRequest::ListTokens { after: None }).await
    else {
        panic!("no tokens were listed")
    };
    let valid = listed.items.iter().filter(|token| !token.is_revoked);
    assert_eq!(Vec::from_iter(valid.map(|token| token.serial)), [Some(later)]);
    assert_eq!(cluster.client.audit_events(1).await.unwrap().len(), 4);
}
