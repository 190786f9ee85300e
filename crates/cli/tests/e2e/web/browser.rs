//! Headless Chromium, driven through ChromeDriver's WebDriver protocol.

use std::path::Path;
use std::process::Stdio;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::harness::{Cluster, Running, needs, wait_until};

/// The last of the sandbox's ports, which no cluster reaches.
const DRIVER_PORT: u16 = 39;
const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync \
    --disable-background-networking --disable-component-update --disable-dev-shm-usage \
    --no-proxy-server --window-size=1240,900";

pub struct Browser<'a> {
    cluster: &'a Cluster,
    /// Of the driver, and then of the session.
    url: String,
    /// Of the node that it reads.
    pub site: String,
    _driver: Running,
}

impl<'a> Browser<'a> {
    /// A browser that has opened the link that `up` prints. `None` if the machine has none.
    pub fn signed_in(cluster: &'a Cluster) -> Option<Self> {
        needs::programs(&["chromium", "chromedriver"]).then_some(())?;
        let welcome = cluster.run("up --detach --dir cluster").ok();
        let link = welcome.split_whitespace().find(|word| word.contains("#token=")).unwrap();
        let port = cluster.port(DRIVER_PORT);
        let mut driver = cluster.command("chromedriver");
        driver.arg(format!("--port={port}")).stderr(Stdio::null());
        let mut browser = Browser {
            cluster,
            url: format!("http://127.0.0.1:{port}"),
            site: link.split_once("/#").unwrap().0.to_owned(),
            _driver: Running::start(&mut driver),
        };
        wait_until("the driver listens", || browser.send("GET", "/status", None)["ready"] == true);
        let mut flags = Vec::from_iter(FLAGS.split_whitespace().map(String::from));
        flags.push(format!("--user-data-dir={}", cluster.path("browser").display()));
        // Chromium will not start as root with its sandbox on.
        flags.extend(rustix::process::geteuid().is_root().then(|| "--no-sandbox".to_owned()));
        let wanted = json!({
            "acceptInsecureCerts": true,
            "goog:chromeOptions": {"args": flags},
            "goog:loggingPrefs": {"browser": "ALL"},
        });
        let session = browser.post("/session", json!({"capabilities": {"alwaysMatch": wanted}}));
        browser.url += &format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser.post("/url", json!({"url": link}));
        browser.wait_for("h1", "Timeline");
        Some(browser)
    }

    fn send(&self, method: &str, path: &str, body: Option<Value>) -> Value {
        let mut curl = self.cluster.command("curl");
        curl.args(["--silent", "--noproxy", "*", "--max-time", "120", "--request", method]);
        curl.args(body.iter().flat_map(|body| ["--json".to_owned(), body.to_string()]));
        let answer = curl.arg(format!("{}{path}", self.url)).output().unwrap().stdout;
        serde_json::from_slice::<Value>(&answer).unwrap_or_default()["value"].take()
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Value {
        let answer = self.send("POST", path, Some(body));
        assert!(answer["error"].is_null(), "{path}: {answer}");
        answer
    }

    pub fn get(&self, path: &str) -> Value {
        self.send("GET", path, None)
    }

    #[track_caller]
    pub fn open(&self, path: &str) {
        self.post("/url", json!({"url": format!("{}{path}", self.site)}));
    }

    /// The address without the site.
    pub fn address(&self) -> String {
        self.get("/url").as_str().unwrap().replace(&self.site, "")
    }

    /// The value of a JavaScript expression.
    #[track_caller]
    pub fn eval(&self, expression: &str) -> Value {
        self.post("/execute/sync", json!({"script": format!("return {expression}"), "args": []}))
    }

    /// The text of each element that matches; none while the page is changing.
    pub fn texts(&self, selector: &str) -> Vec<String> {
        let script =
            "return [...document.querySelectorAll(arguments[0])].map(it => it.textContent)";
        let body = json!({"script": script, "args": [selector]});
        serde_json::from_value(self.send("POST", "/execute/sync", Some(body))).unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_for(&self, selector: &str, text: &str) {
        wait_until(&format!("{selector} shows {text:?}"), || {
            self.texts(selector).iter().any(|shown| shown.contains(text))
        });
    }

    #[track_caller]
    fn element(&self, selector: &str) -> String {
        let found = self.post("/element", json!({"using": "css selector", "value": selector}));
        format!(
            "/element/{}",
            found.as_object().unwrap().values().next().unwrap().as_str().unwrap()
        )
    }

    #[track_caller]
    pub fn click(&self, selector: &str) {
        self.post(&(self.element(selector) + "/click"), json!({}));
    }

    /// Clicks an element with a `mouse` or a `touch`, and the same spot again 300 ms later.
    #[track_caller]
    pub fn click_twice(&self, selector: &str, pointer: &str) {
        let centre = self.eval(&format!(
            "(it => (it.scrollIntoView(), it = it.getBoundingClientRect(), \
             [it.x + 20, it.y + it.height / 2].map(Math.round)))(document.querySelector({selector:?}))"
        ));
        let [down, up] =
            ["pointerDown", "pointerUp"].map(|kind| json!({"type": kind, "button": 0}));
        let aim = json!({"type": "pointerMove", "x": centre[0], "y": centre[1]});
        let steps = json!([aim, down, up, {"type": "pause", "duration": 300}, down, up]);
        let device = json!({"type": "pointer", "id": pointer, "parameters": {"pointerType": pointer}, "actions": steps});
        self.post("/actions", json!({"actions": [device]}));
    }

    /// Signs in with another token, and waits until the page is shown again for `name`.
    pub fn sign_in(&self, token: &str, name: &str) {
        self.eval(&format!("location.hash = 'token={token}'"));
        self.wait_for(".who", name);
        wait_until("the page has loaded", || self.eval("document.readyState") == "complete");
    }

    /// Saves a picture of the page in the folder that `TRUNKLINE_SCREENSHOTS` names, if it is set.
    pub fn screenshot(&self, name: &str) {
        let Some(folder) = std::env::var_os("TRUNKLINE_SCREENSHOTS") else { return };
        let params = json!({"captureBeyondViewport": true});
        let command = json!({"cmd": "Page.captureScreenshot", "params": params});
        let picture = self.post("/goog/cdp/execute", command);
        let picture = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        std::fs::write(Path::new(&folder).join(format!("{name}.png")), picture).unwrap();
    }

    /// Fills a field, and presses Enter.
    #[track_caller]
    pub fn enter(&self, selector: &str, text: &str) {
        self.type_into(selector, &format!("{text}\u{e007}"));
    }

    #[track_caller]
    pub fn type_into(&self, selector: &str, text: &str) {
        let field = self.element(selector);
        self.post(&format!("{field}/clear"), json!({}));
        self.post(&format!("{field}/value"), json!({"text": text}));
    }

    /// `light` or `dark`, as the system's setting.
    pub fn prefer(&self, scheme: &str) {
        let params = json!({"features": [{"name": "prefers-color-scheme", "value": scheme}]});
        self.post(
            "/goog/cdp/execute",
            json!({"cmd": "Emulation.setEmulatedMedia", "params": params}),
        );
    }

    /// What the console has shown since the last call, such as errors and breaches of policy.
    pub fn console(&self) -> Vec<Value> {
        serde_json::from_value(self.post("/se/log", json!({"type": "browser"}))).unwrap()
    }
}

impl Drop for Browser<'_> {
    fn drop(&mut self) {
        self.send("DELETE", "", None);
    }
}
