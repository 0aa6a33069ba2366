//! Formats ASC MHL 2.0 manifests and chain files.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use quick_xml::escape::partial_escape;

use super::directory_hashes::DirectoryHash;
use super::hashing::HashFormat;
use super::history::ManifestReference;

pub(super) const TOOL_NAME: &str = "reelswarm";
const XML_DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;
/// The end of the year 9999, the last that RFC 3339 can express.
const MAX_UNIX_SECONDS: i64 = 253_402_300_799;
/// The start of the year 1.
const MIN_UNIX_SECONDS: i64 = -62_135_596_800;
const CALENDAR_CYCLE_SECONDS: i64 = 146_097 * 86_400;

pub(super) struct FileRecord<'a> {
    pub path: &'a str,
    pub previous_path: Option<String>,
    pub size_bytes: u64,
    pub modified_seconds: i64,
    pub format: HashFormat,
    pub hash: String,
    /// Whether `hash` was compared with an earlier generation.
    pub is_verified: bool,
}

pub(super) fn format_manifest(
    creation_date: &str,
    host_name: &str,
    ignore_patterns: &[String],
    records: &[FileRecord],
    directories: &BTreeMap<&str, Vec<DirectoryHash>>,
    nested_manifests: &[ManifestReference],
) -> String {
    let (host_name, version) = (partial_escape(host_name), env!("CARGO_PKG_VERSION"));
    let patterns = ignore_patterns.iter().map(|pattern| format!("<pattern>{}</pattern>", partial_escape(pattern)));
    let ignore = format_list("    ", "ignore", patterns);
    // The reference tool needs this element in every generation, so it is empty in that of a single file.
    let root_hash = format_directory_hashes(directories.get("").map_or(&[], Vec::as_slice));
    let subdirectories = directories.iter().filter(|(path, _)| !path.is_empty()).map(|(path, hashes)| {
        format!(
            "<directoryhash><path>{}</path>{}</directoryhash>",
            partial_escape(*path),
            format_directory_hashes(hashes)
        )
    });
    let hashes = format_list("  ", "hashes", records.iter().map(format_record).chain(subdirectories));
    let references = nested_manifests
        .iter()
        .map(|nested| format!("<hashlistreference>{}</hashlistreference>", format_reference(nested)));
    let references = format_list("  ", "references", references);
    format!(
        r#"{XML_DECLARATION}
<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">
  <creatorinfo>
    <creationdate>{creation_date}</creationdate>
    <hostname>{host_name}</hostname>
    <tool version="{version}">{TOOL_NAME}</tool>
  </creatorinfo>
  <processinfo>
    <process>transfer</process>
    <roothash>{root_hash}</roothash>
{ignore}  </processinfo>
{hashes}{references}</hashlist>
"#
    )
}

pub(super) fn format_chain(generations: &BTreeMap<u64, ManifestReference>) -> String {
    let mut chain = format!("{XML_DECLARATION}\n<ascmhldirectory xmlns=\"urn:ASC:MHL:DIRECTORY:v2.0\">\n");
    for (sequence_number, reference) in generations {
        chain += &format!("  <hashlist sequencenr=\"{sequence_number}\">{}</hashlist>\n", format_reference(reference));
    }
    chain + "</ascmhldirectory>\n"
}

/// Whether XML 1.0 can represent every character of `text`.
pub(super) fn is_representable(text: &str) -> bool {
    text.chars().all(|character| matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..))
}

/// Returns nothing if there are no `items`, because the schema allows no empty list.
fn format_list(indent: &str, name: &str, items: impl Iterator<Item = String>) -> String {
    let body = items.fold(String::new(), |body, item| body + indent + "  " + &item + "\n");
    if body.is_empty() { body } else { format!("{indent}<{name}>\n{body}{indent}</{name}>\n") }
}

fn format_record(record: &FileRecord) -> String {
    let FileRecord { size_bytes, hash, .. } = record;
    let (path, date, element) =
        (partial_escape(record.path), format_date(record.modified_seconds), record.format.element_name());
    let date = date.map(|date| format!(" lastmodificationdate=\"{date}\"")).unwrap_or_default();
    let action = if record.is_verified { "verified" } else { "original" };
    let previous_path =
        record.previous_path.as_ref().map(|path| format!("<previousPath>{}</previousPath>", partial_escape(path)));
    format!(
        "<hash><path size=\"{size_bytes}\"{date}>{path}</path>\
         <{element} action=\"{action}\">{hash}</{element}>{}</hash>",
        previous_path.unwrap_or_default()
    )
}

fn format_directory_hashes(hashes: &[DirectoryHash]) -> String {
    let elements = hashes.iter().map(|DirectoryHash { format, content, structure }| {
        let name = format.element_name();
        (format!("<{name}>{content}</{name}>"), format!("<{name}>{structure}</{name}>"))
    });
    let (content, structure): (String, String) = elements.unzip();
    format!("<content>{content}</content><structure>{structure}</structure>")
}

fn format_reference(reference: &ManifestReference) -> String {
    format!("<path>{}</path><c4>{}</c4>", partial_escape(&reference.path), reference.c4_hash)
}

/// Returns `None` outside the years 1 to 9999.
fn format_date(unix_seconds: i64) -> Option<String> {
    if !(MIN_UNIX_SECONDS..=MAX_UNIX_SECONDS).contains(&unix_seconds) {
        return None;
    }
    // `humantime` formats no time before 1970, but the calendar repeats after 400 years.
    let cycle_count = unix_seconds.div_euclid(CALENDAR_CYCLE_SECONDS);
    let elapsed = Duration::from_secs(unix_seconds.rem_euclid(CALENDAR_CYCLE_SECONDS) as u64);
    let text = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + elapsed).to_string();
    let (year, remainder) = text.split_once('-')?;
    Some(format!("{:04}-{remainder}", year.parse::<i64>().ok()? + 400 * cycle_count))
}
