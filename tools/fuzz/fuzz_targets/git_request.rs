//! Any body that a Git client posts is read or refused without a panic.

#![no_main]

use trunkline_git_format::request::{Push, UploadRequest, gunzip};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = UploadRequest::parse(data);
    let _ = gunzip(data, 1 << 20);
    if let Ok(push) = Push::parse(&data.to_vec().into()) {
        assert!(data.ends_with(&push.pack));
    }
});
