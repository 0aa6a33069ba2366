//! The recipes of recent shares, with one file for each in the piece store. `docs/formats/recipes.md` has the format.
//!
//! They are a cache: nothing is synced, and a piece whose recipe is lost is sent whole.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use parking_lot::Mutex;
use reelswarm_crypto::{FileId, Signature};

use crate::error::{IoContext, Result, allow_missing};
use crate::file_io::{open_private_file, read_volume_size};
use crate::frame::{encode_frame, read_frame};
use crate::pieces::PieceStore;

const DIRECTORY_NAME: &str = "recipes";
const MAGIC: [u8; 8] = *b"RSWMRCP1";
/// The earlier tables together, and each new one, take at most this part of the volume.
const VOLUME_DIVISOR: u64 = 1000;

pub struct RecipeTable {
    file_id: FileId,
    /// The base, and the sharer's signature of it.
    base: (FileId, Signature),
    file: File,
    max_bytes: u64,
    /// The offset of each piece's frame, and the end of the last frame.
    frames: Mutex<(HashMap<u32, u64>, u64)>,
}

impl RecipeTable {
    /// Returns `None` if the table is missing or its header is damaged.
    pub fn open(store: &PieceStore, file_id: FileId) -> Result<Option<Self>> {
        let directory = store.get_directory()?.join(DIRECTORY_NAME);
        let path = directory.join(file_id.to_string());
        let Some(file) = allow_missing(open_private_file(&path, false)).add_context("open", &path)? else {
            return Ok(None);
        };
        let read_payload = |offset| read_frame(&file, file_id, offset).add_context("read", &path);
        let Some((header, mut end)) = read_payload(0)? else { return Ok(None) };
        let Ok((MAGIC, base)) = postcard::from_bytes(&header) else { return Ok(None) };
        let mut offsets = HashMap::new();
        while let Some((payload, next_offset)) = read_payload(end)? {
            offsets.extend(payload.first_chunk().map(|index| (u32::from_le_bytes(*index), end)));
            end = next_offset;
        }
        let max_bytes = read_volume_size(&directory)?.0 / VOLUME_DIVISOR;
        Ok(Some(Self { file_id, base, file, max_bytes, frames: Mutex::new((offsets, end)) }))
    }

    /// Also deletes the oldest tables beyond their part of the volume.
    pub fn create(store: &PieceStore, file_id: FileId, base: (FileId, Signature)) -> Result<Self> {
        let directory = store.get_directory()?.join(DIRECTORY_NAME);
        // If it fails for another reason than that the directory exists, so does the next call.
        let _ = fs::create_dir(&directory);
        let max_bytes = read_volume_size(&directory)?.0 / VOLUME_DIVISOR;
        delete_oldest_tables(&directory, max_bytes).add_context("clean", &directory)?;
        let path = directory.join(file_id.to_string());
        let file = open_private_file(&path, true).add_context("create", &path)?;
        let header = encode_frame(file_id, 0, &postcard::to_stdvec(&(MAGIC, base)).expect("a header is serializable"));
        reelswarm_sys::write_at(&file, 0, &header).add_context("write", &path)?;
        Ok(Self { file_id, base, file, max_bytes, frames: Mutex::new((HashMap::new(), header.len() as u64)) })
    }

    pub fn base(&self) -> (FileId, Signature) {
        self.base
    }

    /// Performs no I/O.
    pub fn has_entry(&self, piece_index: u32) -> bool {
        self.frames.lock().0.contains_key(&piece_index)
    }

    /// Returns the signature of the piece, and its sealed recipe.
    pub fn read_entry(&self, piece_index: u32) -> Option<(Signature, Vec<u8>)> {
        let offset = *self.frames.lock().0.get(&piece_index)?;
        let (payload, _) = read_frame(&self.file, self.file_id, offset).ok()??;
        let (signature, recipe) = payload.strip_prefix(&piece_index.to_le_bytes())?.split_first_chunk()?;
        Some((Signature::from_bytes(*signature), recipe.to_vec()))
    }

    /// Has no effect if the piece has an entry, the table is full, or the write fails.
    pub fn write_entry(&self, piece_index: u32, signature: Signature, recipe: &[u8]) {
        let payload = [&piece_index.to_le_bytes()[..], signature.as_bytes(), recipe].concat();
        let mut frames = self.frames.lock();
        let (offset, frame) = (frames.1, encode_frame(self.file_id, frames.1, &payload));
        if frames.0.contains_key(&piece_index) || offset > self.max_bytes {
            return;
        }
        frames.1 += frame.len() as u64;
        drop(frames);
        if reelswarm_sys::write_at(&self.file, offset, &frame).is_ok() {
            self.frames.lock().0.insert(piece_index, offset);
        }
    }
}

fn delete_oldest_tables(directory: &Path, max_bytes: u64) -> io::Result<()> {
    let describe_table = |entry: fs::DirEntry| {
        // The user may have a directory of this name in the store's directory.
        entry.file_name().to_str()?.parse::<FileId>().ok()?;
        let metadata = entry.metadata().ok()?;
        Some((Reverse(metadata.modified().ok()?), reelswarm_sys::get_allocated_bytes(Ok(metadata)), entry.path()))
    };
    let (mut tables, mut total_bytes) =
        (Vec::from_iter(fs::read_dir(directory)?.flatten().filter_map(describe_table)), 0);
    tables.sort_unstable();
    for (_, table_bytes, path) in tables {
        total_bytes += table_bytes;
        if total_bytes > max_bytes {
            allow_missing(fs::remove_file(path))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use reelswarm_crypto::{FileKey, ShareNumber, SigningKey};

    use super::*;

    #[test]
    fn reopened_table_has_the_entries_before_a_torn_one_and_takes_more() {
        let directory = tempfile::tempdir().unwrap();
        let store = PieceStore::open(directory.path().join("store")).unwrap();
        let device = SigningKey::from_secret([1; 32]).device_id();
        let file_id = FileKey::from_secret([2; 32]).compute_file_id(ShareNumber { device, run_id: 0, counter: 0 });
        let signature = Signature::from_bytes([3; 64]);
        assert!(RecipeTable::open(&store, file_id).unwrap().is_none());
        let table = RecipeTable::create(&store, file_id, (file_id, signature)).unwrap();
        [7, 2].into_iter().for_each(|index| table.write_entry(index, signature, &[index as u8; 9]));
        table.file.set_len(table.file.metadata().unwrap().len() - 1).unwrap();
        RecipeTable::open(&store, file_id).unwrap().unwrap().write_entry(4, signature, &[4]);
        let table = RecipeTable::open(&store, file_id).unwrap().unwrap();
        let recipes = [7, 2, 4].map(|index| table.read_entry(index).map(|(_, recipe)| recipe));
        assert_eq!(recipes, [Some(vec![7; 9]), None, Some(vec![4])]);
    }

    #[test]
    fn oldest_tables_are_deleted_first() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [2, 0, 1].map(|seconds| {
            let path = directory.path().join(FileId::from_bytes([seconds as u8; FileId::LENGTH]).to_string());
            fs::write(&path, vec![1; 100_000]).unwrap();
            File::open(&path).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
            path
        });
        delete_oldest_tables(directory.path(), 250_000).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [true, false, true]);
    }

    #[test]
    fn files_of_the_user_in_the_store_directory_are_never_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let table_directory = directory.path().join(DIRECTORY_NAME);
        fs::create_dir(&table_directory).unwrap();
        let table_path = table_directory.join(FileId::from_bytes([1; FileId::LENGTH]).to_string());
        let paths = [directory.path().join("camera.path"), table_directory.join("episode.mov"), table_path];
        paths.iter().for_each(|path| fs::write(path, [1; 10_000]).unwrap());
        let store = PieceStore::open(directory.path()).unwrap();
        crate::OutputStore::open(
            store.into(),
            reelswarm_crypto::DeviceId::from_bytes([7; 32]),
            directory.path().join("stagings"),
        )
        .unwrap();
        delete_oldest_tables(&table_directory, 0).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [true, true, false]);
    }
}
