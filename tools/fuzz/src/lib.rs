//! What the fuzzers and their seeds share.

mod damage;
mod threads;

use std::sync::LazyLock;

use bytes::Bytes;
pub use damage::Sample;
pub use threads::run_to_the_end;
use tokio::runtime::Runtime;
use trunkline_auth::SigningKey;
use trunkline_consensus::Machine;
use trunkline_model::{
    Change, ChangeId, Changes, Header, Mode, ObjectKind, RepoPath, Seq, Timestamp, TrunkId,
    UnpackedObject, pack_content,
};
use trunkline_protocol::{LandRequest, NewChangeset, PackedObject};
use trunkline_replica::{State, Threads};
use trunkline_state::{
    Command, InlineObject, KeyRange, LandRecord, MemoryTables, Outcome, Proposal, StateInfo,
    Tables, TokenId,
};

/// Differs from run to run, so no input can hold its signature.
pub static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::generate(TrunkId([1; 16])));

/// Runs async work to its end.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
    });
    RUNTIME.block_on(work)
}

/// For a replica's state, inside a runtime.
pub fn threads() -> Threads {
    Threads::new(|work| drop(tokio::spawn(work)))
}

/// A snapshot's rows without their hash: a small trunk, whose contents are not stored yet.
pub fn snapshot_rows() -> Vec<u8> {
    let (state, mut rows) = (small_trunk(), Vec::new());
    for table in trunkline_state::Table::ALL {
        let own = state.scan(table, &KeyRange::prefix(b"")).map(Result::unwrap);
        for field in own.flat_map(|(key, value)| [key, value]).chain([Bytes::new()]) {
            rows.extend((field.len() as u32).to_le_bytes().iter().chain(&field));
        }
    }
    rows
}

/// Has the state receive and install these rows, under their right hash.
pub async fn install(state: &State, rows: &[u8]) -> std::io::Result<()> {
    let chunks = [rows, blake3::hash(rows).as_bytes()].map(|part| Ok(Bytes::copy_from_slice(part)));
    state.stage(Box::pin(futures::stream::iter(chunks))).await?.install("meta".into()).await
}

/// Takes any bytes for a verified object, since no fuzzer would find a matching hash.
pub fn as_object(kind: ObjectKind, plain: &[u8]) -> UnpackedObject {
    UnpackedObject { id: kind.id_of(plain), kind, plain: Bytes::copy_from_slice(plain) }
}

/// The lines that are paths, in path order, without those that lie beneath another.
pub fn file_paths(lines: &[u8]) -> Vec<RepoPath> {
    let paths = lines.split(|byte| *byte == b'\n').filter_map(|line| RepoPath::new(line).ok());
    let mut paths = Vec::from_iter(paths.filter(|path| !path.is_root()));
    paths.sort();
    paths.dedup_by(|later, earlier| earlier.covers(later));
    paths
}

/// A land that writes each of `paths`.
pub fn sample_land(id: &str, base: u64, paths: &[&str]) -> LandRequest {
    let (file, objects) = pack_content(b"text", Mode::File);
    let changes = paths.iter().map(|path| Change::write(path.parse().unwrap(), file));
    let draft = NewChangeset {
        change_id: ChangeId::new(id).unwrap(),
        message: "why".into(),
        authorship: None,
        changes: Changes::new(changes.collect()).unwrap(),
        git_commit: None,
    };
    let objects = objects.into_iter().map(PackedObject::from).collect();
    LandRequest {
        base: Seq(base),
        base_id: None,
        stack: vec![draft],
        objects,
        ..Default::default()
    }
}

/// The log's entries for a land, each of about `entry_bytes`; `None` if it is malformed.
pub fn commands(request: &LandRequest, entry_bytes: usize) -> Option<Vec<Bytes>> {
    let header = |draft: &NewChangeset| Header {
        change_id: draft.change_id.clone(),
        author: "ada".into(),
        landed_by: "ada".into(),
        time: Timestamp(0),
        message: draft.message.clone(),
        extensions: Default::default(),
    };
    let stack = request.stack.iter().map(|draft| (header(draft), &draft.changes));
    let proposal = Proposal::new(TokenId::new("ada".into(), 1), request.base, stack).ok()?;
    let objects = request.objects.iter().cloned();
    let objects = objects.map(|PackedObject { id, packed }| InlineObject { id, packed });
    let commands = proposal.into_entries_of(objects.collect(), entry_bytes);
    Some(commands.ahead.iter().map(Command::encode).chain([commands.verdict]).collect())
}

/// A trunk of two lands, so that an input can conflict.
pub fn small_trunk() -> MemoryTables {
    let mut state = MemoryTables::default();
    for land in [sample_land("one", 0, &["a", "b/c"]), sample_land("two", 1, &["b/d/e"])] {
        state.apply(&commands(&land, usize::MAX).unwrap()).unwrap();
    }
    state
}

/// Whatever passed the checks of form must get a verdict, the same one twice, and read back as sent.
pub fn check_land(request: &LandRequest) {
    let Some(commands) = commands(request, 256) else { return };
    let mut state = small_trunk();
    let before = StateInfo::read(&state).unwrap().head;
    let mut verdict =
        || state.apply(&commands).expect("a land never stops a replica").pop().unwrap();
    let (first, second) = (verdict(), verdict());
    assert_eq!(first, second);
    let head = StateInfo::read(&state).unwrap().head;
    if head == before {
        return;
    }
    assert_eq!(first, Ok(Outcome::Landed(head)));
    assert_eq!(head.0, before.0 + request.stack.len() as u64);
    for (draft, seq) in request.stack.iter().zip(before.0 + 1..) {
        let record = LandRecord::read(&state, Seq(seq)).unwrap().unwrap();
        let changes: Vec<_> = record.pages(&state).flat_map(Result::unwrap).collect();
        assert_eq!(changes, *draft.changes);
        assert!(changes.iter().all(|change| RepoPath::new(change.path.as_bytes()).is_ok()));
    }
}
