//! Tests of the piece store.
