//! The errors of this crate. No variant contains secret material.

use crate::{DeviceId, FileId, MAX_FILE_BYTES};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    #[error("invalid {type_name}: expected {expected_digit_count} hexadecimal digits")]
    InvalidHex { type_name: &'static str, expected_digit_count: usize },
    #[error("the signature does not verify under device key {device_id}")]
    InvalidSignature { device_id: DeviceId },
    #[error("at least one signature in the batch does not verify")]
    InvalidSignatureBatch,
    #[error("device key {device_id} is not a canonical Ed25519 point of prime order")]
    WeakDeviceKey { device_id: DeviceId },
    #[error("the key-agreement public key is a small-order X25519 point")]
    WeakAgreementKey,
    #[error("the key wrap does not authenticate under this key and context")]
    UnwrapFailed,
    #[error("the file key does not match the commitment in file ID {file_id}")]
    CommitmentMismatch { file_id: FileId },
    #[error("the sealed digest does not authenticate under the file key")]
    DigestAuthenticationFailed,
    #[error("the sealed file record does not authenticate under the file key")]
    RecordAuthenticationFailed,
    #[error("piece {piece_index} does not authenticate under the file key")]
    PieceAuthenticationFailed { piece_index: u32 },
    #[error("a frame does not authenticate under the key of its connection")]
    FrameAuthenticationFailed,
    #[error("size {size_bytes} bytes exceeds the limit of {MAX_FILE_BYTES} bytes (2 TiB); split the share")]
    FileTooLarge { size_bytes: u64 },
    #[error("piece index {piece_index} is out of range for a file of {piece_count} pieces")]
    InvalidPieceIndex { piece_index: u32, piece_count: u32 },
}
