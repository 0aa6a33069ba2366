//! Finds a gap in the numbers of a frame sequence. The machines of a render farm finish their frames in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use super::{FRAME_EXTENSIONS, has_extension};

/// Animation is rendered on twos or threes. Images whose numbers are all further apart are stills, not a sequence.
const MAX_FRAME_STEP: u64 = 3;
/// Cameras number the photographs below this directory, and deleted ones leave gaps.
const PHOTOGRAPH_DIRECTORY_NAME: &str = "DCIM";

/// Returns the path that the first missing frame would have.
pub(super) fn find_missing_frame(paths: &[PathBuf]) -> Option<PathBuf> {
    let mut sequences = BTreeMap::<_, BTreeSet<_>>::new();
    for (pattern, frame) in paths.iter().filter_map(|path| parse_frame_path(path)) {
        sequences.entry(pattern).or_default().insert(frame);
    }
    sequences.into_iter().find_map(|((directory, prefix, extension), frames)| {
        let pairs = || frames.iter().zip(frames.iter().skip(1)).map(|(frame, next)| (frame, next.0 - frame.0));
        let step = pairs().map(|(_, step)| step).min().filter(|step| (1..=MAX_FRAME_STEP).contains(step))?;
        let (&(number, digit_count), _) = pairs().find(|(_, difference)| *difference != step)?;
        Some(directory.join(format!("{prefix}{:0digit_count$}.{extension}", number + step)))
    })
}

/// The directory, the name before the number, and the extension.
type SequencePattern<'a> = (&'a Path, &'a str, &'a str);

/// Returns the sequence of a frame, and its number with the count of its digits.
fn parse_frame_path(path: &Path) -> Option<(SequencePattern<'_>, (u64, usize))> {
    if !has_extension(path, FRAME_EXTENSIONS) || path.iter().any(|name| name == PHOTOGRAPH_DIRECTORY_NAME) {
        return None;
    }
    let (stem, extension) = path.file_name()?.to_str()?.rsplit_once('.')?;
    // On volumes without extended attributes, macOS adds such a file to some of the frames.
    if stem.starts_with("._") {
        return None;
    }
    let (prefix, digits) = stem.split_at(stem.trim_end_matches(|character: char| character.is_ascii_digit()).len());
    Some(((path.parent()?, prefix, extension), (digits.parse().ok()?, digits.len())))
}
