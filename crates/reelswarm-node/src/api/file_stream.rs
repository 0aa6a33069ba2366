//! Encodes a long file listing while it is sent. As one buffer, 50,000 files would take 17 MB.

use std::convert::Infallible;

use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};

use super::messages::FilePage;
use super::routes::EncodeReply;
use crate::catalog::FileSelection;

/// About 90 kB of JSON.
const FILES_PER_CHUNK: usize = 256;

impl EncodeReply<FilePage> for FileSelection {
    fn encode_reply(self) -> Response {
        if self.file_count() <= FILES_PER_CHUNK {
            let page = FilePage { match_count: self.match_count, files: self.into_summaries().collect() };
            return Json(page).into_response();
        }
        let chunks = encode_chunks(self.match_count, self.into_summaries()).map(Ok::<_, Infallible>);
        ([(CONTENT_TYPE, "application/json")], Body::from_stream(futures_util::stream::iter(chunks))).into_response()
    }
}

/// The concatenation of the chunks equals the JSON of a `FilePage`.
fn encode_chunks(match_count: usize, files: impl Iterator<Item: serde::Serialize>) -> impl Iterator<Item = Vec<u8>> {
    let mut files = files.enumerate();
    let file_chunks = std::iter::from_fn(move || {
        let mut chunk = Vec::new();
        for (index, file) in files.by_ref().take(FILES_PER_CHUNK) {
            chunk.extend((index > 0).then_some(b','));
            serde_json::to_writer(&mut chunk, &file).expect("a file summary has only string keys");
        }
        (!chunk.is_empty()).then_some(chunk)
    });
    let suffix = format!(r#"],"match_count":{match_count}}}"#);
    [br#"{"files":["#.to_vec()].into_iter().chain(file_chunks).chain([suffix.into_bytes()])
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::FileId;

    use super::*;
    use crate::catalog::FileSummary;

    #[test]
    fn chunks_equal_the_json_of_the_page() {
        let build_summary = |index: usize| FileSummary {
            file_id: FileId::from_bytes([index as u8; FileId::LENGTH]),
            name: format!("\"cut\" {index}"),
            size_bytes: 1,
            sharer: "ana".into(),
            is_conflicted: false,
            is_unconfirmed: false,
            is_directory: false,
            tags: Vec::new(),
            shared_at: 0,
            version_number: None,
            project_version_number: None,
            project_id: None,
            project: None,
            private_name: None,
            private_tags: None,
        };
        for file_count in [0, 1, FILES_PER_CHUNK, 2 * FILES_PER_CHUNK + 1] {
            let page = FilePage { files: (0..file_count).map(build_summary).collect(), match_count: 7 };
            let actual: Vec<u8> = encode_chunks(page.match_count, page.files.iter()).flatten().collect();
            assert!(actual == serde_json::to_vec(&page).unwrap(), "file_count={file_count}");
        }
    }
}
