//! Encrypts a token for a browser to keep in a cookie. Only the node that encrypted it can read it.

use std::path::Path;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use ring::rand::{SystemRandom, generate};

use crate::file::{KeyError, read};

/// Encrypts and authenticates tokens. The API does not accept an encrypted token.
pub struct TokenCipher {
    key: LessSafeKey,
    signing_key: hmac::Key,
    id: String,
}

impl TokenCipher {
    /// Derives the key from a secret that the node already has, so that cookies outlive a restart.
    pub fn derive(secret_file: &Path) -> Result<Self, KeyError> {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, read(secret_file)?.trim().as_bytes());
        let derived = |purpose: &str| hmac::sign(&secret, purpose.as_bytes());
        let key = UnboundKey::new(&CHACHA20_POLY1305, derived("trunkline seal key v1").as_ref());
        let key = LessSafeKey::new(key.expect("SHA-256 gives the 32 bytes of a key"));
        let signing_key =
            hmac::Key::new(hmac::HMAC_SHA256, derived("trunkline sign key v1").as_ref());
        Ok(TokenCipher {
            key,
            signing_key,
            id: hex::encode(&derived("trunkline seal id v1").as_ref()[..4]),
        })
    }

    /// Identifies the key without revealing it.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// The encrypted token, as URL-safe text.
    pub fn encrypt(&self, token: &str) -> String {
        let random = generate(&SystemRandom::new()).expect("the kernel gives random bytes");
        let (nonce, mut sealed): ([u8; NONCE_LEN], _) =
            (random.expose(), token.as_bytes().to_vec());
        let unique_nonce = Nonce::assume_unique_for_key(nonce);
        self.key
            .seal_in_place_append_tag(unique_nonce, Aad::empty(), &mut sealed)
            .expect("a token is short");
        BASE64.encode([&nonce[..], &sealed].concat())
    }

    /// A signature of `text` that only this node can make, as URL-safe text.
    pub fn sign(&self, text: &str) -> String {
        BASE64.encode(hmac::sign(&self.signing_key, text.as_bytes()))
    }

    /// Whether `signature` came from [`Self::sign`] for this text.
    pub fn is_signed(&self, text: &str, signature: &str) -> bool {
        let is_right =
            |tag: Vec<u8>| hmac::verify(&self.signing_key, text.as_bytes(), &tag).is_ok();
        BASE64.decode(signature).is_ok_and(is_right)
    }

    /// The token, if it was encrypted with this key. The token still has to be verified.
    pub fn decrypt(&self, sealed: &str) -> Option<String> {
        let mut bytes = BASE64.decode(sealed).ok()?;
        let (nonce, rest) = bytes.split_first_chunk_mut()?;
        let token =
            self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), rest);
        String::from_utf8(token.ok()?.to_vec()).ok()
    }
}
