//! The path of a file in the mount. It depends only on the file's entries, so it is the same on every machine.
//!
//! Editing software stores paths, so a change of these rules takes the media of its projects offline.

use reelswarm_node::api::mount_messages::ReadableFile;
use reelswarm_node::text::{abbreviate_id, is_unsafe_character};

/// `NAME_MAX` of Linux and macOS.
const MAX_COMPONENT_BYTES: usize = 255;
/// A longer suffix is not an extension.
const MAX_EXTENSION_BYTES: usize = 16;
const ID_DIGIT_COUNT: usize = 12;
/// The length of ` [0123456789ab]`.
const ID_SUFFIX_BYTES: usize = ID_DIGIT_COUNT + 3;

pub struct FilePath {
    /// The audience, the sharer, and the directories of the name. Other files have them too.
    pub outer_components: Vec<String>,
    /// The directory with the ID, and then the whole name. Only this file has them.
    pub own_components: Vec<String>,
}

pub fn build_path(file: &ReadableFile) -> FilePath {
    let mut components = Vec::from_iter(file.name.split('/').filter(|component| !component.is_empty()));
    let last_component = components.pop().unwrap_or_default();
    let audience = file.project.as_deref().map_or(vec!["everyone"], |project| vec!["projects", project]);
    let outer_components = audience.into_iter().chain([&*file.sharer]).chain(components.iter().copied());
    let label = build_component(last_component, MAX_COMPONENT_BYTES - ID_SUFFIX_BYTES);
    let name = components.iter().chain([&last_component]).map(|name| build_component(name, MAX_COMPONENT_BYTES));
    FilePath {
        outer_components: outer_components.map(build_outer_component).collect(),
        own_components: [format!("{label} [{}]", abbreviate_id(file.file_id))].into_iter().chain(name).collect(),
    }
}

/// The result never has the form of a directory with an ID, so no name can add to the directory of another file.
fn build_outer_component(text: &str) -> String {
    let component = build_component(text, MAX_COMPONENT_BYTES - 1);
    let suffix = component.strip_suffix(']').and_then(|start| start.rsplit_once(" ["));
    if suffix.is_some_and(|(_, digits)| digits.len() == ID_DIGIT_COUNT) { component + "_" } else { component }
}

/// Another member chose `text`. A shortened component keeps its extension.
fn build_component(text: &str, max_bytes: usize) -> String {
    if matches!(text, "" | "." | "..") {
        return format!("_{text}");
    }
    let text = text.replace(|character| character == '/' || is_unsafe_character(character), "_");
    if text.len() <= max_bytes {
        return text;
    }
    let extension = text.rfind('.').map(|index| &text[index..]).filter(|suffix| suffix.len() <= MAX_EXTENSION_BYTES);
    let extension = extension.unwrap_or_default();
    [&text[..text.floor_char_boundary(max_bytes - extension.len())], extension].concat()
}

#[cfg(test)]
pub mod tests {
    use reelswarm_crypto::FileId;

    use super::*;

    pub fn build_file(id_byte: u8, name: &str) -> ReadableFile {
        let (file_id, name, sharer) = (FileId::from_bytes([id_byte; _]), name.to_owned(), "ana".to_owned());
        ReadableFile { file_id, name, size_bytes: 9, sharer, project: None, is_directory: false, shared_at: 1 }
    }

    fn list_components(file: &ReadableFile) -> Vec<String> {
        let path = build_path(file);
        [path.outer_components, path.own_components].concat()
    }

    #[test]
    fn path_has_the_id_and_ends_with_the_name() {
        for (name, expected) in [
            ("cut.mov", "cut.mov [abababababab]/cut.mov"),
            ("day 1/a.mxf", "day 1/a.mxf [abababababab]/day 1/a.mxf"),
            ("/../a//./", "_../a/_. [abababababab]/_../a/_."),
            ("/", "_ [abababababab]/_"),
            ("a\0\n\u{202e}b", "a___b [abababababab]/a___b"),
            ("a [0123456789ab]/a", "a [0123456789ab]_/a [abababababab]/a [0123456789ab]/a"),
        ] {
            assert_eq!(list_components(&build_file(0xab, name)).join("/"), format!("everyone/ana/{expected}"));
        }
        let file = ReadableFile { project: Some("a/b".into()), sharer: "..".into(), ..build_file(1, "c") };
        assert_eq!(list_components(&file), ["projects", "a_b", "_..", "c [010101010101]", "c"]);
    }

    #[test]
    fn long_component_keeps_its_extension_and_its_id() {
        let components = list_components(&build_file(1, &format!("{0}/{0}.mov", "é".repeat(250))));
        assert!(components.iter().all(|component| component.len() <= MAX_COMPONENT_BYTES), "{components:?}");
        assert!(components[3].ends_with("é.mov [010101010101]") && components[5].ends_with("é.mov"), "{components:?}");
    }
}
