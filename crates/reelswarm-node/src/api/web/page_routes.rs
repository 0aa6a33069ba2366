//! The routes that only the page needs. The Unix socket does not serve them.

use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};

use crate::api::messages::{EmptyReply, ErrorReply, FileReference};
use crate::catalog::Catalog;
use crate::error::{ErrorKind, NodeError};
use crate::local_path::LocalPath;

type Reply<T> = Result<Json<T>, (StatusCode, Json<ErrorReply>)>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CreateDirectory {
    path: LocalPath,
}

/// What decides the commands that this device can run on a file, according to the local index.
#[derive(Serialize)]
struct FileAccess {
    /// This device's member shared the file. A former member can have the same name.
    is_own: bool,
    /// False while the key may still depend on an entry that has not arrived, because a fetch waits for that.
    is_key_missing: bool,
    /// The share, or the reshare that supplies this device's key, awaits the decision of an admin.
    is_unconfirmed: bool,
    is_sharer_removed: bool,
    /// This device's member is not in the file's project, so no reshare would give it the key.
    is_outside_project: bool,
    is_retracted: bool,
    /// This device has the file as an unchanged output. Any other copy of it is sealed.
    has_output: bool,
}

pub(super) fn build_page_router(catalog: Catalog) -> Router {
    Router::new()
        .route("/v1/page/file-access", get(get_file_access))
        .route("/v1/page/directory", post(create_directory))
        .with_state(catalog)
}

async fn get_file_access(
    State(catalog): State<Catalog>,
    query: Result<Query<FileReference>, QueryRejection>,
) -> Reply<FileAccess> {
    let file_id = query.map_err(refuse_request)?.file_id;
    let is_key_missing = catalog.unwrap_file_key(file_id).is_err_and(|error| error.kind == ErrorKind::NotPermitted);
    catalog.replica().read_replica(|replica| {
        let log = replica.log();
        let is_sharer = |device_id| log.get_member_id(device_id) == log.get_member_id(file_id.device());
        let is_sharer_removed = !log.iter_current_device_ids().any(is_sharer);
        Ok(Json(FileAccess {
            is_own: is_sharer(catalog.replica().device_id()),
            is_key_missing,
            is_unconfirmed: replica.is_delivery_unconfirmed(file_id),
            is_sharer_removed,
            is_outside_project: !log.is_in_audience(log.get_file_audience(file_id), replica.device_id()),
            is_retracted: log.get_file_state(file_id).is_retracted(),
            has_output: replica.get_local_copy(file_id).is_some_and(|copy| copy.has_output),
        }))
    })
}

/// Creates no parents, which could recreate the directories of an unmounted volume on the enclosing one.
async fn create_directory(body: Result<Json<CreateDirectory>, JsonRejection>) -> Reply<EmptyReply> {
    let path = body.map_err(refuse_request)?.path.to_path_buf();
    tokio::fs::create_dir(&path).await.map_err(|error| refuse_request(format!("cannot create {path:?}: {error}")))?;
    Ok(Json(EmptyReply {}))
}

fn refuse_request(cause: impl std::fmt::Display) -> (StatusCode, Json<ErrorReply>) {
    (StatusCode::BAD_REQUEST, Json(ErrorReply { error: NodeError::new(ErrorKind::Usage, cause.to_string()) }))
}
