//! What a user's machine decides: how its text files are encoded, and which proxy it uses.

use std::{
    env,
    fs::File,
    io::{self, Read},
    path::Path,
};

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Text as UTF-8 with no byte order mark, also if it was saved with one or as UTF-16. Bytes without a mark are unchanged.
pub fn decoded(text: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(text)
}

/// A whole file that a person may have saved, [`decoded`].
pub fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(decoded(File::open(path)?))
}

/// The forward proxy for `https` URLs. It has no `Debug`, as its URL may hold a password.
pub struct HttpsProxy {
    /// From `HTTPS_PROXY`.
    pub url: String,
    /// The hosts to reach directly, in the form of `NO_PROXY`. Loopback is always among them.
    pub exceptions: String,
}

impl HttpsProxy {
    /// The one that the environment names, in capitals or not.
    pub fn from_env() -> Option<Self> {
        let first = |names: [_; 2]| names.into_iter().flat_map(env::var).find(|value| !value.is_empty());
        let exceptions = first(["NO_PROXY", "no_proxy"]).unwrap_or_default();
        let url = first(["HTTPS_PROXY", "https_proxy"]).filter(|_| exceptions != "*")?;
        Some(Self { url, exceptions: format!("localhost,127.0.0.0/8,::1,{exceptions}") })
    }
}
