//! The messages of purges, and the sets of tombstones that they carry.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use trunkline_model::{ContentId, ObjectId, Seq, Tombstone, Tombstones, codec};
use trunkline_protocol::{
    HistoryPosition, NewPurge, PurgeRequest, Revocations, WrittenFile, WrittenFiles,
};

use crate::{file, path};

/// Each purge has some of eight chunks, and a waiver for some of those.
fn records() -> impl Strategy<Value = Vec<Tombstone>> {
    prop::collection::vec((path(), any::<[u8; 2]>(), any::<Option<[u8; 20]>>()), 1..5).prop_map(
        |purges| {
            let chunks = |bits: u8| {
                (0..8).filter(|bit| bits >> bit & 1 == 1).map(|bit| ObjectId([bit; 32])).collect()
            };
            let pairs = purges.into_iter().zip(100..).map(
                |((path, [purged, waived], git_blob), number)| {
                    let content = ContentId([number; 32]);
                    let tombstone = Tombstone {
                        git_blob,
                        chunks: chunks(purged),
                        ..Tombstone::new(content, path)
                    };
                    [tombstone.clone(), tombstone.waiver(chunks(purged & waived))]
                },
            );
            pairs.flatten().collect()
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_chunk_is_covered_until_each_purge_of_it_is_waived_in_whatever_order(
        (records, shuffled) in records().prop_flat_map(|all| (Just(all.clone()), Just(all).prop_shuffle())),
    ) {
        let add = |known: Tombstones, record| known.union(&Tombstones::from_iter([record]));
        let known = shuffled.into_iter().fold(Tombstones::default(), add);
        for id in (0..8).map(|bit| ObjectId([bit; 32])) {
            let is_purged = records.chunks(2).any(|pair| pair[0].chunks.contains(&id) && !pair[1].chunks.contains(&id));
            prop_assert_eq!(known.covers(id), is_purged);
        }
        for record in records {
            prop_assert_eq!(known.covers(record.content), record.waives.is_none());
        }
    }

    #[test]
    fn the_messages_survive_and_damaged_ones_cause_no_panic(
        records in records(),
        (path, file, number) in (path(), file(), 0..1_000_000u64),
        (place, byte) in any::<(prop::sample::Index, u8)>(),
    ) {
        macro_rules! check {
            ($type:ty, $message:expr) => {
                let message: $type = $message;
                let mut bytes = codec::encode(&message).to_vec();
                prop_assert_eq!(codec::decode::<$type>(&bytes).unwrap(), message);
                let place = place.index(bytes.len());
                prop_assert!(codec::decode::<$type>(&bytes[..place]).is_err());
                bytes[place] = byte;
                let _ = codec::decode::<$type>(&bytes);
            };
        }
        let next = HistoryPosition { land: Seq(number), ..Default::default() };
        let purge = NewPurge { tombstone: records[0].clone(), reason: "leak".into(), checked: next, earlier_count: number };
        let files = vec![WrittenFile { at: Seq(number).into(), path, file, copied_from: None }];
        check!(PurgeRequest, PurgeRequest::Record(purge));
        check!(WrittenFiles, WrittenFiles { files, next, is_complete: true });
        check!(Revocations, Revocations(Default::default(), records.into_iter().collect()));
    }
}
