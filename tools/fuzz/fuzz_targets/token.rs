//! No text passes for a token.

#![no_main]

use std::sync::LazyLock;

use trunkline_auth::TokenVerifier;

static VERIFIER: LazyLock<TokenVerifier> =
    LazyLock::new(|| TokenVerifier::new(trunkline_fuzz::KEY.public()));

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    trunkline_sign_in::check_form(&String::from_utf8_lossy(data)).ok();
    assert!(VERIFIER.verify(&String::from_utf8_lossy(data)).is_err());
});
