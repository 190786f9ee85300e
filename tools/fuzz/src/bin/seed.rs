//! Writes valid inputs into `corpus/`, for the fuzzers to start from.

use std::fs;

use trunkline_fuzz::{KEY, commands, sample_land};
use trunkline_git_format::GitKind;
use trunkline_git_format::pack::PackWriter;
use trunkline_git_format::packet::put_line;
use trunkline_model::{
    Changes, Changeset, ChangesetId, FileChange, Mode, Name, Seq, TreeEntry, TreeId, TreeItem,
    TreeNode, TreeShard, pack_content,
};
use trunkline_protocol::wire::{Frame, UploadCall, Wire};
use trunkline_protocol::{
    Error, Grant, Manifest, PopularFiles, PopularFilesRequest, PopularityRank, ReadReport, Role,
};
use trunkline_state::LandRecord;

fn seed(target: &str, input: &[u8]) {
    let folder = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir_all(&folder).unwrap();
    fs::write(format!("{folder}/seed-{}", pack_content(input, Mode::File).0.content), input)
        .unwrap();
}

fn seed_git() {
    let id = "1".repeat(40);
    for request in [
        format!(
            "command=fetch|0001|want {id}|have {id}|deepen 3|filter combine:tree:1+blob:limit=1k|done|0000"
        ),
        "command=ls-refs|0001|symrefs|ref-prefix HEAD|0000".to_owned(),
        format!(
            "want {id} multi_ack_detailed side-band-64k|shallow {id}|deepen-since 5|0000|have {id}|done"
        ),
        format!(
            "shallow {id}|{id} {id} refs/heads/main\0side-band-64k push-options|0000|option|0000"
        ),
    ] {
        let mut body = Vec::new();
        for line in request.split('|') {
            if line.starts_with("000") {
                body.extend(line.bytes())
            } else {
                put_line(&mut body, line)
            }
        }
        seed("git_request", &body);
    }
    let people = "author A <a> 1 +0000\ncommitter B <b> 2 -0100";
    seed(
        "git_object",
        format!("tree {id}\nparent {id}\n{people}\ngpgsig a\n b\n\nWhy\n").as_bytes(),
    );
    let tag = format!("object {id}\ntype commit\ntag v1\ntagger A <a> 1 +0000\n\nWhy\n");
    seed("git_object", tag.as_bytes());
    seed("git_object", &[&b"100644 a\0"[..], &[1; 20], b"40000 b\0", &[2; 20]].concat());

    // A blob, and a delta that copies its 4 bytes and adds one. The delta is written as a blob, and
    // its first byte is then replaced by the header of a delta.
    let mut writer = PackWriter::new(2);
    writer.add(GitKind::Blob, b"text");
    let start = writer.take();
    writer.add(GitKind::Blob, b"\x04\x05\x90\x04\x01s");
    let header = [0x66, start.len() as u8 - 12];
    seed("git_pack", &[&start[..], &header, &writer.take()[1..]].concat());
}

const POLICY: &str = "owners = ['@leads']\ngroups.leads = ['ada']\ndirect = ['bot']\napprovals = 2
queue = true\ninputs = ['lib']\nmerge = ['*.lock']\nrefuse_content = ['^KEY-[0-9]{8}$']
check.test.by = 'ci'\npattern = [{files = ['*.proto', '/api/'], owners = ['pat']}]";

fn main() {
    seed_git();
    seed("policy", POLICY.as_bytes());
    let mut land = sample_land("three", 2, &["a", "b/d/f", "g"]);
    for entry_bytes in [60, 250] {
        let entries = commands(&land, entry_bytes).unwrap().into_iter();
        seed(
            "log_commands",
            &entries
                .flat_map(|entry| [&[entry.len() as u8], &entry[..]].concat())
                .collect::<Vec<_>>(),
        );
    }
    seed("land_request", &land.encode());
    land.stack.extend(sample_land("four", 2, &["b/c"]).stack);
    seed("land_request", &land.encode());
    seed(
        "json_land",
        br#"{"change_id":"x","base":2,"message":"m","changes":[{"path":"a","delete":true},
        {"path":"a/b","text":"t","mode":"symlink"},{"path_base64":"/w==","base64":"AA==","mode":"exec"}]}"#,
    );

    let (file, objects) = pack_content(&b"a line of text\n".repeat(40), Mode::File);
    seed("object", objects[0].packed());
    let items =
        ["a/b", "a/c"].map(|path| FileChange { path: path.parse().unwrap(), file: Some(file) });
    seed(
        "message",
        &[&[0], &Manifest { items: items.into(), ..Manifest::default() }.encode()[..]].concat(),
    );
    seed("message", &[&[2], &UploadCall(land.objects.clone()).encode()[..]].concat());
    let report = ReadReport { folders: vec![("a/b".parse().unwrap(), 2)] };
    let after = Some(PopularityRank { level: 3, folder: "a/b".parse().unwrap() });
    seed("popularity", &report.encode());
    seed(
        "popularity",
        &PopularFiles {
            items: vec![(
                "src".parse().unwrap(),
                vec![(trunkline_model::Name::new("main.rs").unwrap(), file)],
            )],
            next: after.clone(),
        }
        .encode(),
    );
    seed("popularity", &PopularFilesRequest { after }.encode());
    seed("popularity", b"a/b/1\na/c\na/d/1\nab/1\ntop");
    seed("manifest_pieces", b"a/b\na/c\nx/1\nx/2\ny");
    seed("node_rows", b"\x01\x04\x01the first node\nthe second node\nthe first node");
    let frames = [Frame::Objects(land.objects), Frame::Failed(Error::unavailable("no"))];
    seed("frames", &frames.map(|frame| frame.encode()).concat());

    let (name, id) = (|text| Name::new(text).unwrap(), TreeId([2; 32]));
    let entries = [("a", TreeItem::Folder(id)), ("b", TreeItem::File(file))];
    let leaf =
        TreeNode::Leaf(entries.map(|(text, item)| TreeEntry { name: name(text), item }).into());
    let index =
        TreeNode::Index { height: 1, shards: vec![TreeShard { last: name("z"), node: id }] };
    for node in [leaf, index] {
        seed("tree_node", &node.pack().unpack().plain);
    }

    let state = trunkline_fuzz::small_trunk();
    let first = LandRecord::read(&state, Seq(1)).unwrap().unwrap();
    let changes = Changes::new(first.pages(&state).flat_map(Result::unwrap).collect()).unwrap();
    let changeset = Changeset { parent: ChangesetId::ROOT, header: first.header, changes };
    let (id, encoded) = (changeset.id(), trunkline_model::codec::encode(&changeset));
    let header = format!("trunkline-history-v2 1 {id}\n");
    seed("backup", &[&[0x81], &encoded[..]].concat());
    seed("backup", &[header.as_bytes(), &(encoded.len() as u64).to_le_bytes(), &encoded].concat());
    let segment = serde_json::json!({"through": {"seq": 1, "id": id}, "changesets": file});
    seed("backup", serde_json::json!({"format": 1, "segments": [segment]}).to_string().as_bytes());

    for target in ["bundle", "cache_files", "log_files", "state_files", "working_copy"] {
        for edit_count in [1, 2, 8] {
            seed(
                target,
                &blake3::hash(&[edit_count]).as_bytes().repeat(2)[..8 * edit_count as usize],
            );
        }
    }
    // A length that once had its room allocated at once.
    seed("snapshot", &(256u32 << 20).to_le_bytes());
    seed("snapshot", &trunkline_fuzz::snapshot_rows());
    seed("configuration", include_bytes!("../../../../deploy/cluster.toml"));
    seed("configuration", br#"{"error":"conflict","message":"m","retryable":false,"paths":["a"],"paths_base64":["/w=="]}"#);
    seed("configuration", b"tree 0\nauthor Ada <a@b> 17 +0100\n\nwhy\n");
    seed("configuration", b":100644 100755 aa bb M");
    let folder = tempfile::tempdir().unwrap();
    KEY.save(&folder.path().join("key")).unwrap();
    KEY.public().save(&folder.path().join("public")).unwrap();
    trunkline_auth::CertificateAuthority::create(folder.path()).unwrap();
    for file in fs::read_dir(folder.path()).unwrap() {
        seed("configuration", &fs::read(file.unwrap().path()).unwrap());
    }

    let grant = Grant {
        name: "ada".into(),
        role: Role::Land,
        paths: vec!["a".parse().unwrap()],
        acts_for: None,
    };
    seed("token", KEY.sign(&grant, 1, 3600).as_bytes());
}
