//! Copies the newest trees from other replicas, in a time that does not depend on the history.
//!
//! A checkpoint counts only if this replica's state has its land, and each node is verified against
//! its id. So any peer may supply any node. Only the root is taken on trust, until the backfill
//! derives the same checkpoint.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use foldhash::HashSet;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use trunkline_model::{Object, Seq, TreeId, TreeNode, codec};
use trunkline_state::{LandRecord, Tables};

use crate::checkpoints::Position;
use crate::limits::{COPIED_NODES_PER_QUESTION, COPY_QUESTIONS_AT_ONCE};
use crate::node_rows::NodeWriter;
use crate::store::KeySpace;
use crate::{DerivedData, trees};

/// The other replicas.
pub trait TreePeers: Send + Sync {
    /// Their addresses.
    fn addresses(&self) -> Vec<String>;

    /// Has one of them call [`DerivedData::answer_peer`]. The answer must come in bounded time.
    fn ask(
        &self,
        address: String,
        question: Bytes,
    ) -> impl Future<Output = io::Result<Bytes>> + Send;
}

#[derive(Encode, Decode)]
enum Question {
    /// Gives a list of [`OfferedTree`], of which the first is the newest up to this number.
    #[n(0)]
    Checkpoints(#[n(0)] Seq),
    /// Gives a list of the packed nodes, in the same order.
    #[n(1)]
    Nodes(#[n(0)] Vec<TreeId>),
}

/// A checkpoint whose tree a peer has.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct OfferedTree {
    #[n(0)]
    pub(crate) at: Position,
    #[n(1)]
    pub(crate) root: Option<TreeId>,
}

impl DerivedData {
    /// Answers a replica that is copying trees.
    pub fn answer_peer(&self, tables: &dyn Tables, question: &[u8]) -> io::Result<Bytes> {
        let packed = |id: TreeId| match self.packed_node(id.into())? {
            Some(node) => Ok(ByteVec::from(node.packed().to_vec())),
            None => Err(io::Error::other(format!("it lacks the tree node {id}"))),
        };
        let answer = match codec::decode(question).map_err(io::Error::other)? {
            Question::Checkpoints(head) => codec::encode(&self.offer(tables, head)?),
            Question::Nodes(ids) => {
                let nodes = ids.into_iter().take(COPIED_NODES_PER_QUESTION).map(packed);
                codec::encode(&nodes.collect::<io::Result<Vec<_>>>()?)
            }
        };
        Ok(answer.into())
    }

    /// The newest tree, and the two that a fast-forward would add for the views of recent numbers.
    fn offer(&self, tables: &dyn Tables, head: Seq) -> io::Result<Vec<OfferedTree>> {
        let mut offered = Vec::<OfferedTree>::new();
        for tree in trees::newest_first(&self.store.key_space(trees::KIND), head)? {
            let checkpoint = tree?.checkpoint;
            let at = Position::from(&LandRecord::read_existing(tables, checkpoint.seq)?);
            if offered.len() == 3 {
                offered.remove(1);
            }
            offered.push(OfferedTree { at, root: checkpoint.root });
            if at.is_too_old_for(offered[0].at) {
                break;
            }
        }
        Ok(offered)
    }
}

/// The peers that have a tree near `head`, each with its offer.
pub(crate) async fn collect_offers(
    peers: &impl TreePeers,
    head: Position,
) -> Vec<(String, Vec<OfferedTree>)> {
    let question = Bytes::from(codec::encode(&Question::Checkpoints(head.seq)));
    let ask = |address: String| (address.clone(), peers.ask(address, question.clone()));
    let mut offers = Vec::new();
    for (address, answer) in Vec::from_iter(peers.addresses().into_iter().map(ask)) {
        if let Ok(answer) = answer.await
            && let Ok(trees) = codec::decode::<Vec<OfferedTree>>(&answer)
            && trees.first().is_some_and(|newest| !newest.at.is_far_behind(head))
            && trees.is_sorted_by(|newer, older| newer.at.seq > older.at.seq)
        {
            offers.push((address, trees));
        }
    }
    offers
}

/// Stores every node of these trees. The `suppliers` take turns, and one that fails is left out.
pub(crate) async fn copy_nodes(
    peers: &impl TreePeers,
    mut suppliers: Vec<String>,
    rows: &KeySpace,
    trees: &[OfferedTree],
) -> io::Result<()> {
    let mut seen = HashSet::default();
    let mut wanted = Vec::from_iter(trees.iter().filter_map(|tree| tree.root));
    let mut asked = VecDeque::new();
    loop {
        while asked.len() < COPY_QUESTIONS_AT_ONCE && !wanted.is_empty() {
            let address = suppliers
                .first()
                .cloned()
                .ok_or_else(|| io::Error::other("every peer has failed"))?;
            suppliers.rotate_left(1);
            let ids = wanted.split_off(wanted.len().saturating_sub(COPIED_NODES_PER_QUESTION));
            let question = codec::encode(&Question::Nodes(ids.clone()));
            asked.push_back((peers.ask(address.clone(), question.into()), address, ids));
        }
        let Some((answer, address, ids)) = asked.pop_front() else { return Ok(()) };
        match answer.await.and_then(|answer| verify_nodes(&ids, &answer)) {
            Ok(nodes) => {
                let mut batch = rows.batch();
                let mut writer = NodeWriter::new(&mut batch);
                for (object, node) in nodes {
                    writer.write(&object, None)?;
                    wanted.extend(node.children().into_iter().filter(|child| seen.insert(*child)));
                }
                batch.commit()?;
            }
            Err(cause) => {
                tracing::warn!(peer = address, %cause, "a peer has failed to supply tree nodes");
                suppliers.retain(|supplier| *supplier != address);
                wanted.extend(ids);
            }
        }
    }
}

pub(crate) fn verify_nodes(ids: &[TreeId], answer: &[u8]) -> io::Result<Vec<(Object, TreeNode)>> {
    let packed: Vec<ByteVec> = codec::decode(answer).map_err(io::Error::other)?;
    if packed.len() != ids.len() {
        return Err(io::Error::other("it has sent the wrong number of nodes"));
    }
    let verify = |(id, packed): (&TreeId, ByteVec)| {
        let object = Object::verify((*id).into(), Vec::from(packed).into())?;
        TreeNode::decode(&object.unpack()).map(|node| (object, node))
    };
    ids.iter().zip(packed).map(verify).collect::<Result<_, _>>().map_err(io::Error::other)
}
