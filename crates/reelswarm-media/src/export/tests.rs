use std::os::unix::fs::FileExt;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_store::test_support::{list_names, mutate_bytes};

use super::*;

const MEDIA_ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/media.tar.gz");

fn encode_box(box_type: &str, payload_bytes: u32) -> Vec<u8> {
    [&(8 + payload_bytes).to_be_bytes(), box_type.as_bytes(), &vec![7; payload_bytes as usize]].concat()
}

fn is_incomplete(content: &[u8]) -> bool {
    let file = tempfile::tempfile().unwrap();
    file.write_all_at(content, 0).unwrap();
    !is_complete_file(&file, Path::new("export"), false).unwrap()
}

/// Returns the names and contents of the files that ffmpeg wrote. `state` is `finished` or `killed`.
fn load_samples(state: &str) -> Vec<(String, Vec<u8>)> {
    let directory = tempfile::tempdir().unwrap();
    let status =
        std::process::Command::new("tar").args(["-xzf", MEDIA_ARCHIVE_PATH, state]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    let path = directory.path().join(state);
    list_names(&path).into_iter().map(|name| (name.display().to_string(), fs::read(path.join(name)).unwrap())).collect()
}

#[test]
fn finished_exports_are_complete_and_interrupted_ones_are_not() {
    for (state, expected_count) in [("finished", 22), ("killed", 11)] {
        let samples = load_samples(state);
        assert_eq!(samples.len(), expected_count);
        for (name, content) in samples {
            assert_eq!(is_incomplete(&content), state == "killed", "{state}/{name}");
        }
    }
}

#[test]
fn partial_copies_are_incomplete() {
    for (name, content) in load_samples("finished") {
        for length in (32..content.len()).step_by(content.len() / 50).chain([content.len() - 2]) {
            assert!(is_incomplete(&content[..length]), "{name} with {length} of {} bytes", content.len());
        }
    }
}

#[test]
fn fuzzed_files_cause_no_panic_or_error() {
    let mut rng = StdRng::seed_from_u64(1);
    for (name, content) in load_samples("finished") {
        // Half of the mutations are in the header, and the others may hit a table or a trailer.
        let mutations = (0..200).map(|index| {
            let start = index % 2 * rng.random_range(0..content.len() - 100);
            [&content[..start], &mutate_bytes(&content[start..][..100], &mut rng), &content[start + 100..]].concat()
        });
        assert!(mutations.filter(|content| is_incomplete(content)).count() < 200, "{name}");
    }
}

#[test]
fn unusual_but_finished_forms_are_complete() {
    let samples = std::collections::BTreeMap::from_iter(load_samples("finished"));
    for (name, trailer) in [
        ("pcm.wav", &b"ID3\x04 and its frames"[..]),
        ("pcm.wav", b"LIST\x04\0\0\0INFO"),
        ("pcm.wav", &[0; 2]),
        ("pcm.wav", &[0; 84]),
        ("op1a.mxf", &[0; 500]),
        ("frame.jpg", &[0; 40_000]),
    ] {
        assert!(!is_incomplete(&[&samples[name], trailer].concat()), "{name}");
    }
    // The last field of the optional random index pack is its length.
    let streamed = &samples["streamed.mxf"];
    let index_bytes = u32::from_be_bytes(*streamed.last_chunk().unwrap()) as usize;
    assert!(!is_incomplete(&streamed[..streamed.len() - index_bytes]));
}

#[test]
fn wrong_declared_size_does_not_hold_a_file_that_has_all_its_media() {
    let samples = std::collections::BTreeMap::from_iter(load_samples("finished"));
    for (name, size_offset, excess_bytes) in [("frame.dpx", 16, 5000), ("pcm.wav", 4, 8), ("rf64.wav", 20, 8)] {
        let mut content = samples[name].clone();
        let field = content[size_offset..].first_chunk_mut().unwrap();
        *field = (u32::from_le_bytes(*field) + excess_bytes).to_le_bytes();
        assert!(!is_incomplete(&content) && is_incomplete(&content[..content.len() - 2]), "{name}");
    }
    for (missing_bytes, expected) in [(44, true), (100, false)] {
        let (file, content) = (tempfile::tempfile().unwrap(), &samples["pcm.wav"]);
        file.write_all_at(&content[..content.len() - missing_bytes], 0).unwrap();
        file.set_modified(SystemTime::now() - std::time::Duration::from_hours(1)).unwrap();
        assert_eq!(is_complete_file(&file, Path::new("mix.wav"), false).unwrap(), expected);
    }
}

#[test]
fn placeholders_and_preallocated_files_are_incomplete() {
    let movie = [encode_box("ftyp", 12), encode_box("moov", 12), b"\0\0\0\0mdat".to_vec()].concat();
    for (name, content, size_bytes, expected) in [
        ("shot.0001.EXR", &b""[..], 0, false),
        ("shot.0001.exr.tmp", b"frame", 5, false),
        ("cut.mxf", b"", 1 << 20, false),
        ("cut.mov", &movie, 16 << 20, false),
        ("mix.wav", b"RIFF\x0c\0\0\0WAVEdata", 20, false),
        ("mix.wav", b"RIFF\x0c\0\0\0WAVEdata", 1000, false),
        ("mix.wav", b"RIFF\xf8\xff\x0f\0WAVEdata\xec\xff\x0f\0audio", 1 << 20, false),
        ("plate.dpx", b"SDPX\0\0\x08\0V2.0\0\0\0\0\0\x10\0\0", 1 << 20, false),
        ("padded.aif", b"FORM\0\0\0\x10AIFFSSND\0\0\0\x04data", 34, true),
        ("cut.mov", b"\0\0\0\x20mdat", 20, false),
        ("cut.mov", b"\0\0\0\x08free\0\0\0\x08moov\0\0\0\x20mdat", 30, false),
        ("cut.mov", b"\0\0\0\x08free\0\0\0\x08moov\0\0\0\x20mdat", 48, true),
        (".C002.R3D.a8Xk2Q", b"clip", 4, false),
        (".project.xml.backup", b"The free", 8, true),
        ("disk.img", b"sparse", 1 << 20, true),
        ("notes.txt", b"", 0, true),
    ] {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(content, 0).and_then(|()| file.set_len(size_bytes)).unwrap();
        assert_eq!(is_complete_file(&file, Path::new(name), false).unwrap(), expected, "{name}");
    }
}

#[test]
fn big_tiff_is_incomplete_until_it_has_its_last_strip() {
    let encode_entry =
        |tag: u16, value: u64| [&tag.to_le_bytes()[..], &[16, 0], &1_u64.to_le_bytes(), &value.to_le_bytes()].concat();
    let header = [*b"II+\0\x08\0\0\0", 16_u64.to_le_bytes(), 2_u64.to_le_bytes()].concat();
    let image = [header, encode_entry(273, 72), encode_entry(279, 100), vec![0; 8], vec![7; 100]].concat();
    assert!(!is_incomplete(&image));
    assert!((4..image.len()).all(|length| is_incomplete(&image[..length])));
}

#[test]
fn fragmented_movie_needs_no_trailer_beside_a_playlist() {
    let file = tempfile::tempfile().unwrap();
    file.write_all_at(b"\0\0\0\x08ftyp\0\0\0\x10moov\0\0\0\x08mvex", 0).unwrap();
    for has_playlist in [false, true] {
        assert_eq!(is_complete_file(&file, Path::new("init.mp4"), has_playlist).unwrap(), has_playlist);
    }
}

#[test]
fn gaps_count_only_in_frame_sequences() {
    for (names, expected) in [
        ("a/s.0098.exr a/s.0099.exr a/s.0101.exr", Some("a/s.0100.exr")),
        ("s1.DPX s3.DPX s7.DPX", Some("s5.DPX")),
        ("s_0001_beauty.png s_0002_beauty.png s_0004_beauty.png", Some("s_0003_beauty.png")),
        ("s.0001.v2.exr s.0002.v2.exr s.0004.v2.exr", Some("s.0003.v2.exr")),
        ("s.0001.left.exr s.0002.left.exr s.0004.right.exr", None),
        ("DSC_0411-Edit.png DSC_0412-Edit.png DSC_0457-Edit.png", None),
        ("IMG_0411_final.jpg IMG_0412_final.jpg IMG_0457_final.jpg", None),
        ("s-0001-beauty.png s-0002-beauty.png s-0004-beauty.png", Some("s-0003-beauty.png")),
        ("take_1_a.jpg take_2_a.jpg take_4_a.jpg", None),
        ("s10.dpx s8.dpx s9.dpx", None),
        ("s1.dpx s3.dpx s5.dpx", None),
        ("a/s1.dpx a/s2.dpx b/s7.dpx a/t9.dpx a/s5.png", None),
        ("still100.png still250.png still900.png", None),
        ("take1.mov take2.mov take4.mov", None),
        ("DCIM/1.jpg DCIM/2.jpg DCIM/4.jpg", None),
    ] {
        let paths: Vec<_> = names.split(' ').map(PathBuf::from).collect();
        assert_eq!(sequence::find_missing_frame(&paths), expected.map(PathBuf::from), "{names}");
    }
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
            reelswarm_sys::probe_lease(&reader).unwrap();
        }
        assert!(writer.join().unwrap());
    });
}
