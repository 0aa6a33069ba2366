//! The filters of a file listing.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use reelswarm_crypto::DeviceId;
use reelswarm_log::ProjectId;

use super::messages::ListFiles;
use crate::catalog::FileAttributes;
use crate::text::{TagFilter, fold_text, split_tags};

/// All text is stored folded.
pub(super) struct FileFilter {
    words: Vec<String>,
    prefix_components: Vec<String>,
    sharer_devices: Option<HashSet<DeviceId>>,
    project_id: Option<ProjectId>,
    tag: Option<TagFilter>,
    /// Each `TEXT` of the tags in the form `*TEXT*`, which match any tag that contains it.
    tag_substrings: Vec<String>,
    size_bytes: RangeInclusive<u64>,
    shared_at: RangeInclusive<u64>,
    is_held: Option<bool>,
}

impl FileFilter {
    /// `sharer_devices` are the devices of `request.sharer`, and `project_id` is that of `request.project`.
    pub(super) fn new(
        request: &ListFiles,
        sharer_devices: Option<HashSet<DeviceId>>,
        project_id: Option<ProjectId>,
    ) -> Self {
        let tags = request.tag.iter().flat_map(|list| split_tags(list));
        Self {
            words: request.search.iter().flat_map(|search| search.split_whitespace()).map(fold_accents).collect(),
            prefix_components: request.prefix.iter().flat_map(|prefix| iter_folded_components(prefix)).collect(),
            sharer_devices,
            project_id,
            tag: request.tag.as_deref().map(TagFilter::new),
            tag_substrings: tags.filter_map(|tag| tag.strip_prefix('*')?.strip_suffix('*')).map(fold_accents).collect(),
            size_bytes: request.min_size_bytes.unwrap_or(0)..=request.max_size_bytes.unwrap_or(u64::MAX),
            shared_at: request.min_shared_at.unwrap_or(0)..=request.max_shared_at.unwrap_or(u64::MAX),
            is_held: request.is_held,
        }
    }

    pub(super) fn is_match(&self, file: &FileAttributes) -> bool {
        self.size_bytes.contains(&file.size_bytes)
            && self.shared_at.contains(&file.shared_at)
            && (self.project_id.is_none() || self.project_id == file.project_id)
            && self.is_held.is_none_or(|is_held| is_held == (file.is_held)())
            && self.sharer_devices.as_ref().is_none_or(|device_ids| device_ids.contains(&file.sharing_device))
            && self.tag.as_ref().is_none_or(|filter| filter.is_match(file.tags) || self.has_tag_substring(file.tags))
            && iter_folded_components(file.name)
                .take(self.prefix_components.len())
                .eq(self.prefix_components.iter().map(String::as_str))
            && self.is_name_match(file.name)
    }

    fn has_tag_substring(&self, tags: &[&str]) -> bool {
        self.tag_substrings.iter().any(|substring| tags.iter().any(|tag| fold_accents(tag).contains(substring)))
    }

    fn is_name_match(&self, name: &str) -> bool {
        if self.words.is_empty() {
            return true;
        }
        let folded_name = fold_accents(name);
        self.words.iter().all(|word| folded_name.contains(word))
    }
}

fn iter_folded_components(path: &str) -> impl Iterator<Item = String> {
    path.split('/').filter(|component| !matches!(*component, "" | ".")).map(fold_text)
}

/// As [`fold_text`], and drops the accents of Latin, Greek and Cyrillic letters. Other scripts' marks can be vowels.
fn fold_accents(text: &str) -> String {
    let mut folded_text = fold_text(text);
    if !folded_text.is_ascii() {
        folded_text.retain(|character| !matches!(character, '\u{300}'..='\u{36f}'));
    }
    folded_text
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_match(query: &str, name: &str) -> bool {
        let (tags, sharing_device) = (["Dailies"], DeviceId::from_bytes([1; 32]));
        let file = FileAttributes {
            name,
            project_id: None,
            sharing_device,
            size_bytes: 10,
            tags: &tags,
            shared_at: 50,
            is_held: &|| false,
        };
        FileFilter::new(&serde_urlencoded::from_str(query).unwrap(), None, None).is_match(&file)
    }

    #[test]
    fn search_ignores_case_and_normalization() {
        let pairs =
            [("caf\u{e9}", "CAFE\u{301}"), ("STRASSE", "Straße"), ("ẞ", "ss"), ("οδος", "ΟΔΟΣ"), ("ｒｅｅｌ", "Reel")];
        for (left, right) in pairs {
            assert!(is_match(&format!("search={left}"), right), "{left} {right}");
            assert!(is_match(&format!("search={right}"), left), "{right} {left}");
        }
    }

    #[test]
    fn search_ignores_accents_but_not_vowel_signs() {
        assert!(is_match("search=camera", "Caméra") && is_match("search=caméra", "Camera"));
        assert!(!is_match("search=कम", "काम"));
    }

    #[test]
    fn prefix_matches_whole_components() {
        for prefix in ["", "ep1", "EP1/", "./ep1//cafe\u{301}", "/ep1/caf\u{e9}/clip.mov"] {
            assert!(is_match(&format!("prefix={prefix}"), "ep1/Caf\u{e9}/clip.mov"), "{prefix}");
        }
        for prefix in ["ep", "ep10", "caf\u{e9}", "ep1/cafe", "ep1/caf\u{e9}/clip.mov/a"] {
            assert!(!is_match(&format!("prefix={prefix}"), "ep1/Caf\u{e9}/clip.mov"), "{prefix}");
        }
    }

    #[test]
    fn every_filter_must_match() {
        let cases = [
            ("search=mov+reel", "search=mov+wav"),
            ("tag=dailies", "tag=final"),
            ("tag=*AIL*", "tag=ail"),
            ("min_size_bytes=10", "min_size_bytes=11"),
            ("max_size_bytes=10", "max_size_bytes=9"),
            ("min_shared_at=50", "min_shared_at=51"),
            ("max_shared_at=50", "max_shared_at=49"),
            ("is_held=false", "is_held=true&search=reel"),
        ];
        for (matching_query, other_query) in cases {
            assert!(is_match(matching_query, "Reel 4.mov"), "{matching_query}");
            assert!(!is_match(other_query, "Reel 4.mov"), "{other_query}");
        }
    }
}
