//! One tab of a headless Chromium, driven over its DevTools pipe with a real mouse and keyboard.

use std::{
    io::Write,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    sync::mpsc::Receiver,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{TIMEOUT, terminal::pieces, until};

/// No window, and no traffic but the page's own.
const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
    --disable-component-update --disable-sync --disable-dev-shm-usage --no-proxy-server --window-size=1440,1100";

pub struct Browser {
    process: Child,
    messages: Receiver<String>,
    session: Option<Value>,
    calls: u64,
    /// What the page's scripts threw, and what its security policy blocked.
    pub complaints: Vec<Value>,
    _profile: TempDir,
}

impl Browser {
    pub fn start(chromium: &Path) -> Self {
        let profile = TempDir::new().unwrap();
        let mut command = Command::new("sh");
        // Chromium reads calls from descriptor 3, and answers on 4.
        command.args(["-c", r#"exec "$0" "$@" --remote-debugging-pipe 3<&0 4>&1 >&2"#]).arg(chromium);
        command.args(FLAGS.split(' ')).arg(format!("--user-data-dir={}", profile.path().display()));
        command.args(geteuid().is_root().then_some("--no-sandbox")).process_group(0);
        // Its log joins the test's, which is shown on a failure.
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let messages = pieces(process.stdout.take().unwrap(), 0);
        let mut browser =
            Self { process, messages, session: None, calls: 0, complaints: Vec::new(), _profile: profile };
        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}))["targetId"].take();
        let mut attached = browser.call("Target.attachToTarget", json!({"targetId": tab, "flatten": true}));
        browser.session = Some(attached["sessionId"].take());
        browser.call("Runtime.enable", json!({}));
        browser.call("Log.enable", json!({}));
        browser
    }

    /// Waits until the page has loaded.
    #[track_caller]
    pub fn visit(&mut self, url: &str) {
        let answer = self.call("Page.navigate", json!({"url": url}));
        assert!(answer["frameId"].is_string() && answer["errorText"].is_null(), "{url} gave {answer}");
        until(|| match self.evaluate("document.readyState") {
            state if state == "complete" => Ok(()),
            state => Err(format!("{url} is {state}")),
        });
    }

    /// Lets it load pages from a test's own venue, whose authority it does not know.
    pub fn accept_any_certificate(&mut self) {
        self.call("Security.setIgnoreCertificateErrors", json!({"ignore": true}));
    }

    /// Loads the page anew, and waits until the old one is gone.
    pub fn reload(&mut self) {
        self.evaluate("window.isOld = true; location.reload()");
        until(|| (self.evaluate("!window.isOld") == true).then_some(()).ok_or("the old page".into()));
    }

    /// Saves a screenshot in the folder that `KEELHAUL_PICTURES` names, if it is set.
    pub fn keep_picture(&mut self, name: &str) {
        let Some(folder) = std::env::var_os("KEELHAUL_PICTURES") else { return };
        let picture = self.call("Page.captureScreenshot", json!({"captureBeyondViewport": true}));
        let bytes = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        std::fs::write(Path::new(&folder).join(format!("{name}.png")), bytes).unwrap();
    }

    /// Makes the page this many pixels wide.
    pub fn set_width(&mut self, width: u32) {
        let screen = json!({"width": width, "height": 0, "deviceScaleFactor": 0, "mobile": false});
        self.call("Emulation.setDeviceMetricsOverride", screen);
    }

    /// The value of a script, or null if it throws, or the page is just being replaced.
    pub fn evaluate(&mut self, script: &str) -> Value {
        self.call("Runtime.evaluate", json!({"expression": script, "returnByValue": true}))["result"]["value"]
            .take()
    }

    /// Waits until an element is visible and its text passes a test, and returns that text.
    #[track_caller]
    pub fn see(&mut self, selector: &str, test: impl Fn(&str) -> bool) -> String {
        let script = format!("(found => found.checkVisibility() && found.innerText)({})", element(selector));
        until(|| match self.evaluate(&script) {
            Value::String(text) if test(&text) => Ok(text),
            other => Err(format!("{selector} shows {other}; {:?}", self.complaints)),
        })
    }

    /// Waits until an element shows this, among other things.
    #[track_caller]
    pub fn see_text(&mut self, selector: &str, wanted: &str) -> String {
        self.see(selector, |text| text.contains(wanted))
    }

    #[track_caller]
    pub fn click(&mut self, selector: &str) {
        self.see_text(selector, "");
        let aim = "find => { const found = find(); found.scrollIntoView(); window.miss = 'nothing'; \
            const judge = ({target}) => window.miss = find()?.contains(target) ? null : target.outerHTML; \
            addEventListener('click', judge, {capture: true, once: true}); \
            const box = found.getBoundingClientRect(); return [box.x + box.width / 2, box.y + box.height / 2]; }";
        let place = self.evaluate(&format!("({aim})(() => {})", element(selector)));
        for kind in ["mousePressed", "mouseReleased"] {
            let event =
                json!({"type": kind, "x": place[0], "y": place[1], "button": "left", "clickCount": 1});
            self.call("Input.dispatchMouseEvent", event);
        }
        let miss = self.evaluate("window.miss");
        assert!(miss.is_null(), "a click on {selector} landed on {miss}");
    }

    /// Types over whatever is in a field, and presses Enter.
    #[track_caller]
    pub fn enter(&mut self, selector: &str, text: &str) {
        self.click(selector);
        self.evaluate(&format!("{}.select()", element(selector)));
        self.call("Input.insertText", json!({"text": text}));
        let enter = json!({"type": "keyDown", "key": "Enter", "text": "\r", "windowsVirtualKeyCode": 13});
        self.call("Input.dispatchKeyEvent", enter);
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut call = json!({"id": self.calls, "method": method, "params": params});
        if let Some(session) = &self.session {
            call["sessionId"] = session.clone();
        }
        write!(self.process.stdin.as_mut().unwrap(), "{call}\0").unwrap();
        loop {
            let text = self.messages.recv_timeout(TIMEOUT).expect("the browser answers");
            let mut message: Value = serde_json::from_str(&text).unwrap();
            if message["id"] == self.calls {
                return message["result"].take();
            } else if message["method"] == "Runtime.exceptionThrown"
                || message["params"]["entry"]["source"] == "security"
            {
                self.complaints.push(message);
            }
        }
    }
}

fn element(selector: &str) -> String {
    format!("document.querySelector({})", json!(selector))
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.process), Signal::KILL);
        _ = self.process.wait();
    }
}
