//! What `reelswarm mount` needs of the daemon: the readable files, the permission to open one, and its bytes.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream::poll_fn;
use parking_lot::Mutex;
use reelswarm_crypto::FileId;
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_sys::is_own_thread;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::api::context::RequestContext;
use crate::api::messages::EmptyReply;
use crate::api::mount_messages::{FollowReadableFiles, OpenMountedFile, ReadMountedFile, StreamedReply};
use crate::api::routes::EncodeReply;
use crate::audit::AuditAction;
use crate::blocking::run_blocking;
use crate::catalog::{Catalog, FileLookup, ReadableFiles};
use crate::error::{ErrorKind, NodeError};
use crate::transfer::{RangeReader, Transfers};

/// A file keeps its peers for this long after a read, so that a seek dials nobody.
const IDLE_READER_TIMEOUT: Duration = Duration::from_secs(20);
/// Each file with a reader takes an equal part of the memory for read-ahead, and an indexer reads every file.
const MAX_IDLE_READER_COUNT: usize = 4;
/// The log changes with each receipt, and a scan of 50,000 files takes tens of milliseconds.
const MIN_SCAN_PAUSE: Duration = Duration::from_millis(50);
const SCAN_PAUSE_FACTOR: u32 = 4;
/// The next batch of pieces is decrypted while these are sent.
const MAX_QUEUED_CHUNK_COUNT: usize = 8;

type ChunkSender = mpsc::Sender<Result<Bytes, NodeError>>;

#[derive(Default)]
pub(crate) struct MountState {
    idle_readers: Arc<IdleReaders>,
    /// A frame sequence is opened once for each frame, so a file is recorded once in each run of the daemon.
    audited_ids: Mutex<HashSet<FileId>>,
}

/// Each with the time of its last use, the oldest first.
#[derive(Default)]
struct IdleReaders(Mutex<VecDeque<(FileId, TrafficClass, Instant, RangeReader)>>);

impl IdleReaders {
    fn take_reader(&self, file_id: FileId, class: TrafficClass) -> Option<RangeReader> {
        let mut readers = self.0.lock();
        let index = readers.iter().position(|idle| (idle.0, idle.1) == (file_id, class))?;
        readers.remove(index).map(|(.., reader)| reader)
    }

    async fn retain_reader(&self, file_id: FileId, class: TrafficClass, reader: RangeReader) {
        reader.request_ranges([]);
        {
            let mut readers = self.0.lock();
            if readers.len() == MAX_IDLE_READER_COUNT {
                readers.pop_front();
            }
            readers.push_back((file_id, class, Instant::now(), reader));
        }
        sleep(IDLE_READER_TIMEOUT).await;
        self.0.lock().retain(|(_, _, use_time, _)| use_time.elapsed() < IDLE_READER_TIMEOUT);
    }
}

pub struct ChunkStream {
    content_type: &'static str,
    chunks: mpsc::Receiver<Result<Bytes, NodeError>>,
}

impl ChunkStream {
    fn new(content_type: &'static str) -> (ChunkSender, Self) {
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
        (sender, Self { content_type, chunks })
    }
}

impl EncodeReply<StreamedReply> for ChunkStream {
    fn encode_reply(mut self) -> Response {
        let headers = [(CONTENT_TYPE, self.content_type)];
        (headers, Body::from_stream(poll_fn(move |context| self.chunks.poll_recv(context)))).into_response()
    }
}

pub async fn follow_files(services: &RequestContext, _: FollowReadableFiles) -> Result<ChunkStream, NodeError> {
    let ((sender, stream), catalog) = (ChunkStream::new("application/x-ndjson"), services.catalog.clone());
    tokio::spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            _ = send_changes(catalog, &sender) => {}
        }
    });
    Ok(stream)
}

async fn send_changes(catalog: Catalog, sender: &ChunkSender) -> Result<(), NodeError> {
    let (mut log_changes, mut is_first) = (catalog.replica().subscribe_changes(), true);
    let mut files = ReadableFiles::new(catalog);
    loop {
        let (start_time, line);
        start_time = Instant::now();
        (files, line) = run_blocking(move || {
            let changes = files.take_changes();
            let is_due = is_first || !changes.added.is_empty() || !changes.removed.is_empty();
            let line = is_due.then(|| serde_json::to_string(&changes)).transpose().map_err(NodeError::other)?;
            Ok::<_, NodeError>((files, line))
        })
        .await?;
        let pause = MIN_SCAN_PAUSE.max(start_time.elapsed() * SCAN_PAUSE_FACTOR);
        if let Some(line) = line {
            sender.send(Ok((line + "\n").into())).await.map_err(NodeError::other)?;
        }
        is_first = false;
        sleep(pause).await;
        log_changes.changed().await.map_err(NodeError::other)?;
    }
}

/// A mount asks before every open, also of cached content, since the device may have slept through a retraction (I4).
pub async fn open_file(services: &RequestContext, request: OpenMountedFile) -> Result<EmptyReply, NodeError> {
    // A share or a watch of an outer directory would give the files of a project to another audience.
    if request.process_id.is_some_and(is_own_thread) {
        return Err(NodeError::new(ErrorKind::NotPermitted, "the daemon does not read files through its mount"));
    }
    admit_read(services, request.file_id).await.map(|_| EmptyReply {})
}

pub async fn read_file(services: &RequestContext, request: ReadMountedFile) -> Result<ChunkStream, NodeError> {
    let ReadMountedFile { file_id, offset, length, is_sequential } = request;
    let size_bytes = admit_read(services, file_id).await?;
    let Some(end) = offset.checked_add(length).filter(|end| *end <= size_bytes) else {
        let message = format!("offset {offset} and length {length} exceed the file's {size_bytes} bytes");
        return Err(NodeError::new(ErrorKind::Usage, message));
    };
    // Never `Playback`: nothing tells a player from `cp`, which must not outrank a crowd. See journal/mount.md.
    let class = if is_sequential { TrafficClass::default() } else { TrafficClass::Fetch { priority: -1 } };
    let (transfers, idle_readers) = (services.transfers.clone(), services.mount.idle_readers.clone());
    let mut reader = match idle_readers.take_reader(file_id, class) {
        Some(reader) => reader,
        None => transfers.open_reader(file_id, class).await?,
    };
    let (sender, stream) = ChunkStream::new("application/octet-stream");
    tokio::spawn(async move {
        match send_content(&transfers, file_id, &mut reader, offset..end, &sender).await {
            Ok(()) => {
                drop(sender);
                idle_readers.retain_reader(file_id, class, reader).await
            }
            Err(error) => {
                tracing::warn!(%file_id, reason = ?error.message, "a read of the mount ended");
                drop((reader, sender.send(Err(error)).await));
            }
        }
    });
    Ok(stream)
}

/// Also succeeds if the client disconnects.
async fn send_content(
    transfers: &Transfers,
    file_id: FileId,
    reader: &mut RangeReader,
    mut offsets: Range<u64>,
    sender: &ChunkSender,
) -> Result<(), NodeError> {
    reader.request_ranges([offsets.clone()]);
    let send_chunks = async {
        while !offsets.is_empty()
            && let Ok(permit) = sender.reserve().await
        {
            let chunk = reader.read_chunk(offsets.clone()).await?;
            offsets.start += chunk.len() as u64;
            permit.send(Ok(chunk));
        }
        Ok(())
    };
    tokio::select! {
        () = sender.closed() => Ok(()),
        result = transfers.run_while_readable(file_id, false, send_chunks) => result,
    }
}

/// Returns the size of the file.
async fn admit_read(services: &RequestContext, file_id: FileId) -> Result<u64, NodeError> {
    let check_file = async {
        let (FileLookup::Shared(info), Some(_)) =
            (services.catalog.get_file(file_id), services.catalog.unwrap_file_key(file_id)?)
        else {
            return Err(NodeError::new(ErrorKind::UnknownFile, format!("file {file_id} or its key has not arrived")));
        };
        Ok(info)
    };
    let info = services.transfers.run_while_readable(file_id, false, check_file).await?;
    if services.mount.audited_ids.lock().insert(file_id) {
        services.audit_log.record_action(AuditAction::Play, Some(file_id), info.name);
    }
    Ok(info.size_bytes)
}
