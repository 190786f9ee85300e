//! Any `POLICY` file is refused or read, and whatever is read can judge a change.

#![no_main]

use trunkline_policy::{Exemptions, Policies, Policy, TouchedFile};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let text = String::from_utf8_lossy(data);
    let mut policies = Policies::default();
    for folder in ["", "api"] {
        let _ = Policy::parse(&text, folder.is_empty()).map_err(|error| error.to_string());
        policies.set(&folder.parse().unwrap(), Some(&text), false);
    }
    let files = ["a.proto", "api/POLICY", "api/b/c.lock"]
        .map(|path| TouchedFile::new(path.parse().unwrap(), Some(100)));
    let _ = policies.govern(&files, Exemptions::default());
});
