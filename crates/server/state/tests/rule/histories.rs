//! Random histories over a handful of names, so that paths, folders and ids keep colliding.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use trunkline_model::{Change, Changes, Changeset, ChangesetId, RepoPath, Seq};
use trunkline_state::{
    Command, KeyRange, LandRecord, MemoryTables, Preload, Proposal, Refusal, ReplayedIndex, Table,
    Tables, apply_preloaded, find_change,
};

use crate::naive::{Naive, Stack, Verdict};
use crate::support::{Trunk, changes, file, header, path, token};

/// What to do to a path. It is turned into changes once the files at the head are known, since
/// blind changes would nearly all be invalid.
#[derive(Debug, Clone)]
enum Edit {
    Write(RepoPath, u8),
    /// Also deletes the files in the way.
    Replace(RepoPath),
    Delete(RepoPath),
    DeleteExisting(Index),
}

#[derive(Debug, Clone)]
enum NewChangeset {
    New(Vec<Edit>),
    /// The id of an earlier draft, landed or refused, with other changes.
    Reuse(Index, Vec<Edit>),
    Repeat(Index),
}

#[derive(Debug, Clone)]
enum Step {
    Land {
        drafts: Vec<NewChangeset>,
        lag: i64,
        entry_bytes: usize,
    },
    Retry(Index),
    /// The log delivers an old entry again.
    Duplicate(Index),
}

fn step() -> impl Strategy<Value = Step> {
    // `a.b` sorts between `a` and `a/b` as bytes, and `ab` starts like `a`.
    let paths = || vec(select(&["a", "b", "a.b", "ab"][..]), 1..4).prop_map(|n| path(&n.join("/")));
    let edits = || {
        let edit = prop_oneof![
            3 => (paths(), 0..3u8).prop_map(|(path, version)| Edit::Write(path, version)),
            4 => paths().prop_map(Edit::Replace),
            1 => paths().prop_map(Edit::Delete),
            2 => any::<Index>().prop_map(Edit::DeleteExisting),
        ];
        vec(edit, 0..3)
    };
    let draft = prop_oneof![
        12 => edits().prop_map(NewChangeset::New),
        1 => (any::<Index>(), edits()).prop_map(|(id, edits)| NewChangeset::Reuse(id, edits)),
        1 => any::<Index>().prop_map(NewChangeset::Repeat),
    ];
    let lag = prop_oneof![5 => Just(0), 4 => 1..8i64, 1 => Just(-1)];
    let land = (vec(draft, 1..4), lag, select(&[64, 1 << 20][..]));
    prop_oneof![
        8 => land.prop_map(|(drafts, lag, entry_bytes)| Step::Land { drafts, lag, entry_bytes }),
        1 => any::<Index>().prop_map(Step::Retry),
        2 => any::<Index>().prop_map(Step::Duplicate),
    ]
}

#[derive(Default)]
struct Run {
    trunk: Trunk,
    naive: Naive,
    drafts: Stack,
    sent: Vec<(u64, Stack)>,
    log: Vec<Bytes>,
    /// Entries that a replica could have proposed: none with a base beyond the head.
    repeatable: Vec<Bytes>,
}

impl Run {
    fn changes(&self, edits: &[Edit]) -> Changes {
        let files: Vec<_> = self.naive.files.iter().collect();
        let mut wanted = BTreeMap::new();
        for edit in edits {
            match edit {
                Edit::Write(path, version) => wanted.extend([(path, Some(file(*version)))]),
                Edit::Delete(path) => wanted.extend([(path, None)]),
                Edit::DeleteExisting(which) if !files.is_empty() => {
                    wanted.extend([(*which.get(&files), None)]);
                }
                Edit::DeleteExisting(_) => {}
                Edit::Replace(path) => {
                    let in_the_way = files.iter().filter(|other| other.conflicts_with(path));
                    wanted.extend(in_the_way.map(|other| (*other, None)));
                    wanted.insert(path, Some(file(9)));
                }
            }
        }
        let change = |(path, file): (&RepoPath, _)| Change { file, ..Change::delete(path.clone()) };
        Changes::new(wanted.into_iter().map(change).collect()).unwrap_or_default()
    }

    fn stack(&mut self, drafts: &[NewChangeset]) -> Stack {
        let mut stack = Stack::new();
        for draft in drafts {
            let fresh = self.drafts.len().to_string();
            let draft = match draft {
                NewChangeset::New(edits) => (fresh, self.changes(edits)),
                _ if self.drafts.is_empty() => (fresh, Changes::default()),
                NewChangeset::Reuse(id, edits) => {
                    (id.get(&self.drafts).0.clone(), self.changes(edits))
                }
                NewChangeset::Repeat(which) => which.get(&self.drafts).clone(),
            };
            if stack.iter().all(|(id, _)| *id != draft.0) {
                self.drafts.push(draft.clone());
                stack.push(draft);
            }
        }
        stack
    }

    fn land(&mut self, base: u64, stack: Stack, entry_bytes: usize) {
        let drafts = stack.iter().map(|(id, changes)| (header(id), changes));
        let proposal = Proposal::new(token(0), Seq(base), drafts).unwrap();
        let foreseen = proposal.dry_run(&self.trunk.0).unwrap().map(|seq| seq.0);
        let commands = proposal.into_entries_of(vec![], entry_bytes);
        let entries =
            || commands.ahead.iter().map(Command::encode).chain([commands.verdict.clone()]);
        self.log.extend(entries());
        if base <= self.naive.history.len() as u64 {
            self.repeatable.extend(entries());
        }
        let reply = self.trunk.send(commands);
        assert_eq!(foreseen, reply, "the dry run differs");
        assert_eq!(verdict(reply), self.naive.land(base, &stack), "{stack:?}");
        self.sent.push((base, stack));
    }

    fn take(&mut self, step: &Step) {
        let head = self.naive.history.len() as u64;
        match step {
            Step::Land { drafts, lag, entry_bytes } => {
                let stack = self.stack(drafts);
                self.land(head.saturating_add_signed(-lag), stack, *entry_bytes);
            }
            Step::Retry(which) if !self.sent.is_empty() => {
                let (base, stack) = which.get(&self.sent).clone();
                self.land(base, stack, 1 << 20);
            }
            Step::Duplicate(which) if !self.repeatable.is_empty() => {
                let entry = which.get(&self.repeatable).clone();
                self.log.push(entry.clone());
                let _any_reply = self.trunk.apply(entry);
                assert_eq!(self.trunk.info().head.0, head, "a duplicate landed");
            }
            _ => {}
        }
    }

    fn check_history(&self) -> Vec<Changeset> {
        let mut history = Vec::new();
        let (state, mut parent) = (&self.trunk.0, ChangesetId::ROOT);
        for ((id, changes), seq) in self.naive.history.iter().zip((1..).map(Seq)) {
            let expected = Changeset { parent, header: header(id), changes: changes.clone() };
            let record = LandRecord::read(state, seq).unwrap().unwrap();
            assert_eq!((record.id, &record.header), (expected.id(), &expected.header));
            assert_eq!(record.pages(state).flat_map(Result::unwrap).collect::<Vec<_>>(), **changes);
            assert_eq!(find_change(state, None, &expected.header.change_id).unwrap(), Some(seq));
            parent = expected.id();
            history.push(expected);
        }
        assert_eq!(self.trunk.info().head_id, parent);
        history
    }

    /// A restore must write the rows that the log has written, however often it stores its index.
    fn check_replay(&self, history: &[Changeset], stack_len: usize, rows_max: usize) {
        let (mut replayed, mut index) = (Trunk::default(), ReplayedIndex::after(Seq::ZERO));
        for stack in history.chunks(stack_len) {
            let stack = index.add(&replayed.0, stack.to_vec()).unwrap();
            if index.row_count() > rows_max {
                index.take_writes().for_each(|writes| replayed.0.write(&writes));
            }
            replayed.0.write(&stack.apply(&replayed.0).unwrap().writes);
        }
        index.take_writes().for_each(|writes| replayed.0.write(&writes));
        for table in [Table::Paths, Table::ChangeIds, Table::History] {
            let rows = |trunk: &Trunk| {
                Vec::from_iter(trunk.0.scan(table, &KeyRange::prefix(b"")).map(Result::unwrap))
            };
            assert_eq!(rows(&replayed), rows(&self.trunk), "{table:?}");
        }
        let [restored, logged] = [replayed.info(), self.trunk.info()]
            .map(|info| (info.head, info.head_id, info.total_weight));
        assert_eq!(restored, logged);
    }
}

fn verdict(reply: Result<u64, Refusal>) -> Verdict {
    match reply {
        Ok(seq) => Verdict::Landed(seq),
        Err(Refusal::PartlyLanded(..) | Refusal::UnknownBase { .. } | Refusal::Misfit(..)) => {
            Verdict::Invalid
        }
        Err(Refusal::ChangeIdReused(_, seq)) => Verdict::Reused(seq.0),
        Err(Refusal::Conflict(found)) => {
            assert!(found.is_sorted_by(|left, right| left.path < right.path), "{found:?}");
            Verdict::Conflict(found.into_iter().map(|it| (it.path, it.touched_by.0)).collect())
        }
        Err(other) => panic!("{other:?}"),
    }
}

#[test]
fn a_replay_refuses_lands_that_cannot_have_landed() {
    let land = |parent, id, list| Changeset { parent, header: header(id), changes: changes(list) };
    let first = land(ChangesetId::ROOT, "one", "a");
    for (second, reason) in [
        (land(first.id(), "one", "b"), "used twice"),
        (land(first.id(), "two", "a/b"), "a/b"),
        (land(ChangesetId::ROOT, "two", "b"), "do not follow"),
    ] {
        let (mut tables, mut index) = (MemoryTables::default(), ReplayedIndex::after(Seq::ZERO));
        let mut replay = |land| {
            let applied = index.add(&tables, vec![land]).and_then(|stack| stack.apply(&tables));
            applied.map(|applied| tables.write(&applied.writes))
        };
        replay(first.clone()).unwrap();
        let error = replay(second).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

proptest! {
    #[test]
    fn every_verdict_is_the_naive_one_however_the_log_is_batched(
        steps in vec(step(), 1..60),
        batch_len in 2..20usize,
        rows_max in 0..40usize,
    ) {
        let mut run = Run::default();
        steps.iter().for_each(|step| run.take(step));
        run.check_replay(&run.check_history(), batch_len / 2, rows_max);

        let mut batched = MemoryTables::default();
        let mut preloaded = MemoryTables::default();
        for batch in run.log.chunks(batch_len) {
            // The earlier entries of a batch come between a land's preload and its verdict.
            let preloads = batch.iter().filter_map(|entry| Preload::for_entry(&preloaded, entry).unwrap());
            let applied = apply_preloaded(&preloaded, batch, preloads.collect()).unwrap();
            preloaded.write(&applied.writes);
            prop_assert_eq!(applied.replies, batched.apply(batch).unwrap());
        }
        prop_assert_eq!(&preloaded, &batched);
        prop_assert_eq!(batched, run.trunk.0);
    }
}
