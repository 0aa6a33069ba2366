//! Tests of the public API. They form one binary, which links once.

mod compaction;
mod decisions;
mod encoding;
mod file_changes;
mod file_validity;
mod finalization;
mod fold_properties;
mod history;
mod keys;
mod leavers;
mod membership;
mod naive_fold;
mod owed_keys;
mod project_properties;
mod projects;
mod removal;
mod sends;
mod sites;
mod support;
mod versions;
