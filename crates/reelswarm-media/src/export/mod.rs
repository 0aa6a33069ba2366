//! Detects an export that has stopped changing but is not finished.

mod containers;
mod frames;
mod reader;
mod sequence;
#[cfg(test)]
mod tests;

use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use reelswarm_store::{IoContext, Result, is_system_path, open_for_reading, scan_tree};
use reelswarm_sys::LeaseOutcome;

use self::reader::MediaReader;
pub use self::sequence::{FrameSequence, group_frames};

/// Programs rename files with these extensions when they have finished.
const TEMPORARY_EXTENSIONS: &[&str] = &["tmp", "part", "partial", "crdownload", "download"];
const CONTAINER_EXTENSIONS: &[&str] = &["aif", "aiff", "avi", "m4a", "m4v", "mkv", "mov", "mp4", "mxf", "wav", "webm"];
const VIDEO_EXTENSIONS: &[&str] = &["avi", "braw", "crm", "m4v", "mkv", "mov", "mp4", "mts", "mxf", "r3d", "webm"];
const FRAME_EXTENSIONS: &[&str] =
    &["ari", "cin", "dng", "dpx", "exr", "j2c", "j2k", "jp2", "jpeg", "jpg", "png", "tga", "tif", "tiff"];
/// The playlists of HLS and DASH.
const PLAYLIST_EXTENSIONS: &[&str] = &["m3u8", "mpd"];

#[derive(Debug, PartialEq, Eq)]
pub enum ExportState {
    Finished,
    OpenForWriting,
    /// This file is truncated, is a placeholder, or lacks what its format has last. Its writer is not visible, or has
    /// failed.
    IncompleteFile(PathBuf),
    /// Frames before and after this path exist.
    MissingFrame(PathBuf),
}

pub fn has_temporary_name(path: &Path) -> bool {
    has_extension(path, TEMPORARY_EXTENSIONS)
}

pub fn has_video_name(path: &Path) -> bool {
    has_extension(path, VIDEO_EXTENSIONS)
}

/// rsync writes `.NAME.EXTENSION.XXXXXX` with six random letters and digits. A word or a number is not taken for those.
fn has_rsync_name(path: &Path) -> bool {
    let (stem, suffix) =
        (path.file_stem().unwrap_or_default(), path.extension().unwrap_or_default().as_encoded_bytes());
    stem.as_encoded_bytes().starts_with(b".")
        && Path::new(stem).extension().is_some()
        && suffix.len() == 6
        && suffix.iter().all(u8::is_ascii_alphanumeric)
        && !suffix.iter().all(u8::is_ascii_lowercase)
        && !suffix.iter().all(u8::is_ascii_digit)
}

/// Inspects the file `path`, or every file below the directory `path`.
pub fn inspect_export(path: &Path) -> Result<ExportState> {
    let root = fs::canonicalize(path).add_context("open", path)?;
    // The search reads every descriptor of the machine, which takes longer than the sealing of a small file.
    let probe_lease = || open_for_reading(&root).and_then(|file| reelswarm_sys::probe_lease(&file));
    let has_no_writer = root.is_file() && probe_lease().is_ok_and(|outcome| outcome == LeaseOutcome::Granted);
    if !has_no_writer && reelswarm_sys::has_visible_writer(&root).add_context("list the writers of", path)? {
        return Ok(ExportState::OpenForWriting);
    }
    let file_paths =
        if root.is_dir() { list_regular_files(&root)?.into_iter().map(|(path, _)| path).collect() } else { vec![root] };
    inspect_files(file_paths)
}

/// Inspects the frames of one sequence, without the other files of their directory.
pub fn inspect_frames(paths: Vec<PathBuf>) -> Result<(ExportState, Option<FrameSequence>)> {
    let read_time = |path: &PathBuf| {
        Ok((path.clone(), path.metadata().and_then(|file| file.modified()).add_context("inspect", path)?))
    };
    let files = paths.iter().map(read_time).collect::<Result<Vec<_>>>()?;
    Ok((inspect_files(paths)?, sequence::select_latest_sequence(&files)))
}

fn inspect_files(file_paths: Vec<PathBuf>) -> Result<ExportState> {
    if let Some(frame_path) = sequence::find_missing_frame(&file_paths) {
        return Ok(ExportState::MissingFrame(frame_path));
    }
    let has_playlist = file_paths.iter().any(|path| has_extension(path, PLAYLIST_EXTENSIONS));
    for file_path in file_paths {
        let file = open_for_reading(&file_path).add_context("open", &file_path)?;
        if reelswarm_sys::probe_lease(&file).add_context("test for writers of", &file_path)? == LeaseOutcome::Refused {
            return Ok(ExportState::OpenForWriting);
        } else if !is_complete_file(&file, &file_path, has_playlist).add_context("read", &file_path)? {
            return Ok(ExportState::IncompleteFile(file_path));
        }
    }
    Ok(ExportState::Finished)
}

/// Returns the frame sequence below `path` that was written last. A single file has none.
pub fn find_latest_sequence(path: &Path) -> Result<Option<FrameSequence>> {
    Ok(if path.is_dir() { sequence::select_latest_sequence(&list_regular_files(path)?) } else { None })
}

/// Returns the path and the mtime of each of the user's files below `directory`.
fn list_regular_files(directory: &Path) -> Result<Vec<(PathBuf, SystemTime)>> {
    let get_file_time =
        |metadata: &Metadata| metadata.is_file().then(|| metadata.modified().unwrap_or(SystemTime::UNIX_EPOCH));
    let entries =
        scan_tree(directory, get_file_time)?.into_iter().filter(|(entry, _)| !is_system_path(entry.relative_path()));
    Ok(entries.filter_map(|(entry, time)| Some((directory.join(entry.relative_path()), time?))).collect())
}

/// The signature selects the format. A file of an unknown format counts as complete.
fn is_complete_file(file: &File, path: &Path, has_playlist: bool) -> io::Result<bool> {
    let reader = MediaReader::new(file)?;
    let is_preallocated = reader.has_unwritten_end()?;
    let signature = reader.read_signature()?;
    let [first_word, second_word, third_word, _] = signature.as_chunks::<4>().0 else {
        unreachable!("it has 16 bytes")
    };
    let result = match (first_word, second_word, third_word) {
        _ if has_temporary_name(path) || has_rsync_name(path) => Ok(false),
        // A renderer reserves a frame with an empty file, and some writers fill in the header last.
        _ if signature == [0; 16] => {
            return Ok(!has_extension(path, CONTAINER_EXTENSIONS) && !has_extension(path, FRAME_EXTENSIONS));
        }
        _ if signature.starts_with(containers::MXF_HEADER_KEY) => containers::is_complete_mxf(reader),
        ([0, 0, ..], b"ftyp" | b"wide", _) => containers::is_complete_movie(reader, has_playlist),
        // The `ftyp` box is optional in QuickTime, but any text can have these words.
        (_, b"mdat" | b"moov" | b"free" | b"skip" | b"pnot", _) if has_extension(path, CONTAINER_EXTENSIONS) => {
            containers::is_complete_movie(reader, has_playlist)
        }
        (b"RIFF" | b"RF64" | b"BW64", _, b"WAVE" | b"AVI ") => containers::is_complete_iff(reader.to_little_endian()),
        (b"FORM", _, b"AIFF" | b"AIFC") => containers::is_complete_iff(reader),
        (b"\x1a\x45\xdf\xa3", ..) => containers::is_complete_matroska(reader),
        (b"SDPX", ..) => frames::is_complete_dpx(reader),
        (b"XPDS", ..) => frames::is_complete_dpx(reader.to_little_endian()),
        (b"\x80\x2a\x5f\xd7", ..) => frames::has_declared_size(reader, 20),
        (b"v/1\x01", ..) => frames::is_complete_exr(reader.to_little_endian()),
        (b"MM\0*" | b"MM\0+", ..) => frames::is_complete_tiff(reader),
        (b"II*\0" | b"II+\0", ..) => frames::is_complete_tiff(reader.to_little_endian()),
        (b"\x89PNG", ..) => frames::is_complete_png(reader),
        ([0xff, 0xd8, 0xff, 0xc0..=0xfe], ..) => frames::is_complete_jpeg(reader),
        (b"\xff\x4f\xff\x51", ..) | (b"\0\0\0\x0c", b"jP  ", _) => frames::is_complete_jpeg_2000(reader),
        _ => return Ok(true),
    };
    let result = result.map(|is_complete| is_complete && !is_preallocated);
    result.or_else(|error| if error.kind() == io::ErrorKind::UnexpectedEof { Ok(false) } else { Err(error) })
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|actual| extensions.iter().any(|expected| actual.eq_ignore_ascii_case(expected)))
}
