//! The definitions of rules, which are the same in `config.toml`, in the local API and on disk.

use std::fmt;
use std::time::Duration;

use reelswarm_log::{MAX_LABEL_BYTES, MAX_TAGS};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::local_path::LocalPath;
use crate::name_pattern::NamePattern;
use crate::quantity::deserialize_interval;
use crate::text::{fold_text, split_tags};

/// Fetches each new share that passes every filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subscription {
    pub directory: LocalPath,
    /// One tag, or a list with commas of which a share needs any one.
    pub tag: Option<Label>,
    /// A name or an ID prefix. The rule stays with the member whom it first denotes.
    pub sharer: Option<Label>,
    /// A name or an ID prefix. Earlier releases refuse the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<Label>,
    pub pattern: Option<NamePattern>,
    /// The priority of the jobs.
    #[serde(default)]
    pub priority: i32,
    /// Also fetches the files that are listed when the rule first runs.
    #[serde(default)]
    pub include_existing: bool,
    /// Fetches only what is sent to this device. Earlier releases refuse the key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub addressed: bool,
    /// Writes a share whose name has slashes into those subdirectories. Earlier releases refuse the key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub preserve_paths: bool,
}

/// Shares each file and subdirectory of `directory` once it has stopped changing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Watch {
    pub directory: LocalPath,
    #[serde(default, deserialize_with = "deserialize_tags")]
    pub tags: Vec<Label>,
    pub pattern: Option<NamePattern>,
    #[serde(default = "Watch::get_default_quiet_period")]
    #[serde(serialize_with = "serialize_duration", deserialize_with = "deserialize_interval")]
    pub quiet_period: Duration,
    /// Also shares what is in `directory` when the rule first runs.
    #[serde(default)]
    pub include_existing: bool,
    /// Replaces each symbolic link that leaves a shared subdirectory with its target. Earlier releases refuse the key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follow_links: bool,
    /// A name or an ID prefix. An earlier release refuses the key, and so does not share with the whole group instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<Label>,
    /// States that the whole group is meant, which an admin can require.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub everyone: bool,
    /// Shares each file and frame sequence at any depth, named by its relative path. Earlier releases refuse the key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub recursive: bool,
}

impl Watch {
    pub fn get_default_quiet_period() -> Duration {
        Duration::from_secs(30)
    }
}

fn serialize_duration<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&humantime::format_duration(*duration))
}

fn deserialize_tags<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Label>, D::Error> {
    let lists = Vec::<Label>::deserialize(deserializer)?;
    let tags = Vec::from_iter(lists.iter().flat_map(|list| split_tags(&list.0)).map(|tag| Label(tag.to_owned())));
    if tags.len() > MAX_TAGS {
        return Err(serde::de::Error::custom(format!("{} tags exceed the limit of {MAX_TAGS}", tags.len())));
    }
    Ok(tags)
}

/// A tag, or the name of a member or project, without surrounding whitespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Label(String);

impl Label {
    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }

    /// Ignores case and Unicode normalization.
    pub(crate) fn is_match(&self, text: &str) -> bool {
        fold_text(&self.0) == fold_text(text.trim())
    }
}

impl TryFrom<String> for Label {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if !(1..=MAX_LABEL_BYTES).contains(&text.trim().len()) {
            return Err(format!("the tag or name {text:?} must have 1 to {MAX_LABEL_BYTES} bytes"));
        }
        if split_tags(&text).next().is_none() {
            return Err(format!("{text:?} has only commas; write a list of tags as \"cuts, dailies\""));
        }
        Ok(Self(text.trim().to_owned()))
    }
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
