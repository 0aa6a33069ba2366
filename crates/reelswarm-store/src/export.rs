//! Detects an export that has stopped changing but is not finished.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::error::{IoContext, Result};
use crate::platform;
use crate::source::{open_for_reading, scan_tree};

/// A QuickTime or ISO base media file starts with a box of one of these types.
const FIRST_BOX_TYPES: [[u8; 4]; 2] = [*b"ftyp", *b"wide"];
/// The index of a movie, of an image, and of one segment of a stream.
const INDEX_BOX_TYPES: [[u8; 4]; 3] = [*b"moov", *b"meta", *b"moof"];
const MEDIA_BOX_TYPE: [u8; 4] = *b"mdat";
/// Bounds the reads of one file. Only a fragmented file has more than a few top-level boxes.
const MAX_BOX_COUNT: usize = 100_000;

#[derive(Debug, PartialEq, Eq)]
pub enum ExportState {
    Finished,
    OpenForWriting,
    /// This QuickTime or MP4 file lacks its index or part of its media data. Its writer is not visible, or has failed.
    IncompleteMovie(PathBuf),
}

/// Inspects the file `path`, or every file below the directory `path`.
pub fn inspect_export(path: &Path) -> Result<ExportState> {
    let root = fs::canonicalize(path).add_context("open", path)?;
    if platform::has_visible_writer(&root).add_context("list the writers of", path)? {
        return Ok(ExportState::OpenForWriting);
    }
    for file_path in list_regular_files(root)? {
        let file = open_for_reading(&file_path).add_context("open", &file_path)?;
        if platform::has_lease_conflict(&file).add_context("test for writers of", &file_path)? {
            return Ok(ExportState::OpenForWriting);
        } else if is_incomplete_movie(&file).add_context("read", &file_path)? {
            return Ok(ExportState::IncompleteMovie(file_path));
        }
    }
    Ok(ExportState::Finished)
}

fn list_regular_files(root: PathBuf) -> Result<Vec<PathBuf>> {
    if !root.is_dir() {
        return Ok(vec![root]);
    }
    let entries = scan_tree(&root, Metadata::is_file)?.into_iter().filter(|(_, is_file)| *is_file);
    Ok(entries.map(|(entry, _)| root.join(entry.relative_path())).collect())
}

/// An encoder writes the index last, or first together with the final size of the media data (ISO/IEC 14496-12).
fn is_incomplete_movie(file: &File) -> io::Result<bool> {
    let (file_bytes, mut offset, mut has_index) = (file.metadata()?.len(), 0, false);
    for _ in 0..MAX_BOX_COUNT {
        let (remaining_bytes, mut header) = (file_bytes - offset, [[0; 4]; 4]);
        file.read_exact_at(&mut header.as_flattened_mut()[..remaining_bytes.min(16) as usize], offset)?;
        let ([size, _, high_size, low_size], box_type) = (header.map(u32::from_be_bytes).map(u64::from), header[1]);
        if offset == 0 && !(FIRST_BOX_TYPES.contains(&box_type) && (8..4096).contains(&size)) {
            return Ok(false);
        }
        let box_bytes = match size {
            0 => remaining_bytes,
            1 => high_size << 32 | low_size,
            _ => size,
        };
        let is_index = INDEX_BOX_TYPES.contains(&box_type);
        if !(8..=remaining_bytes).contains(&box_bytes) {
            // The end of the file, a truncated box, or the unstructured trailer that some cameras append.
            return Ok(!has_index || is_index || box_type == MEDIA_BOX_TYPE);
        }
        (offset, has_index) = (offset + box_bytes, has_index || is_index);
    }
    Ok(!has_index)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_box(box_type: &str, payload_bytes: u32) -> Vec<u8> {
        [&(8 + payload_bytes).to_be_bytes(), box_type.as_bytes(), &vec![7; payload_bytes as usize]].concat()
    }

    fn is_incomplete(content: &[u8]) -> bool {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(content, 0).unwrap();
        is_incomplete_movie(&file).unwrap()
    }

    #[test]
    fn movie_is_incomplete_until_it_has_its_index_and_media_data() {
        let [header, media, index] = ["ftyp", "mdat", "moov"].map(|box_type| encode_box(box_type, 12));
        let large_media = [&[0, 0, 0, 1][..], b"mdat", &20_u64.to_be_bytes(), b"data"].concat();
        for (boxes, min_length) in
            [([&header, &media, &index], 8), ([&header, &large_media, &index], 8), ([&header, &index, &media], 48)]
        {
            let movie = boxes.map(Vec::as_slice).concat();
            assert!((min_length..movie.len()).all(|length| is_incomplete(&movie[..length])));
            for trailer in [&b""[..], &[0; 3], &[0; 100], b"metadata of the camera"] {
                assert!(!is_incomplete(&[&movie, trailer].concat()));
            }
        }
        assert!(is_incomplete(&[&header[..], &[0; 4], b"mdat", &index].concat()));
        assert!([&b""[..], b"The wide shot", &[0; 100]].into_iter().all(|content| !is_incomplete(content)));
    }

    /// A descriptor in a socket's queue is in no process's table, like that of another user or of the NFS server.
    #[test]
    #[cfg(target_os = "linux")]
    fn writer_without_a_visible_descriptor_is_detected() {
        use std::os::fd::AsFd;

        use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let (sender, _receiver) = std::os::unix::net::UnixStream::pair().unwrap();
        let (descriptors, mut space) = ([writer.as_fd()], [std::mem::MaybeUninit::uninit(); 64]);
        let mut ancillary_data = SendAncillaryBuffer::new(&mut space);
        assert!(ancillary_data.push(SendAncillaryMessage::ScmRights(&descriptors)));
        sendmsg(&sender, &[io::IoSlice::new(b"x")], &mut ancillary_data, SendFlags::empty()).unwrap();
        drop(writer);
        assert_eq!(inspect_export(&path).unwrap(), ExportState::OpenForWriting);
    }

    /// The default signal of a lease break would terminate the test process.
    #[test]
    fn concurrent_open_for_writing_succeeds() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let reader = File::open(&path).unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (0..20_000).all(|_| File::options().write(true).open(&path).is_ok()));
            while !writer.is_finished() {
                platform::has_lease_conflict(&reader).unwrap();
            }
            assert!(writer.join().unwrap());
        });
    }
}
