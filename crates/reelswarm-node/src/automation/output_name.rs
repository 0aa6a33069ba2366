//! Derives local file names from the name of a share, which any member controls.

use reelswarm_crypto::FileId;

use crate::text::{abbreviate_id, is_unsafe_character};

/// The limit of one path component on Linux and macOS.
const MAX_NAME_BYTES: usize = 255;
/// A longer suffix after the last dot is truncated like the rest of the name.
const MAX_EXTENSION_BYTES: usize = 16;

/// Returns the preferred name, and an alternative that contains the file ID. Each is one visible path component.
pub(super) fn list_output_names(share_name: &str, file_id: FileId) -> [String; 2] {
    let name: String = share_name
        .char_indices()
        .map(
            |(index, character)| if is_reserved(character) || (index, character) == (0, '.') { '_' } else { character },
        )
        .collect();
    let extension_index = name.rfind('.').filter(|index| name.len() - index <= MAX_EXTENSION_BYTES);
    let (stem, extension) = name.split_at(extension_index.unwrap_or(name.len()));
    [String::new(), format!(" ({})", abbreviate_id(file_id))].map(|suffix| {
        let stem = &stem[..stem.floor_char_boundary(MAX_NAME_BYTES - suffix.len() - extension.len())];
        format!("{stem}{suffix}{extension}")
    })
}

/// An SMB server reads a backslash as a separator.
fn is_reserved(character: char) -> bool {
    is_unsafe_character(character) || matches!(character, '/' | '\\')
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn random_names_become_one_visible_component() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let characters = ['.', '/', '\\', '\0', ' ', 'a', 'é', '字'];
            let name: String =
                (0..1 << rng.random_range(0..10)).map(|_| characters.choose(&mut rng).unwrap()).collect();
            for output_name in list_output_names(&name, FileId::from_bytes([1; _])) {
                assert_eq!(Path::new(&output_name).file_name(), Some(output_name.as_ref()), "{name:?}");
                assert!(output_name.len() <= MAX_NAME_BYTES && !output_name.starts_with('.'), "{name:?}");
            }
        }
    }
}
