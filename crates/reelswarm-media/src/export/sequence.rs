//! Finds the gaps and the timing of frame sequences. The machines of a render farm finish their frames in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::{FRAME_EXTENSIONS, has_extension, has_video_name};

/// Animation is rendered on twos or threes. Images whose numbers are all further apart are stills, not a sequence.
const MAX_FRAME_STEP: u64 = 3;
/// The digits of a frame number that is not last in its name. A shorter number is a take, and a longer one a date.
const INNER_NUMBER_LENGTHS: RangeInclusive<usize> = 4..=7;
/// Cameras number the photographs below this directory, and deleted ones leave gaps.
const PHOTOGRAPH_DIRECTORY_NAME: &str = "DCIM";
/// Cameras start the names of photographs with these, and editors append a word such as `-Edit` to the selected ones.
const PHOTOGRAPH_PREFIXES: [&str; 4] = ["DJI_", "DSC_", "IMG_", "_MG_"];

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

/// Splits the files of one directory into frame sequences, each sorted by path, and other files. Photographs, the versions of a still, and
/// thumbnails that have the stem of a video are not frames. A single numbered image may be a first frame.
pub fn group_frames(paths: Vec<PathBuf>) -> (Vec<Vec<PathBuf>>, Vec<PathBuf>) {
    let video_stems =
        BTreeSet::from_iter(paths.iter().filter(|path| has_video_name(path)).map(|path| path.file_stem()));
    let (mut groups, mut other_paths) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for path in &paths {
        let frame = parse_frame_path(path).filter(|((_, prefix, _), _)| {
            let is_version = prefix.strip_suffix(['v', 'V']).is_some_and(|start| !start.ends_with(char::is_alphabetic));
            !is_version && !PHOTOGRAPH_PREFIXES.contains(prefix) && !video_stems.contains(&path.file_stem())
        });
        match frame {
            Some((pattern, (number, _))) => groups.entry(pattern).or_default().push((number, path.clone())),
            None => other_paths.push(path.clone()),
        }
    }
    let mut sequences = Vec::new();
    for mut frames in groups.into_values() {
        frames.sort_unstable();
        let min_step = frames.windows(2).map(|pair| pair[1].0 - pair[0].0).min();
        let mut frame_paths = Vec::from_iter(frames.into_iter().map(|(_, path)| path));
        frame_paths.sort_unstable();
        if min_step.is_none_or(|step| step <= MAX_FRAME_STEP) {
            sequences.push(frame_paths);
        } else {
            other_paths.extend(frame_paths);
        }
    }
    (sequences, other_paths)
}

/// Returns the path that the first missing frame would have.
pub(super) fn find_missing_frame(paths: &[PathBuf]) -> Option<PathBuf> {
    let mut sequences = BTreeMap::<_, BTreeSet<_>>::new();
    for (pattern, frame) in paths.iter().filter_map(|path| parse_frame_path(path)) {
        sequences.entry(pattern).or_default().insert(frame);
    }
    sequences.into_iter().find_map(|((directory, prefix, suffix), frames)| {
        let pairs = || frames.iter().zip(frames.iter().skip(1)).map(|(frame, next)| (frame, next.0 - frame.0));
        let step = pairs().map(|(_, step)| step).min().filter(|step| (1..=MAX_FRAME_STEP).contains(step))?;
        let (&(number, digit_count), _) = pairs().find(|(_, difference)| *difference != step)?;
        Some(directory.join(format!("{prefix}{:0digit_count$}{suffix}", number + step)))
    })
}

/// The directory, and the parts of the name before and after the number.
type SequencePattern<'a> = (&'a Path, &'a str, &'a str);

/// Returns the sequence of a frame, and its number with the count of its digits.
fn parse_frame_path(path: &Path) -> Option<(SequencePattern<'_>, (u64, usize))> {
    if !has_extension(path, FRAME_EXTENSIONS) || path.iter().any(|name| name == PHOTOGRAPH_DIRECTORY_NAME) {
        return None;
    }
    let name = path.file_name()?.to_str()?;
    let range = locate_frame_number(name.rsplit_once('.')?.0)?;
    Some(((path.parent()?, &name[..range.start], &name[range.end..]), (name[range.clone()].parse().ok()?, range.len())))
}

/// The number is last in `stem`, or is a field before the name of a pass, a view or a version.
fn locate_frame_number(stem: &str) -> Option<Range<usize>> {
    let prefix = stem.trim_end_matches(|character: char| character.is_ascii_digit());
    let last_range = Some(prefix.len()..stem.len()).filter(|range| !range.is_empty());
    if last_range.is_some() && !prefix.ends_with(['v', 'V']) {
        return last_range;
    } else if PHOTOGRAPH_PREFIXES.iter().any(|photograph_prefix| stem.starts_with(photograph_prefix)) {
        return None;
    }
    let mut end = stem.len();
    for field in stem.rsplit(['_', '.', '-']) {
        if INNER_NUMBER_LENGTHS.contains(&field.len()) && field.bytes().all(|byte| byte.is_ascii_digit()) {
            return Some(end - field.len()..end);
        }
        end = end.saturating_sub(field.len() + 1);
    }
    last_range
}
