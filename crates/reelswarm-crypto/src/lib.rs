//! Keys, signatures, key wraps, piece sealing and manifests.
