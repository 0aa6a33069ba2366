//! The versioned, checksummed encoding of identity files, tokens, guest messages and local records.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::NodeError;

/// Detects corruption and incomplete pastes. It authenticates nothing.
const CHECKSUM_BYTES: usize = 8;
/// Several times the longest token, which has a member name and a DNS name of maximal length.
const MAX_TEXT_BYTES: usize = 4096;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum RecordError {
    #[error("it does not start with \"reelswarm-{0}-\"")]
    MissingPrefix(&'static str),
    #[error("it is incomplete or corrupt")]
    Corrupt,
    #[error("it has format version {0}, expected {1}; upgrade reelswarm")]
    UnsupportedVersion(u8, u8),
}

pub(crate) trait Record: Serialize + DeserializeOwned {
    /// Enters the checksum, so that a record of one type never decodes as another.
    const TYPE_NAME: &'static str;
    const VERSION: u8 = 1;

    fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![Self::VERSION]).expect("postcard encodes every record type");
        bytes.extend(compute_checksum(Self::TYPE_NAME, &bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, RecordError> {
        let (content, checksum) = bytes.split_last_chunk().ok_or(RecordError::Corrupt)?;
        match content {
            _ if *checksum != compute_checksum(Self::TYPE_NAME, content) => Err(RecordError::Corrupt),
            [version, body @ ..] if *version == Self::VERSION => {
                postcard::from_bytes(body).map_err(|_| RecordError::Corrupt)
            }
            [version, ..] => Err(RecordError::UnsupportedVersion(*version, Self::VERSION)),
            [] => Err(RecordError::Corrupt),
        }
    }

    /// As [`Self::decode`], for a local record of the entry database.
    fn decode_stored(bytes: &[u8]) -> Result<Self, NodeError> {
        Self::decode(bytes).map_err(|error| {
            NodeError::other(format!("cannot read a record of type {} in the entry database: {error}", Self::TYPE_NAME))
        })
    }

    fn encode_text(&self) -> String {
        format!("reelswarm-{}-{}", Self::TYPE_NAME, hex::encode(self.encode()))
    }

    /// Ignores all whitespace, since mail and chat programs also break long lines.
    fn decode_text(text: &str) -> Result<Self, RecordError> {
        let text: String = text.chars().filter(|character| !character.is_whitespace()).take(MAX_TEXT_BYTES).collect();
        let prefix = format!("reelswarm-{}-", Self::TYPE_NAME);
        let digits = text.strip_prefix(&prefix).ok_or(RecordError::MissingPrefix(Self::TYPE_NAME))?;
        Self::decode(&hex::decode(digits).map_err(|_| RecordError::Corrupt)?)
    }
}

fn compute_checksum(type_name: &str, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    let mut hasher = blake3::Hasher::new_derive_key("reelswarm v1 record checksum");
    hasher.update(type_name.as_bytes()).update(&[0]).update(content).finalize_xof().fill(&mut checksum);
    checksum
}

/// Checks that `sample` round-trips, that mutations are refused, and that no body with a valid checksum panics.
#[cfg(test)]
pub(crate) fn fuzz_record<R: Record>(sample: &R) {
    use rand::{RngExt, SeedableRng};

    let encoding = sample.encode();
    assert_eq!(R::decode(&encoding).map(|record| record.encode()), Ok(encoding.clone()));
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let mut bytes = encoding.clone();
        for _ in 0..1 << rng.random_range(0..8) {
            let index = rng.random_range(0..bytes.len());
            bytes[index] = rng.random();
        }
        bytes.truncate(rng.random_range(0..2 * encoding.len()));
        assert_eq!(R::decode(&bytes).is_ok(), bytes == encoding);
        assert!(R::decode_text(&String::from_utf8_lossy(&bytes)).is_err());
        bytes.extend(compute_checksum(R::TYPE_NAME, &bytes));
        if let Ok(record) = R::decode(&bytes) {
            assert!(R::decode(&record.encode()).is_ok());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Sample(String);

    impl Record for Sample {
        const TYPE_NAME: &'static str = "sample";
    }

    #[test]
    fn text_tolerates_whitespace_and_line_breaks() {
        let sample = Sample("reel".into());
        let text = sample.encode_text();
        assert_eq!(Sample::decode_text(&format!(" \t{}\r\n  {}\u{a0}\n", &text[..20], &text[20..])), Ok(sample));
    }

    #[test]
    fn errors_distinguish_truncation_prefix_and_version() {
        let text = Sample("reel".into()).encode_text();
        assert_eq!(Sample::decode_text(&text[..text.len() - 2]), Err(RecordError::Corrupt));
        assert_eq!(Sample::decode_text(&text[1..]), Err(RecordError::MissingPrefix("sample")));
        let future_record = [&[2][..], &compute_checksum("sample", &[2])].concat();
        assert_eq!(Sample::decode(&future_record), Err(RecordError::UnsupportedVersion(2, 1)));
    }
}
