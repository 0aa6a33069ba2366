//! Stores audit records as JSON lines in numbered files.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use reelswarm_store::{read_volume_size, sync_parent_directory};

use super::AuditRecord;
use crate::data_directory::{create_private_directory, decode_json_records, describe_io_error, encode_json_record};
use crate::error::NodeError;

/// A segment of this size gets no further records. One segment is one page of the export.
const SEGMENT_BYTES: u64 = 4 << 20;
/// Older segments are deleted. 1 GiB holds about 2.5 million records.
const MAX_SEGMENT_COUNT: u64 = 256;
/// On a volume below 100 GiB, this share of it bounds the record instead.
const MAX_VOLUME_PERCENT: u64 = 1;

/// Keeps at least one full segment beside the open one. `volume_bytes` is 0 for a volume without a known size.
fn compute_max_segment_count(volume_bytes: u64) -> u64 {
    let segment_count = (volume_bytes / 100 * MAX_VOLUME_PERCENT / SEGMENT_BYTES).clamp(2, MAX_SEGMENT_COUNT);
    if volume_bytes == 0 { MAX_SEGMENT_COUNT } else { segment_count }
}

pub(super) struct Segments {
    directory: PathBuf,
    /// Unknown until the first write, so that the start of the daemon reads nothing.
    last_number: Option<u64>,
}

impl Segments {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, last_number: None }
    }

    /// Encodes one record at a time, so that a first synchronization does not hold thousands in memory.
    pub fn append_records(&mut self, records: impl IntoIterator<Item = AuditRecord>) -> Result<(), NodeError> {
        let mut records = records.into_iter().peekable();
        while records.peek().is_some() {
            self.fill_segment(&mut records).map_err(describe_io_error("write in", &self.directory))?;
        }
        Ok(())
    }

    fn fill_segment(&mut self, records: impl Iterator<Item = AuditRecord>) -> io::Result<()> {
        let mut number = match self.last_number.take() {
            Some(number) => number,
            None => self.list_numbers()?.pop().unwrap_or(0),
        };
        let file = File::options().create(true).append(true).open(self.get_path(number))?;
        let previous_bytes = file.metadata()?.len();
        let (mut writer, mut size_bytes) = (BufWriter::new(&file), previous_bytes);
        for line in records.map(|record| encode_json_record(&record)) {
            writer.write_all(&line)?;
            size_bytes += line.len() as u64;
            if size_bytes >= SEGMENT_BYTES {
                break;
            }
        }
        writer.flush()?;
        file.sync_data()?;
        if previous_bytes == 0 {
            sync_parent_directory(&self.get_path(number))?;
        }
        if size_bytes >= SEGMENT_BYTES {
            number += 1;
            let max_count = compute_max_segment_count(read_volume_size(&self.directory).map_err(io::Error::other)?.0);
            for expired_number in self.list_numbers()?.into_iter().filter(|other| other + max_count <= number) {
                fs::remove_file(self.get_path(expired_number))?;
            }
        }
        self.last_number = Some(number);
        Ok(())
    }

    /// Skips torn lines.
    pub fn read_page(&self, cursor: u64) -> Result<(Vec<AuditRecord>, Option<u64>), NodeError> {
        let numbers = self.list_numbers().map_err(describe_io_error("list", &self.directory))?;
        let mut numbers = numbers.into_iter().filter(|number| *number >= cursor);
        let Some(path) = numbers.next().map(|number| self.get_path(number)) else { return Ok((Vec::new(), None)) };
        let content = fs::read(&path).map_err(describe_io_error("read", &path))?;
        Ok((decode_json_records(&content, &path, 1)?, numbers.next()))
    }

    fn list_numbers(&self) -> io::Result<Vec<u64>> {
        create_private_directory(&self.directory)?;
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let name = entry?.file_name();
            numbers.extend(name.to_str().and_then(|name| name.strip_suffix(".jsonl")?.parse::<u32>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers.into_iter().map(u64::from).collect())
    }

    fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{number:08}.jsonl"))
    }
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::DeviceId;

    use super::*;
    use crate::audit::AuditAction;

    #[test]
    fn record_is_bounded_by_its_volume() {
        assert_eq!([100 << 20, 10 << 30, 100 << 40, 0].map(compute_max_segment_count), [2, 25, 256, 256]);
    }

    #[test]
    fn pages_skip_torn_lines_and_expired_segments() {
        let directory = tempfile::tempdir().unwrap();
        let build_record = |recorded_at, detail_bytes| AuditRecord {
            recorded_at,
            action: AuditAction::Fetch,
            member: None,
            device_id: DeviceId::from_bytes([1; 32]),
            file_id: None,
            file_name: None,
            project: None,
            private_name: None,
            detail: "x".repeat(detail_bytes as usize),
        };
        Segments::new(directory.path().into()).append_records([build_record(1, 0)]).unwrap();
        let mut segments = Segments::new(directory.path().into());
        fs::write(segments.get_path(MAX_SEGMENT_COUNT - 1), "\n{\"recorded_at\":2").unwrap();
        for record in [build_record(3, SEGMENT_BYTES), build_record(4, 0)] {
            segments.append_records([record]).unwrap();
        }
        let (mut times, mut next_cursor) = (Vec::new(), Some(0));
        while let Some(cursor) = next_cursor {
            let records;
            (records, next_cursor) = segments.read_page(cursor).unwrap();
            times.extend(records.iter().map(|record| record.recorded_at));
        }
        assert_eq!(times, [3, 4]);
    }
}
