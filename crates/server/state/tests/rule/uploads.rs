//! Uploads are kept for as long as a land needs them, and no longer.

use trunkline_model::{Mode, Object, pack_content};
use trunkline_state::{
    Command, KeyRange, Outcome, Refusal, Table, Tables, Upload, UploadNumber, UploadReceipt,
    UploadTotals, unstored_object,
};

use crate::support::{Trunk, proposal};

fn object(text: &str) -> Object {
    pack_content(text.as_bytes(), Mode::File).1.remove(0)
}

impl Trunk {
    fn upload(&mut self, texts: &[&str]) -> UploadNumber {
        let objects = texts.iter().map(|text| (&object(text)).into()).collect();
        match self.command(Command::Upload(objects)) {
            Ok(Outcome::Uploaded(number)) => number,
            other => panic!("{other:?}"),
        }
    }

    fn land_naming(&mut self, id: &str, list: &str, upload: UploadNumber) -> Result<u64, Refusal> {
        let proposal = proposal(0, &[(id, list)]).unwrap().with_uploads(vec![upload]);
        self.send(proposal.into_entries(Vec::new()))
    }

    fn holds(&self, text: &str) -> bool {
        unstored_object(&self.0, object(text).id()).unwrap().is_some()
    }

    fn expire_all(&mut self) {
        self.command(Command::ExpireUploads(u64::MAX)).unwrap();
    }

    fn assert_nothing_is_left(&self) {
        for table in [Table::Pending, Table::Contents] {
            assert_eq!(self.0.scan(table, &KeyRange::prefix(b"")).count(), 0);
        }
        let last = self.info().uploads.last;
        let empty = UploadTotals { last, expired_through: last, ..UploadTotals::default() };
        assert_eq!(self.info().uploads, empty);
    }
}

#[test]
fn only_an_accepted_land_has_an_upload_stored() {
    let mut trunk = Trunk::default();
    let [accepted, refused] = [["accepted"], ["refused"]].map(|texts| trunk.upload(&texts));
    assert_eq!(trunk.land_naming("1", "a", accepted), Ok(1));
    assert!(matches!(trunk.land_naming("2", "a", refused), Err(Refusal::Conflict(_))));
    assert_eq!(Upload::oldest_named(&trunk.0, 9).unwrap(), [accepted]);

    for _duplicate in 0..2 {
        trunk.command(Command::UploadsStored(vec![accepted])).unwrap();
        assert_eq!((trunk.holds("accepted"), trunk.info().objects_to_store()), (false, 0));
    }
    assert!(UploadReceipt::read(&trunk.0, object("accepted").id()).unwrap().is_some());
    trunk.expire_all();
    trunk.command(Command::UploadsStored(vec![accepted, refused, 99])).unwrap();
    trunk.assert_nothing_is_left();
}

#[test]
fn a_land_whose_upload_has_expired_is_not_accepted() {
    let mut trunk = Trunk::default();
    let upload = trunk.upload(&["late"]);
    trunk.expire_all();
    for missing in [upload, upload + 1] {
        assert_eq!(trunk.land_naming("1", "a", missing), Err(Refusal::UploadExpired));
    }
    trunk.assert_nothing_is_left();
}

#[test]
fn the_expiry_of_one_upload_never_takes_an_object_from_another() {
    let mut trunk = Trunk::default();
    let [older, named, _newer] = [(); 3].map(|()| trunk.upload(&["shared"]));
    trunk.command(Command::ExpireUploads(older)).unwrap();
    assert_eq!(trunk.land_naming("1", "a", named), Ok(1));
    trunk.expire_all();
    assert!(trunk.holds("shared"));

    trunk.command(Command::UploadsStored(vec![named])).unwrap();
    trunk.expire_all();
    trunk.assert_nothing_is_left();
}

#[test]
fn a_stored_upload_takes_no_room_and_outlasts_every_expiry_until_it_is_released() {
    let mut trunk = Trunk::default();
    trunk.command(Command::RaiseFeatureLevel(trunkline_state::RETENTION_FEATURE_LEVEL)).unwrap();
    let named = trunk.upload(&["shared"]);
    assert_eq!(trunk.land_naming("1", "a", named), Ok(1));
    trunk.command(Command::UploadsStored(vec![named])).unwrap();
    assert_eq!((trunk.info().objects_to_store(), trunk.info().uploads.unstored_bytes), (0, 0));
    trunk.upload(&["shared"]);
    trunk.expire_all();
    assert!(trunk.holds("shared"));

    for _duplicate in 0..2 {
        trunk.command(Command::Release(1)).unwrap();
        trunk.assert_nothing_is_left();
        assert_eq!(trunk.info().retained().bytes, 0);
    }
}
