//! Reads and applies extended attributes. On macOS, the resource fork is the attribute `com.apple.ResourceFork`.
//!
//! A share has portable names: those of macOS as they are, and those of Linux without the prefix `user.`.

use std::fs::File;
use std::path::Path;

use reelswarm_sys::USER_ATTRIBUTE_PREFIX;
use serde::{Deserialize, Serialize};

use crate::system_names::matches_any_pattern;
use crate::warnings::Warnings;

/// The limit of the resource format.
const MAX_VALUE_BYTES: usize = 16 << 20;
/// `XATTR_NAME_MAX` of Linux.
const MAX_NAME_BYTES: usize = 255;

/// The namespaces of Linux. A user's own attribute with such a portable name is refused with a warning.
const RESERVED_NAMES: &[&str] = &["security.*", "system.*", "trusted.*"];

/// Portable names that are neither shared nor applied. A final `*` matches any suffix.
const LOCAL_NAMES: &[&str] = &[
    // Access control lists, capabilities and labels
    "com.apple.acl.*",
    "com.apple.system.*",
    // Gatekeeper, code signatures, the sandbox and System Integrity Protection
    "com.apple.cs.*",
    "com.apple.macl",
    "com.apple.provenance",
    "com.apple.quarantine",
    "com.apple.rootless*",
    "com.apple.security.*",
    // Owners, modes and redirections that file servers and container tools keep in the `user` namespace
    "containers.*",
    "DOSATTRIB",
    "fuseoverlayfs.*",
    "NTACL",
    "overlay.*",
    "pax.*",
    "rootlesscontainers",
    "rsync.*",
    "SAMBA_*",
    "SmbReparse",
    "virtiofs.*",
    // Replaces the content of a file
    "com.apple.decmpfs",
    // The state of one machine
    "com.apple.fileprovider.*",
    "com.apple.lastuseddate*",
    "com.apple.metadata:kMDLabel_*",
    "com.dropbox.*",
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Attribute {
    #[serde(with = "serde_bytes")]
    pub name: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
}

/// The extended attributes of one item of a source.
pub(crate) struct AttributeSnapshot {
    /// Sorted by name.
    pub(super) shared: Vec<Attribute>,
    /// Also covers the attributes that are not shared.
    pub hash: blake3::Hash,
}

impl AttributeSnapshot {
    /// Does not follow a symbolic link. An attribute that cannot be read causes a warning.
    pub fn read(path: &Path, warnings: &mut Warnings) -> Self {
        let mut names = reelswarm_sys::list_attribute_names(path).unwrap_or_else(|error| {
            warnings.add_message(format!("the extended attributes of {path:?} are not shared: {error}"));
            Vec::new()
        });
        names.sort_unstable();
        let (mut shared, mut hasher) = (Vec::new(), blake3::Hasher::new());
        for name in names {
            let value = reelswarm_sys::read_attribute(path, &name, MAX_VALUE_BYTES);
            hasher.update(&name).update(&[0]).update(value.as_deref().unwrap_or_default());
            let Some(name) = name.strip_prefix(USER_ATTRIBUTE_PREFIX).filter(|name| !is_local_name(name)) else {
                continue;
            };
            match value {
                _ if !is_shared_name(name) => warnings.add_message(format!(
                    "{} is not shared: its name is not permitted",
                    describe_attribute(name, path)
                )),
                Ok(value) => shared.push(Attribute { name: name.to_vec(), value }),
                Err(error) => {
                    warnings.add_message(format!("{} is not shared: {error}", describe_attribute(name, path)))
                }
            }
        }
        Self { shared, hash: hasher.finalize() }
    }
}

/// Sets an attribute that another device has sent. `path` names `file` in a warning.
pub(super) fn apply_attribute(file: &File, path: &Path, attribute: &Attribute, warnings: &mut Warnings) {
    let Attribute { name, value } = attribute;
    if !is_shared_name(name) || value.len() > MAX_VALUE_BYTES {
        warnings.add_message(format!("{} is not permitted in a share", describe_attribute(name, path)));
    } else if let Err(error) = reelswarm_sys::write_attribute(file, &[USER_ATTRIBUTE_PREFIX, name].concat(), value) {
        warnings.add_message(format!("the volume cannot hold {}: {error}", describe_attribute(name, path)));
    }
}

pub(super) fn describe_attribute(name: &[u8], path: &Path) -> String {
    match name {
        b"com.apple.ResourceFork" => format!("the resource fork of {path:?}"),
        _ => {
            format!("the attribute {:?} of {path:?}", String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_BYTES)]))
        }
    }
}

/// macOS stores an attribute on SMB as a stream, whose name must not lead to another path.
fn is_shared_name(name: &[u8]) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && !name.iter().any(|byte| matches!(byte, 0 | b'/' | b'\\'))
        && !matches_any_pattern(name, RESERVED_NAMES)
        && !is_local_name(name)
}

fn is_local_name(name: &[u8]) -> bool {
    matches_any_pattern(name, LOCAL_NAMES)
}
