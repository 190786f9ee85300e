//! Short ways to write lands, and a trunk in memory to put them on.

use bytes::Bytes;
use trunkline_model::{
    Change, ChangeId, Changes, ContentId, FileEntry, Header, Mode, RepoPath, Seq, Timestamp,
};
use trunkline_state::{
    Command, InvalidProposal, LandEntries, MemoryTables, Outcome, Proposal, Refusal, Reply,
    StateInfo, TokenId,
};

pub fn path(text: &str) -> RepoPath {
    text.parse().unwrap()
}

pub fn file(version: u8) -> FileEntry {
    FileEntry { content: ContentId([version; 32]), size: version.into(), mode: Mode::File }
}

/// `"a -b"` writes `a` and deletes `b`.
pub fn changes(list: &str) -> Changes {
    let change = |word: &str| match word.strip_prefix('-') {
        Some(deleted) => Change::delete(path(deleted)),
        None => Change::write(path(word), file(1)),
    };
    Changes::new(list.split_whitespace().map(change).collect()).unwrap()
}

pub fn header(id: &str) -> Header {
    Header {
        change_id: ChangeId::new(id).unwrap(),
        author: "ada".into(),
        landed_by: "ada".into(),
        time: Timestamp(0),
        message: format!("Change {id}"),
        extensions: Default::default(),
    }
}

pub fn token(serial: u64) -> TokenId {
    TokenId::new("ada".into(), serial)
}

pub fn proposal(base: u64, stack: &[(&str, &str)]) -> Result<Proposal, InvalidProposal> {
    let stack: Vec<_> = stack.iter().map(|(id, list)| (header(id), changes(list))).collect();
    Proposal::new(token(0), Seq(base), stack.iter().map(|(header, list)| (header.clone(), list)))
}

#[derive(Default)]
pub struct Trunk(pub MemoryTables);

impl Trunk {
    pub fn apply(&mut self, entry: Bytes) -> Reply {
        self.0.apply(&[entry]).unwrap().remove(0)
    }

    pub fn command(&mut self, command: Command) -> Reply {
        self.apply(command.encode())
    }

    pub fn send(&mut self, commands: LandEntries) -> Result<u64, Refusal> {
        for entry in commands.ahead {
            assert_eq!(self.command(entry), Ok(Outcome::Done));
        }
        match self.apply(commands.verdict)? {
            Outcome::Landed(seq) | Outcome::LandedEarlier(seq) => Ok(seq.0),
            other => panic!("a land was answered with {other:?}"),
        }
    }

    pub fn land_stack(&mut self, base: u64, stack: &[(&str, &str)]) -> Result<u64, Refusal> {
        self.send(proposal(base, stack).unwrap().into_entries(Vec::new()))
    }

    pub fn land(&mut self, base: u64, id: &str, list: &str) -> Result<u64, Refusal> {
        self.land_stack(base, &[(id, list)])
    }

    pub fn info(&self) -> StateInfo {
        StateInfo::read(&self.0).unwrap()
    }
}
