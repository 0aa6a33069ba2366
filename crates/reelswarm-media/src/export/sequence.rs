//! Finds the gaps and the timing of frame sequences. The machines of a render farm finish their frames in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::{FRAME_EXTENSIONS, has_extension};

/// Animation is rendered on twos or threes. Images whose numbers are all further apart are stills, not a sequence.
const MAX_FRAME_STEP: u64 = 3;
/// Cameras number the photographs below this directory, and deleted ones leave gaps.
const PHOTOGRAPH_DIRECTORY_NAME: &str = "DCIM";

pub struct FrameSequence {
    /// The mtime of the frame that was written last.
    pub modified_at: SystemTime,
    /// The differences between the mtimes of successively written frames, shortest first. Empty for a single frame.
    pub frame_intervals: Vec<Duration>,
}

/// `files` are paths with their mtimes.
pub(super) fn select_latest_sequence(files: &[(PathBuf, SystemTime)]) -> Option<FrameSequence> {
    let mut sequences = BTreeMap::<_, Vec<SystemTime>>::new();
    for (path, time) in files {
        if let Some((pattern, _)) = parse_frame_path(path) {
            sequences.entry(pattern).or_default().push(*time);
        }
    }
    let mut times = sequences.into_values().max_by_key(|times| times.iter().max().copied())?;
    times.sort_unstable();
    let mut frame_intervals =
        Vec::from_iter(times.windows(2).map(|pair| pair[1].duration_since(pair[0]).unwrap_or_default()));
    frame_intervals.sort_unstable();
    Some(FrameSequence { modified_at: *times.last()?, frame_intervals })
}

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
    let (prefix, digits) = stem.split_at(stem.trim_end_matches(|character: char| character.is_ascii_digit()).len());
    Some(((path.parent()?, prefix, extension), (digits.parse().ok()?, digits.len())))
}
