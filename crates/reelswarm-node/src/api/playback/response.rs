//! The reply to one request of a player.

use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, RANGE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream::try_unfold;

use super::grant::Grant;
use super::range::parse_range;
use crate::error::NodeError;
use crate::transfer::RangeReader;

pub async fn build_response(grant: Arc<Grant>, headers: &HeaderMap) -> Response {
    let mut stream = match grant.open_reader().await {
        Ok(reader) => ContentStream { grant: grant.clone(), reader: Some(reader), offsets: 0..0 },
        Err(error) => return (StatusCode::GONE, error.message).into_response(),
    };
    let (base_offset, size_bytes) = (grant.media.offsets.start, grant.media.offsets.end - grant.media.offsets.start);
    let range = match headers.get(RANGE).map(|value| parse_range(value.as_bytes(), size_bytes)).transpose() {
        Ok(range) => range,
        Err(message) => {
            return (StatusCode::RANGE_NOT_SATISFIABLE, [(CONTENT_RANGE, format!("bytes */{size_bytes}"))], message)
                .into_response();
        }
    };
    let status = if range.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let Range { start, end } = range.clone().unwrap_or(0..size_bytes);
    let content_range = range.map(|_| [(CONTENT_RANGE, format!("bytes {start}-{}/{size_bytes}", end - 1))]);
    let length = (end - start).to_string();
    let headers =
        [(ACCEPT_RANGES, "bytes"), (CONTENT_LENGTH, &length), (CONTENT_TYPE, guess_content_type(&grant.media.name))];
    stream.offsets = base_offset + start..base_offset + end;
    stream.reader.iter().for_each(|reader| reader.request_ranges([stream.offsets.clone()]));
    (status, content_range, headers, Body::from_stream(try_unfold(stream, ContentStream::read_chunk))).into_response()
}

/// A browser renders no type that this returns as a document with scripts.
fn guess_content_type(name: &str) -> &'static str {
    let is_media = |content_type: &&str| content_type.starts_with("video/") || content_type.starts_with("audio/");
    mime_guess::from_path(name).iter_raw().find(is_media).unwrap_or("application/octet-stream")
}

struct ContentStream {
    grant: Arc<Grant>,
    /// Only `drop` takes it.
    reader: Option<RangeReader>,
    /// The bytes of the share that remain to be sent.
    offsets: Range<u64>,
}

impl ContentStream {
    /// An error closes the connection before the announced length.
    async fn read_chunk(mut self) -> Result<Option<(Bytes, Self)>, NodeError> {
        let Some(reader) = self.reader.as_mut().filter(|_| !self.offsets.is_empty()) else { return Ok(None) };
        let result = self.grant.run_until_ended(reader.read_chunk(self.offsets.clone())).await;
        if let Err(error) = &result {
            tracing::warn!(file_id = %self.grant.media.file_id, reason = ?error.message, "playback ended");
            // hyper flushes when the body is pending, and drops its buffer at an error. That buffer may hold the status line.
            tokio::task::yield_now().await;
        }
        let bytes = result?;
        self.offsets.start += bytes.len() as u64;
        Ok(Some((bytes, self)))
    }
}

impl Drop for ContentStream {
    fn drop(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.request_ranges([]);
            self.grant.retain_reader(reader);
        }
    }
}
