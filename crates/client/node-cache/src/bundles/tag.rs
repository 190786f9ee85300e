//! Recognises packed bytes that this process has verified before, for an eighth of the CPU.
//!
//! A tag is a message authentication code of an object's id and packed bytes. Neither the key nor a
//! tag ever leaves this process's memory. Whoever changes a bundle, by accident or on purpose, can
//! therefore only guess which other bytes have the same tag. See journal entry 144.

use std::io;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use trunkline_model::ObjectId;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Tag([u8; 8]);

impl Tag {
    /// For an object that this process has not verified yet.
    pub const UNVERIFIED: Tag = Tag([0; 8]);
}

pub(super) struct TagKey(LessSafeKey);

impl TagKey {
    pub fn random() -> io::Result<Self> {
        let no_key = |_| io::Error::other("the system gives no random numbers");
        let secret = ring::rand::generate::<[u8; 16]>(&ring::rand::SystemRandom::new());
        let key = UnboundKey::new(&AES_128_GCM, &secret.map_err(no_key)?.expose());
        Ok(TagKey(LessSafeKey::new(key.map_err(no_key)?)))
    }

    /// Uses `buffer` as scratch space.
    pub fn tag(&self, id: ObjectId, packed: &[u8], buffer: &mut Vec<u8>) -> Tag {
        // Encrypting a copy is four times faster in `ring` than authenticating the bytes as they are.
        buffer.clear();
        buffer.extend_from_slice(packed);
        // One nonce will do, because nobody sees the output.
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(id.0), buffer);
        let tag = tag.expect("an object is far below the cipher's limit");
        Tag(*tag.as_ref().first_chunk().expect("the cipher's tag has 16 bytes"))
    }
}
