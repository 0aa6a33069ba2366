//! Tests of output staging.
