//! The HTTP API, through curl, which shares no code with the servers.

use std::io::Write;

use serde_json::Value;

use super::Cluster;

/// An HTTP answer. The status is 0 if none came.
#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub body: Vec<u8>,
}

impl Answer {
    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_else(|error| {
            panic!("{error} in {} {}", self.status, String::from_utf8_lossy(&self.body))
        })
    }
}

impl Cluster {
    /// Asks the named node, with the administrator's token.
    pub fn get(&self, node: &str, path: &str) -> Answer {
        self.curl(node, path, &[])
    }

    /// Sends JSON to the named node, with the administrator's token.
    pub fn post(&self, node: &str, path: &str, body: &Value) -> Answer {
        let mut file = tempfile::NamedTempFile::new_in(self.path("")).unwrap();
        file.write_all(body.to_string().as_bytes()).unwrap();
        self.curl(node, path, &["--json", &format!("@{}", file.path().display())])
    }

    /// With any arguments of curl. A later `--oauth2-bearer` replaces the administrator's token.
    pub fn curl(&self, node: &str, path: &str, arguments: &[&str]) -> Answer {
        let manifest = self.manifest();
        let mut curl = self.command("curl");
        curl.args(["--silent", "--noproxy", "*", "--max-time", "30", "--path-as-is"]);
        curl.args(["--write-out", "%{http_code}", "--oauth2-bearer", &manifest.token]);
        curl.args(manifest.ca.iter().flat_map(|ca| ["--cacert", ca]));
        let mut body =
            curl.args(arguments).arg(self.node(node).url + path).output().unwrap().stdout;
        let status = String::from_utf8(body.split_off(body.len() - 3)).unwrap().parse().unwrap();
        Answer { status, body }
    }
}
