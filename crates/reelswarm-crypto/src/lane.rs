//! AES-256-GCM for the frames that one side writes on a lane. As in TLS, the nonce is an implicit sequence number, so a
//! frame that is dropped, repeated or reordered does not authenticate.

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};
use zeroize::Zeroizing;

use crate::piece::build_nonce;
use crate::secret::derive_cipher;
use crate::{CryptoError, KEY_BYTES, TAG_BYTES};

const LANE_KEY_CONTEXT: &str = "reelswarm v1 lane key";
/// One key then seals at most 64 GiB, a sixth of the limit in RFC 8446, section 5.5.
const FRAMES_PER_KEY: u64 = 1 << 14;

pub struct LaneCipher {
    secret: Zeroizing<[u8; KEY_BYTES]>,
    key: Option<LessSafeKey>,
    frame_count: u64,
}

impl LaneCipher {
    /// `secret` must be unique to one direction of one connection.
    pub fn new(secret: [u8; KEY_BYTES]) -> Self {
        Self { secret: secret.into(), key: None, frame_count: 0 }
    }

    /// Fills `output`, which is `TAG_BYTES` longer than `payload`, with the ciphertext and the tag.
    pub fn seal_frame(&mut self, header: &[u8], payload: &[u8], output: &mut [u8]) {
        let ((key, nonce), (data, tag)) = (self.start_frame(), output.split_at_mut(payload.len()));
        key.seal_out_of_place_scatter(nonce, Aad::from(header), payload, data, &[], tag)
            .expect("output has room for the tag");
    }

    /// Decrypts `payload` in place. After an error, the connection must be closed.
    pub fn open_frame(&mut self, header: &[u8], payload: &mut [u8], tag: [u8; TAG_BYTES]) -> Result<(), CryptoError> {
        let (key, nonce) = self.start_frame();
        let result = key.open_in_place_separate_tag(nonce, Aad::from(header), &tag, payload);
        result.map(drop).map_err(|_| CryptoError::FrameAuthenticationFailed)
    }

    fn start_frame(&mut self) -> (&LessSafeKey, Nonce) {
        let (key_index, frame_index) = (self.frame_count / FRAMES_PER_KEY, self.frame_count % FRAMES_PER_KEY);
        self.frame_count += 1;
        self.key.take_if(|_| frame_index == 0);
        let derive_key = || derive_cipher(LANE_KEY_CONTEXT, &self.secret, &key_index.to_be_bytes());
        (self.key.get_or_insert_with(derive_key), build_nonce(frame_index as u32))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    type SealedFrame = [u8; 5 + TAG_BYTES];

    fn seal_frames(secret_byte: u8, frame_count: u64) -> Vec<SealedFrame> {
        let mut cipher = LaneCipher::new([secret_byte; KEY_BYTES]);
        let mut frames = vec![SealedFrame::default(); frame_count as usize];
        frames.iter_mut().for_each(|frame| cipher.seal_frame(b"header", b"piece", frame));
        frames
    }

    fn can_open(cipher: &mut LaneCipher, header: &[u8], mut frame: SealedFrame) -> bool {
        let (payload, tag) = frame.split_last_chunk_mut().unwrap();
        cipher.open_frame(header, payload, *tag).inspect(|()| assert_eq!(payload, b"piece")).is_ok()
    }

    #[test]
    fn frames_are_distinct_and_open_in_order_across_a_key_change() {
        let (frames, mut cipher) = (seal_frames(1, FRAMES_PER_KEY + 2), LaneCipher::new([1; KEY_BYTES]));
        assert_eq!(BTreeSet::from_iter(&frames).len(), frames.len());
        assert!(frames.into_iter().all(|frame| can_open(&mut cipher, b"header", frame)));
    }

    #[test]
    fn altered_reordered_or_foreign_frame_is_rejected() {
        let (frames, create_cipher) = (seal_frames(1, 2), || LaneCipher::new([1; KEY_BYTES]));
        assert!(!can_open(&mut create_cipher(), b"Header", frames[0]));
        assert!(!can_open(&mut create_cipher(), b"header", frames[1]));
        assert!(!can_open(&mut create_cipher(), b"header", seal_frames(2, 1)[0]));
        for index in 0..frames[0].len() {
            let mut frame = frames[0];
            frame[index] ^= 1;
            assert!(!can_open(&mut create_cipher(), b"header", frame), "index={index}");
        }
    }
}
