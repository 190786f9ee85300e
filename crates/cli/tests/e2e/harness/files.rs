//! Many small files with distinct contents, to land and to read back.

use std::ops::Range;

use serde_json::json;

use super::Cluster;

/// The path and the text of the file with this number. They lie in ten folders.
pub fn numbered(number: u64) -> (String, String) {
    let line =
        |line: u64| format!("{:x}\n", (number << 8 | line).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (format!("folder-{}/file-{number}", number % 10), (1..60).map(line).collect())
}

impl Cluster {
    /// Lands these numbered files in one change, and gives its number.
    pub fn land_numbered(&self, numbers: Range<u64>) -> u64 {
        let write = |(path, text)| json!({"path": path, "text": text});
        self.land_changes("Add files", numbers.map(numbered).map(write).collect())
    }

    /// Checks out all of `seq` on a new machine, which must then hold exactly these numbered files.
    #[track_caller]
    pub fn expect_checkout(&self, machine: &str, seq: u64, numbers: Range<u64>) {
        let mut checkout =
            self.trunkline(&format!("checkout {machine} --method volatile --at {seq} --json"));
        checkout.env("TRUNKLINE_CACHE_DIR", self.path(&format!("cache-of-{machine}")));
        assert_eq!(self.finish(&mut checkout).json()["files"], numbers.end - numbers.start);
        for (path, text) in numbers.map(numbered) {
            assert_eq!(self.read(&format!("{machine}/{path}")), text, "{path}");
        }
    }

    /// Reads these numbered files from one node, over HTTP.
    #[track_caller]
    pub fn expect_files(&self, node: &str, seq: u64, numbers: Range<u64>) {
        for (path, text) in numbers.map(numbered) {
            let answer = self.get(node, &format!("/v1/file/{seq}/{path}"));
            assert_eq!((answer.status, String::from_utf8_lossy(&answer.body)), (200, text.into()));
        }
    }
}
