//! Signed entries, membership, key epochs and the fold.
