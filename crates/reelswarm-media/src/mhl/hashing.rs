//! The hash formats of ASC MHL.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY, SHA512};
use md5::{Digest, Md5};
use reelswarm_store::{IoContext, Result};
use xxhash_rust::{xxh3::Xxh3, xxh64::Xxh64};

const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HashFormat {
    Xxh128,
    Xxh3,
    Xxh64,
    Sha1,
    C4,
    Md5,
}

impl HashFormat {
    /// In order of preference, for a file that was recorded in several formats.
    pub const ALL: [Self; 6] = [Self::Xxh128, Self::Xxh3, Self::Xxh64, Self::Sha1, Self::C4, Self::Md5];

    pub fn element_name(self) -> &'static str {
        match self {
            Self::Xxh128 => "xxh128",
            Self::Xxh3 => "xxh3",
            Self::Xxh64 => "xxh64",
            Self::Sha1 => "sha1",
            Self::C4 => "c4",
            Self::Md5 => "md5",
        }
    }

    /// Returns the bytes of a result of [`Self::compute_hash`].
    pub fn decode_hash(self, hash: &str) -> Vec<u8> {
        if self != Self::C4 {
            return hex::decode(hash).expect("`compute_hash` returns hexadecimal digits");
        }
        // Each padding digit decodes as a further zero byte.
        let bytes = bs58::decode(&hash[2..]).into_vec().expect("`compute_hash` returns base 58 digits");
        bytes[bytes.len().saturating_sub(SHA512.output_len())..].to_vec()
    }

    pub fn hash_bytes(self, bytes: &[u8]) -> String {
        self.compute_hash(bytes).expect("reading a slice cannot fail")
    }

    /// Returns the hash of `reader` as it is written in a manifest.
    pub fn compute_hash(self, reader: impl Read) -> io::Result<String> {
        Ok(match self {
            Self::Xxh128 => format!("{:032x}", update_hasher(reader, Xxh3::new(), Xxh3::update)?.digest128()),
            Self::Xxh3 => format!("{:016x}", update_hasher(reader, Xxh3::new(), Xxh3::update)?.digest()),
            Self::Xxh64 => format!("{:016x}", update_hasher(reader, Xxh64::new(0), Xxh64::update)?.digest()),
            Self::Sha1 => {
                hex::encode(update_hasher(reader, Context::new(&SHA1_FOR_LEGACY_USE_ONLY), Context::update)?.finish())
            }
            Self::C4 => {
                let digest = update_hasher(reader, Context::new(&SHA512), Context::update)?.finish();
                format!("c4{:1>88}", bs58::encode(digest).into_string())
            }
            Self::Md5 => {
                hex::encode(update_hasher(reader, Md5::new(), |hasher, bytes| hasher.update(bytes))?.finalize())
            }
        })
    }
}

#[derive(Clone)]
pub(super) struct HashedFile {
    pub size_bytes: u64,
    pub modified_seconds: i64,
    pub hash: String,
}

/// Reads each file once for each format, even if another writer makes the check of its history start again.
#[derive(Default)]
pub(super) struct HashCache(BTreeMap<(PathBuf, HashFormat), HashedFile>);

impl HashCache {
    pub fn hash_file(&mut self, path: &Path, format: HashFormat) -> Result<HashedFile> {
        let entry = match self.0.entry((path.to_owned(), format)) {
            Entry::Occupied(entry) => return Ok(entry.get().clone()),
            Entry::Vacant(entry) => entry,
        };
        let file = File::open(path).add_context("open", path)?;
        let metadata = file.metadata().add_context("inspect", path)?;
        let hash = format.compute_hash(file).add_context("read", path)?;
        Ok(entry.insert(HashedFile { size_bytes: metadata.len(), modified_seconds: metadata.mtime(), hash }).clone())
    }
}

fn update_hasher<Hasher>(reader: impl Read, mut hasher: Hasher, update: fn(&mut Hasher, &[u8])) -> io::Result<Hasher> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
    while !reader.fill_buf()?.is_empty() {
        update(&mut hasher, reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(hasher)
}
