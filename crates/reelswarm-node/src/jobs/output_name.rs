//! Derives local file names from the name of a share, which any member controls.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use reelswarm_media::group_frames;

use crate::text::{fold_text, is_unsafe_character};

/// The limit of one path component on Linux and macOS.
const MAX_NAME_BYTES: usize = 255;
/// A longer suffix after the last dot is truncated like the rest of the name.
const MAX_EXTENSION_BYTES: usize = 16;
/// The folded form of a timestamp in a name, with `0` for each digit.
const TIMESTAMP_TEMPLATE: &str = "0000-00-00_000000z";
/// Two separators, a timestamp and a counter of up to five digits.
const MAX_SUFFIX_BYTES: usize = TIMESTAMP_TEMPLATE.len() + 7;
/// The last second of the year 9999. The sharer chooses the timestamp.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;
/// Separates the mtimes of shares of the same second. It is the resolution of exFAT.
const MTIME_STEP_MILLISECONDS: u64 = 10;

/// Each name is one visible path component.
pub(crate) struct OutputName {
    pub name: String,
    /// Replaces `name` if another file takes that during the fetch.
    pub alternative_name: String,
    /// The time of the share, in milliseconds since the Unix epoch.
    pub modified_at_milliseconds: u64,
}

/// The names that one share can get, in order of preference.
struct NameSequence {
    stem: String,
    /// Precedes the timestamp.
    prefix: String,
    extension: String,
    shared_at: u64,
}

impl NameSequence {
    fn new(share_name: &str, shared_at: u64) -> Self {
        let plain_name = sanitize_name(share_name);
        let extension_index = plain_name.rfind('.').filter(|index| plain_name.len() - index <= MAX_EXTENSION_BYTES);
        let (stem, extension) = plain_name.split_at(extension_index.unwrap_or(plain_name.len()));
        let truncate_stem =
            |suffix_bytes: usize| &stem[..stem.floor_char_boundary(MAX_NAME_BYTES - suffix_bytes - extension.len())];
        Self {
            stem: truncate_stem(0).to_owned(),
            prefix: format!("{}_", truncate_stem(MAX_SUFFIX_BYTES)),
            extension: extension.to_owned(),
            shared_at: shared_at.min(MAX_UNIX_SECONDS),
        }
    }

    fn build_name(&self, index: u64) -> String {
        let (Self { stem, prefix, extension, .. }, timestamp) = (self, format_timestamp(self.shared_at));
        match index {
            0 => format!("{stem}{extension}"),
            1 => format!("{prefix}{timestamp}{extension}"),
            _ => format!("{prefix}{timestamp}_{index:02}{extension}"),
        }
    }

    fn describe_output(&self, index: u64) -> OutputName {
        OutputName {
            name: self.build_name(index),
            alternative_name: self.build_name(index + 1),
            modified_at_milliseconds: 1000 * self.shared_at + MTIME_STEP_MILLISECONDS * index,
        }
    }
}

/// Whether an output with `name` can have `modified_at_milliseconds`. The times of the first two names of a share count
/// after a rename too. Accepting every later one would match 50 times as many unrelated files.
pub(crate) fn is_output_time(name: &str, modified_at_milliseconds: u64) -> bool {
    modified_at_milliseconds % 1000 <= MTIME_STEP_MILLISECONDS
        || has_share_timestamp(name, modified_at_milliseconds / 1000)
}

/// The names that are taken in one directory. They are folded, because its volume may ignore case.
pub(crate) struct NameAllocator(BTreeSet<String>);

impl NameAllocator {
    pub fn new(taken_names: impl IntoIterator<Item = String>) -> Self {
        Self(taken_names.into_iter().map(|name| fold_text(&name)).collect())
    }

    pub fn take_name(&mut self, name: &str) {
        self.0.insert(fold_text(name));
    }

    /// Takes the plain name if the directory has no version of the share, and otherwise one with the time `shared_at`. A
    /// further frame of a sequence that has a second version belongs to that version, and so gets no plain name either.
    pub fn allocate_name(&mut self, share_name: &str, shared_at: u64) -> OutputName {
        let sequence = NameSequence::new(share_name, shared_at);
        let needs_timestamp = self.is_taken(&sequence, 0)
            || self.has_timestamped_name(&sequence.prefix, &sequence.extension)
            || self.extends_replaced_sequence(&sequence.build_name(0));
        let index = self.find_free_index(&sequence, needs_timestamp.into());
        self.take_name(&sequence.build_name(index));
        sequence.describe_output(index)
    }

    /// Returns the taken names that [`Self::allocate_name`] can have given to this share.
    pub fn list_taken_names(&self, share_name: &str, shared_at: u64) -> Vec<OutputName> {
        let sequence = NameSequence::new(share_name, shared_at);
        let indexes = (0..self.find_free_index(&sequence, 1)).filter(|index| self.is_taken(&sequence, *index));
        indexes.map(|index| sequence.describe_output(index)).collect()
    }

    fn is_taken(&self, sequence: &NameSequence, index: u64) -> bool {
        self.0.contains(&fold_text(&sequence.build_name(index)))
    }

    fn find_free_index(&self, sequence: &NameSequence, mut index: u64) -> u64 {
        while self.is_taken(sequence, index) {
            index += 1;
        }
        index
    }

    /// Whether the free `name` is a frame of a sequence of which another frame has a name with a timestamp.
    fn extends_replaced_sequence(&self, name: &str) -> bool {
        if group_frames(vec![name.into()]).0.is_empty() {
            return false;
        }
        let name = fold_text(name);
        let prefix = &name[..name.find(|character: char| character.is_ascii_digit()).unwrap_or(0)];
        let iter_names = || self.0.range(prefix.to_owned()..).take_while(|other| other.starts_with(prefix));
        let replaced_paths = BTreeSet::from_iter(iter_names().filter_map(|other| remove_timestamp(other)));
        if replaced_paths.is_empty() {
            return false;
        }
        let paths = iter_names().chain([&name]).map(PathBuf::from).chain(replaced_paths.iter().cloned());
        let (sequences, _) = group_frames(Vec::from_iter(BTreeSet::from_iter(paths)));
        let frames = sequences.iter().find(|frames| frames.iter().any(|frame| *frame == *name));
        frames.is_some_and(|frames| frames.iter().any(|frame| replaced_paths.contains(frame)))
    }

    fn has_timestamped_name(&self, prefix: &str, extension: &str) -> bool {
        let (prefix, extension) = (fold_text(prefix), fold_text(extension));
        let mut suffixes = self.0.range(prefix.clone()..).map_while(|name| name.strip_prefix(&prefix));
        suffixes.any(|suffix| {
            suffix.ends_with(&extension)
                && suffix.replace(|character: char| character.is_ascii_digit(), "0").starts_with(TIMESTAMP_TEMPLATE)
        })
    }
}

/// Returns `share_name` as one visible path component.
pub(crate) fn derive_output_name(share_name: &str) -> String {
    NameAllocator::new([]).allocate_name(share_name, 0).name
}

/// Splits `share_name` into the names of its directories and its last name. None of them is empty.
pub(crate) fn split_share_path(share_name: &str) -> (Vec<&str>, &str) {
    let mut names = Vec::from_iter(share_name.split('/').filter(|name| !name.is_empty()));
    let last_name = names.pop().unwrap_or(share_name);
    (names, last_name)
}

/// Returns the part of `output_name` up to the end of its timestamp, its counter and its extension.
fn split_timestamped_name(output_name: &str) -> Option<(&str, &str, &str)> {
    let template = output_name.replace(|character: char| character.is_ascii_digit(), "0").to_ascii_lowercase();
    let (prefix, suffix) = output_name.split_at(template.rfind(TIMESTAMP_TEMPLATE)? + TIMESTAMP_TEMPLATE.len());
    let (counter, extension) = suffix.split_at(suffix.find('.').unwrap_or(suffix.len()));
    Some((prefix, counter, extension))
}

/// Returns the first name of the [`NameSequence`] of the folded `output_name`, or `None` if it has no timestamp.
fn remove_timestamp(output_name: &str) -> Option<PathBuf> {
    // The test for the last character of a timestamp saves an allocation for most plain names.
    let (prefix, _, extension) = split_timestamped_name(Some(output_name).filter(|name| name.contains('z'))?)?;
    let stem = prefix[..prefix.len() - TIMESTAMP_TEMPLATE.len()].strip_suffix('_')?;
    Some(format!("{stem}{extension}").into())
}

/// Returns the name that follows `output_name` in its [`NameSequence`], or `None` if it has no timestamp.
pub(crate) fn derive_next_name(output_name: &str) -> Option<String> {
    let (prefix, counter, extension) = split_timestamped_name(output_name)?;
    let index: u32 = if counter.is_empty() { 1 } else { counter.strip_prefix('_')?.parse().ok()? };
    Some(format!("{prefix}_{:02}{extension}", index.checked_add(1)?))
}

/// Whether `output_name` has the suffix that [`NameAllocator`] gives to a share of the time `shared_at`.
pub(crate) fn has_share_timestamp(output_name: &str, shared_at: u64) -> bool {
    output_name.contains(&format!("_{}", format_timestamp(shared_at.min(MAX_UNIX_SECONDS))))
}

/// Uses UTC, so that the names sort alike at every site and across daylight saving time. SMB forbids colons.
fn format_timestamp(unix_seconds: u64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds);
    humantime::format_rfc3339_seconds(time).to_string().replace('T', "_").replace(':', "")
}

fn sanitize_name(share_name: &str) -> String {
    let is_replaced = |index, character| is_reserved(character) || (index, character) == (0, '.');
    share_name
        .char_indices()
        .map(|(index, character)| if is_replaced(index, character) { '_' } else { character })
        .collect()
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
    fn only_a_frame_of_a_replaced_sequence_loses_its_plain_name() {
        let cases = [
            ("Plate.0001.exr Plate.0002.exr", "Plate.0003.exr", true),
            ("Plate.0001.exr Plate.0002.exr Plate.0002.exr", "Plate.0003.exr", false),
            ("sh10.0001.exr sh10.0001.exr sh10.0001.exr", "sh10.0000.exr", false),
            ("a.0001.exr a.0002.exr a.0001.exr", "a.0009.exr", false),
            ("sh10.0001.exr sh10.0001.exr", "sh20.0002.exr", true),
            ("a.0001.exr a.0001.exr", "a.0002.dpx", true),
            ("A001.mov A001.mov", "A002.mov", true),
            ("IMG_0001.jpg IMG_0001.jpg", "IMG_0002.jpg", true),
            ("still_100.png still_100.png", "still_200.png", true),
            ("C0001.mov C0001.jpg C0001.jpg", "C0002.jpg", true),
        ];
        for (earlier_names, name, is_plain) in cases {
            let mut names = NameAllocator::new([]);
            earlier_names.split(' ').for_each(|earlier_name| _ = names.allocate_name(earlier_name, 1_800_000_000));
            assert_eq!(names.allocate_name(name, 1_800_000_000).name == name, is_plain, "{earlier_names}: {name}");
        }
    }

    #[test]
    fn random_names_become_one_visible_component() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let characters = ['.', '/', '\\', '\0', ' ', 'a', 'é', '字'];
            let name: String =
                (0..1 << rng.random_range(0..10)).map(|_| characters.choose(&mut rng).unwrap()).collect();
            let output = NameAllocator::new([]).allocate_name(&name, rng.random());
            for output_name in [output.name, output.alternative_name] {
                assert_eq!(Path::new(&output_name).file_name(), Some(output_name.as_ref()), "{name:?}");
                assert!(output_name.len() <= MAX_NAME_BYTES && !output_name.starts_with('.'), "{name:?}");
            }
        }
    }
}
