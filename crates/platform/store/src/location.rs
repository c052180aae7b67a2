//! Where a store is, as an operator writes it.

use std::{fmt, path::PathBuf, str::FromStr};

/// A store's URL, checked. It never holds a credential.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// `file:///PATH`. A relative path is resolved when it is read.
    Folder(PathBuf),
    /// `s3://BUCKET/PREFIX`, optionally with `?endpoint=URL&region=NAME`.
    ///
    /// Credentials, and whatever the URL leaves out, come from the usual `AWS_*` environment variables or from
    /// the machine's own role.
    S3 {
        /// The bucket.
        bucket: String,
        /// What every key begins with, without slashes at its ends. It may be empty.
        prefix: String,
        /// The server, if it is not Amazon's.
        endpoint: Option<String>,
        /// The region.
        region: Option<String>,
    },
}

impl Location {
    /// Fails if objects would not lie under the prefix as it is written. Stores that exist must stay where they are.
    pub fn ensure_is_literal(&self) -> Result<(), String> {
        let Self::S3 { prefix, .. } = self else { return Ok(()) };
        match object_store::path::Path::from(prefix.as_str()) {
            used if used.as_ref() == prefix => Ok(()),
            used => Err(format!(
                "the prefix {prefix} would be stored as {used}; choose one of ASCII letters, digits, `-`, `_`, `.` and `/`"
            )),
        }
    }
}

impl FromStr for Location {
    type Err = String;

    fn from_str(url: &str) -> Result<Self, String> {
        match url.split_once("://") {
            Some(("file", path)) => std::path::absolute(path)
                .map(Self::Folder)
                .map_err(|error| format!("`{url}` names no folder: {error}")),
            Some(("s3", rest)) => parse_s3(rest),
            _ => Err(format!("`{url}` is not a store; write file:///FOLDER or s3://BUCKET/PREFIX")),
        }
    }
}

fn parse_s3(text: &str) -> Result<Location, String> {
    let (path, options) = text.split_once('?').unwrap_or((text, ""));
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    if bucket.is_empty() || bucket.contains([':', '@']) {
        return Err("write s3://BUCKET/PREFIX, and put credentials in the AWS_* variables".to_owned());
    }
    let mut endpoint = None;
    let mut region = None;
    for option in options.split('&').filter(|option| !option.is_empty()) {
        match option.split_once('=') {
            Some(("endpoint", value)) => endpoint = Some(value.to_owned()),
            Some(("region", value)) => region = Some(value.to_owned()),
            _ => return Err("an s3:// store takes only the options endpoint=URL and region=NAME".to_owned()),
        }
    }
    Ok(Location::S3 {
        bucket: bucket.to_owned(),
        prefix: prefix.trim_matches('/').to_owned(),
        endpoint,
        region,
    })
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => write!(formatter, "file://{}", path.display()),
            Self::S3 { bucket, prefix, endpoint, region } => {
                write!(formatter, "s3://{bucket}/{prefix}")?;
                let mut separator = '?';
                for (name, value) in [("endpoint", endpoint), ("region", region)] {
                    if let Some(value) = value {
                        write!(formatter, "{separator}{name}={value}")?;
                        separator = '&';
                    }
                }
                Ok(())
            }
        }
    }
}
