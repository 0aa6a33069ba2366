//! Tests of selections, from a source's packed stream to the published output.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId, FileKey, ShareKind};
use tempfile::TempDir;

use super::*;
use crate::digests::DigestTable;
use crate::test_support::{assert_error, generate_bytes, list_names, mutate_bytes, set_attribute};
use crate::{OutputRequest, OutputStore, PieceStore, PlaintextCopy, Source};

const PIECE_BYTES: u64 = 16 << 10;
const FILES: [(&str, usize); 4] = [("a/clip", 100_000), ("a/empty", 0), ("b/clip", 70_000), ("b/note", 10)];

struct Fixture {
    root: TempDir,
    stream: Vec<u8>,
    record: Vec<u8>,
}

impl Fixture {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        for (name, size_bytes) in FILES {
            let path = root.path().join("source").join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, generate_bytes(size_bytes)).unwrap();
            set_attribute(&path, "label", b"red");
        }
        let source = Source::open(root.path().join("source")).unwrap().with_digest_table();
        let (layout, mut stream) =
            (PieceLayout::new(source.size_bytes()).unwrap(), vec![0; source.size_bytes() as usize]);
        for index in (0..layout.piece_count()).rev().filter(|index| !source.find_digest_pieces(layout).contains(index))
        {
            source.read_piece(layout, index, &mut vec![0; layout.plaintext_len(index)]).unwrap();
        }
        source.finish_digest_table();
        source.read_at(0, &mut stream).unwrap();
        Self { root, stream, record: source.encode_file_record() }
    }

    fn get_bytes(&self, offsets: Range<u64>) -> &[u8] {
        &self.stream[offsets.start as usize..offsets.end as usize]
    }

    fn get_output_path(&self) -> PathBuf {
        self.root.path().join("output")
    }

    fn select_item(&self, path: &str) -> Result<(Arc<Selection>, ExpectedDigests)> {
        let layout = PieceLayout::new(self.stream.len() as u64)?;
        let encoded = self.get_bytes(0..ShareListing::decode_length(&self.stream)?.min(layout.size_bytes()));
        let selection =
            ShareListing::decode(encoded.to_vec(), layout)?.select_items(|entry| entry.path == path.as_bytes())?;
        let digests = self.get_bytes(selection.locate_digests().unwrap_or_default());
        selection.verify_digests(digests.to_vec(), &self.record).map(|expected| (Arc::new(selection), expected))
    }

    fn create_staging(&self, selection: &Selection) -> Arc<PlaintextCopy> {
        let pieces = PieceStore::open(self.root.path().join("store")).unwrap();
        let (store, _) =
            OutputStore::open(Arc::new(pieces), DeviceId::from_bytes([4; _]), self.root.path().join("stagings"))
                .unwrap();
        let (file_id, file_key) = (FileId::from_bytes([1; _]), &FileKey::from_secret([2; _]));
        let (layout, path) = (PieceLayout::new(selection.size_bytes()).unwrap(), &self.get_output_path());
        store
            .create_staging(OutputRequest {
                file_id,
                file_key,
                layout,
                kind: ShareKind::Directory,
                path,
                mount_point: None,
            })
            .unwrap()
            .1
    }

    /// Returns the number of chunks that it has written.
    fn write_chunks(&self, writer: &SelectionWriter, max_count: usize) -> usize {
        let split_range = |Range { start, end }: Range<u64>| {
            (start / PIECE_BYTES..end.div_ceil(PIECE_BYTES))
                .map(move |index| start.max(index * PIECE_BYTES)..end.min((index + 1) * PIECE_BYTES))
        };
        let [staged, missing] = writer.list_ranges().unwrap().map(|ranges| ranges.into_iter().flat_map(split_range));
        staged.for_each(|offsets| writer.reread_chunk(offsets).unwrap());
        missing
            .take(max_count)
            .inspect(|offsets| writer.write_chunk(offsets.start, self.get_bytes(offsets.clone())).unwrap())
            .count()
    }
}

#[test]
fn later_attempt_writes_only_the_missing_chunks_of_the_same_selection() {
    let fixture = Fixture::new();
    let (selection, expected) = fixture.select_item("a").unwrap();
    let copy = fixture.create_staging(&selection);
    let open_writer =
        |selection: &Arc<Selection>| SelectionWriter::open(selection.clone(), copy.clone(), expected.clone());
    let writer = open_writer(&selection).unwrap();
    assert_eq!(fixture.write_chunks(&writer, 5), 5);
    assert_error!(writer.publish(|| Ok(())), ItemDigestMismatch);
    assert_error!(open_writer(&fixture.select_item("b").unwrap().0), StagingLost);

    let (writer, path) = (open_writer(&selection).unwrap(), fixture.get_output_path());
    assert_eq!(fixture.write_chunks(&writer, usize::MAX), 3);
    assert_eq!(writer.publish(|| Ok(())).unwrap(), [""; 0]);
    assert_eq!([list_names(&path), list_names(&path.join("a"))].concat(), ["a", "clip", "empty"]);
    assert!(fs::read(path.join("a/clip")).unwrap() == generate_bytes(100_000));
}

#[test]
fn changed_byte_of_a_selected_file_publishes_nothing() {
    for is_whole in [false, true] {
        for distance in [1, 50_000, 100_000] {
            let mut fixture = Fixture::new();
            let (selection, mut expected) = fixture.select_item("a/clip").unwrap();
            if is_whole {
                expected = ExpectedDigests::Stream(blake3::hash(&fixture.stream).into());
            }
            let offset = (selection.list_content_ranges().pop().unwrap().end - distance) as usize;
            for is_intact in [false, true] {
                fixture.stream[offset] ^= 1;
                let writer =
                    SelectionWriter::open(selection.clone(), fixture.create_staging(&selection), expected.clone())
                        .unwrap();
                fixture.write_chunks(&writer, usize::MAX);
                assert_eq!([writer.publish(|| Ok(())).is_ok(), fixture.get_output_path().exists()], [is_intact; 2]);
            }
        }
    }
}

#[test]
fn mutated_listing_or_digests_are_refused() {
    let (mut fixture, mut rng) = (Fixture::new(), StdRng::seed_from_u64(1));
    let (original, digests) = (fixture.stream.clone(), fixture.select_item("b").unwrap().0.locate_digests().unwrap());
    for offsets in [0..ShareListing::decode_length(&original).unwrap(), digests].iter().cycle().take(5000) {
        fixture.stream.copy_from_slice(&original);
        let bytes = mutate_bytes(fixture.get_bytes(offsets.clone()), &mut rng);
        fixture.stream[offsets.start as usize..][..bytes.len()].copy_from_slice(&bytes);
        assert_eq!(fixture.select_item("b").is_ok(), fixture.stream == original);
    }
}

#[test]
fn table_in_memory_reads_like_its_content() {
    for content in [&[0, 0, 1, 0, 2, 0][..], &[3, 4], &[0, 0]] {
        for (start, end) in (0..=content.len()).flat_map(|end| (0..=end).map(move |start| (start, end))) {
            let mut buffer = vec![9; end - start];
            DigestTable::from_content(content).read_at(start as u64, &mut buffer);
            assert_eq!(buffer, content[start..end]);
        }
    }
}

#[test]
fn selection_that_was_changed_in_its_staging_is_not_published() {
    let fixture = Fixture::new();
    let (selection, expected) = fixture.select_item("a/clip").unwrap();
    for expected in [expected, ExpectedDigests::Stream(blake3::hash(&fixture.stream).into())] {
        let copy = fixture.create_staging(&selection);
        let writer = SelectionWriter::open(selection.clone(), copy.clone(), expected).unwrap();
        fixture.write_chunks(&writer, usize::MAX);
        fs::write(copy.get_paths().0.join("a/clip"), [0; 100_000]).unwrap();
        assert_error!(writer.publish(|| Ok(())), ReadBackMismatch);
        assert!(!fixture.get_output_path().exists());
    }
}

#[test]
fn directory_with_a_further_item_is_not_the_selection() {
    let fixture = Fixture::new();
    let (path, (selection, _)) = (fixture.root.path().join("source"), fixture.select_item("a").unwrap());
    assert!(!selection.has_items_at(&path));
    fs::remove_dir_all(path.join("b")).unwrap();
    fs::write(path.join("a/.DS_Store"), b"view").unwrap();
    assert!(selection.has_items_at(&path));
}
