//! One JSON file per job, so that the cost of a change does not depend on the length of the queue.

use std::path::PathBuf;

use super::{Job, JobId};
use crate::blocking::run_blocking;
use crate::data_directory::{
    DataDirectory, create_private_directory, describe_io_error, encode_json_record, list_record_paths,
    load_json_record, replace_private_file,
};
use crate::error::NodeError;

pub(super) struct JobStorage {
    data_directory: DataDirectory,
    directory: PathBuf,
}

impl JobStorage {
    pub(super) fn new(data_directory: &DataDirectory) -> Self {
        Self { data_directory: data_directory.clone(), directory: data_directory.path().join("jobs") }
    }

    pub(super) fn load_jobs(&self) -> Result<Vec<Job>, NodeError> {
        let mut paths = list_record_paths(&self.directory)?;
        create_private_directory(&self.directory).map_err(describe_io_error("create", &self.directory))?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
        paths.iter().filter_map(|path| load_json_record(&self.data_directory, path).transpose()).collect()
    }

    pub(super) async fn write_job(&self, job: &Job) -> Result<(), NodeError> {
        let path = self.get_job_path(job.job_id);
        let content = encode_json_record(job);
        run_blocking(move || replace_private_file(&path, &content).map_err(describe_io_error("write", &path))).await
    }

    pub(super) async fn delete_job(&self, job_id: JobId) {
        if let Err(error) = tokio::fs::remove_file(self.get_job_path(job_id)).await {
            tracing::warn!(%job_id, %error, "cannot delete the record of a finished job");
        }
    }

    fn get_job_path(&self, job_id: JobId) -> PathBuf {
        self.directory.join(format!("{job_id}.json"))
    }
}
