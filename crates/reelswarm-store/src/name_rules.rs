//! Explains why a volume has refused a name. The volume decides: no name is refused that it would accept.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use reelswarm_sys::is_unsupported;
use rustix::io::Errno;
use unicode_normalization::UnicodeNormalization;

use crate::error::{IoContext, Result, StoreError};

const WINDOWS_RESERVED_CHARACTERS: &str = "\"*:<>?\\|";
const WINDOWS_DEVICE_NAMES: [&str; 4] = ["AUX", "CON", "NUL", "PRN"];

/// Converts the `result` of creating the symbolic link `path`.
pub(crate) fn check_link_creation(result: io::Result<()>, path: &Path) -> Result<()> {
    match explain_refusal(result, "create", path) {
        Err(StoreError::Io { cause, .. }) if is_unsupported(&cause) => {
            Err(StoreError::LinksUnsupported { path: path.to_owned() })
        }
        result => result,
    }
}

/// Converts the `result` of an `operation` on an item that has the last component of `path` as its name.
pub(crate) fn explain_refusal<T>(result: io::Result<T>, operation: &'static str, path: &Path) -> Result<T> {
    let code = result.as_ref().err().and_then(Errno::from_io_error);
    // The drivers of exFAT and NTFS and the SMB clients do not agree on the error.
    let is_refusal = matches!(code, Some(Errno::INVAL | Errno::NOENT | Errno::ILSEQ | Errno::NAMETOOLONG));
    let rule = match (code, path.file_name().unwrap_or_default().to_str()) {
        (Some(Errno::NAMETOOLONG), _) => Some("the name exceeds the length limit of the volume".into()),
        (_, None) if is_refusal => Some("the volume requires names in valid UTF-8".into()),
        (_, Some(name)) if is_refusal => find_violated_rule(name).map(|rule| format!("Windows rules forbid {rule}")),
        _ => None,
    };
    match rule {
        Some(rule) => Err(StoreError::NameRefused { path: path.to_owned(), rule }),
        None => result.add_context(operation, path),
    }
}

/// Returns the error for an item that the volume has created without an error, but does not list under its name.
pub(crate) fn describe_unlisted_name(path: &Path) -> StoreError {
    let rule = path.file_name().and_then(OsStr::to_str).and_then(find_violated_rule);
    let rule =
        rule.map_or("the volume stores it as another name".into(), |rule| format!("Windows rules forbid {rule}"));
    StoreError::NameRefused { path: path.to_owned(), rule }
}

/// HFS+ and SMB list a name in their own Unicode normalization, and FAT may list a short name in another case.
pub(crate) fn fold_name(name: &OsStr) -> String {
    name.to_string_lossy().nfd().flat_map(char::to_lowercase).collect()
}

fn find_violated_rule(name: &str) -> Option<String> {
    let stem = name.split('.').next().unwrap_or_default().trim_end().to_ascii_uppercase();
    let is_port = matches!(stem.as_bytes(), [b'C', b'O', b'M', b'0'..=b'9'] | [b'L', b'P', b'T', b'0'..=b'9']);
    if let Some(character) = name.chars().find(|&other| other < ' ' || WINDOWS_RESERVED_CHARACTERS.contains(other)) {
        Some(format!("the character {character:?} in a name (and all of {WINDOWS_RESERVED_CHARACTERS})"))
    } else if name.ends_with(['.', ' ']) {
        Some("a name that ends with a dot or a space".into())
    } else if is_port || WINDOWS_DEVICE_NAMES.contains(&stem.as_str()) {
        Some(format!("the device name {stem}, also with an extension"))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_error(name: &str, code: Errno) -> String {
        explain_refusal::<()>(Err(code.into()), "create", &Path::new("day:1").join(name)).unwrap_err().to_string()
    }

    #[test]
    fn error_names_the_item_and_the_rule() {
        let cases =
            [("a:b.mov", "':'"), ("why?", "'?'"), ("Icon\r", "'\\r'"), ("cut.", "ends with"), ("com1.wav", "COM1")];
        for (name, expected) in cases {
            for code in [Errno::INVAL, Errno::NOENT, Errno::ILSEQ] {
                let message = describe_error(name, code);
                assert!(message.contains(expected) && message.contains(&name.escape_debug().to_string()), "{message}");
            }
        }
    }

    #[test]
    fn other_failures_keep_their_cause() {
        assert!(describe_error("a:b.mov", Errno::ACCESS).contains("Permission denied"));
        assert!(describe_error("console.mov", Errno::INVAL).contains("Invalid argument"));
    }
}
