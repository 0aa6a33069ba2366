//! Paths in JSON documents.

use std::ffi::{OsStr, OsString};
use std::ops::Deref;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{self, Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::error::{ErrorKind, NodeError};

/// An absolute path. In JSON it is a string, or an array of bytes if it is not UTF-8.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedPath", into = "EncodedPath")]
pub struct LocalPath(PathBuf);

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a path as a string or an array of bytes")]
enum EncodedPath {
    Text(String),
    Bytes(Vec<u8>),
}

impl LocalPath {
    /// Resolves `path` against the working directory, without following symbolic links. A leading `..` is removed, so
    /// that the result does not depend on the name of that directory.
    pub fn resolve(path: impl AsRef<Path>) -> std::io::Result<Self> {
        let mut remainder = path.as_ref().as_os_str().as_bytes();
        if !path.as_ref().starts_with("..") {
            return path::absolute(path).map(Self);
        }
        let mut base = std::env::current_dir()?;
        // `Path::components` would drop a final slash, which makes an output path denote a directory.
        while let [b'.', b'.', rest @ ..] | [b'/', rest @ ..] = remainder
            && (remainder[0] == b'/' || matches!(rest, [] | [b'/', ..]))
        {
            if remainder[0] == b'.' {
                base.pop();
            }
            remainder = rest;
        }
        path::absolute(base.join(OsStr::from_bytes(remainder))).map(Self)
    }
}

impl Deref for LocalPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

impl From<LocalPath> for EncodedPath {
    fn from(path: LocalPath) -> Self {
        match path.to_str() {
            Some(text) => Self::Text(text.to_owned()),
            None => Self::Bytes(path.as_os_str().as_bytes().to_vec()),
        }
    }
}

impl TryFrom<EncodedPath> for LocalPath {
    type Error = String;

    fn try_from(encoded_path: EncodedPath) -> Result<Self, String> {
        let path = match encoded_path {
            EncodedPath::Text(text) => PathBuf::from(text),
            EncodedPath::Bytes(bytes) => OsString::from_vec(bytes).into(),
        };
        if path.is_absolute() {
            Ok(Self(path))
        } else {
            Err(format!("path {path:?} must be absolute, starting with \"/\""))
        }
    }
}

/// Reports a bad `path` to the caller early. The atomic publication of the output is what prevents an overwrite.
pub(crate) async fn check_output_path(path: &Path) -> Result<(), NodeError> {
    if tokio::fs::symlink_metadata(path).await.is_ok() {
        let message = format!("the output path {path:?} exists; choose another path");
        return Err(NodeError::new(ErrorKind::OutputExists, message));
    }
    check_directory(path.parent().unwrap_or(path)).await
}

/// Whether `path` is a directory and ends with a slash, so that the output is inside it.
pub(crate) async fn is_output_directory(path: &Path) -> bool {
    path.as_os_str().as_bytes().ends_with(b"/") && check_directory(path).await.is_ok()
}

pub(crate) async fn check_directory(path: &Path) -> Result<(), NodeError> {
    if !tokio::fs::metadata(path).await.is_ok_and(|metadata| metadata.is_dir()) {
        return Err(NodeError::refusal(format!("{path:?} is not an accessible directory; create or mount it first")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_and_byte_encodings_round_trip() {
        for json in [r#""/a/é""#, "[47,255]"] {
            let path: LocalPath = serde_json::from_str(json).unwrap();
            assert_eq!(serde_json::to_string(&path).unwrap(), json);
        }
    }

    #[test]
    fn leading_parent_components_are_resolved() {
        let directory = std::env::current_dir().unwrap();
        for (path, parent_count, suffix) in [("../a/", 1, "a/"), ("..//../..a/../b", 2, "..a/../b"), ("..", 1, "")] {
            let expected = directory.ancestors().nth(parent_count).unwrap().join(suffix);
            assert_eq!(LocalPath::resolve(path).unwrap().as_os_str(), expected.as_os_str());
        }
    }

    #[test]
    fn relative_path_is_rejected() {
        let error = serde_json::from_str::<LocalPath>(r#""cut.mov""#).unwrap_err();
        assert!(error.to_string().contains("must be absolute"), "{error}");
    }
}
