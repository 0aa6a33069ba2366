//! `demo`: one share, fetched by every node of a local group and checked against the source.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use futures_util::future::{select_all, try_join_all};
use reelswarm_node::api::messages::{FetchFile, FileId, GetShareStatus, LocalPath, Seconds, ShareFile};
use reelswarm_node::sharing::ShareState;
use reelswarm_node::{ErrorKind, MIN_SAVING_MEMBER_COUNT, NodeError};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

use super::CommandResult;
use super::demo_group::{DemoGroup, DemoNode};
use crate::arguments::DemoArguments;
use crate::output::table::{render_fields, render_table};
use crate::output::text::{format_size, format_variant};
use crate::output::{Failure, Format, print_diagnostic};

/// Every node has the file when this wait starts, so no piece has to cross the network.
const SAVED_TIMEOUT: Seconds = Seconds(Duration::from_secs(60));

#[derive(Serialize)]
struct DemoReport {
    node_count: usize,
    verified_count: usize,
    file_id: FileId,
    size_bytes: u64,
    digest: String,
    state: ShareState,
    reason: Option<String>,
    nodes: Vec<NodeReport>,
}

#[derive(Serialize)]
struct NodeReport {
    member: String,
    site: &'static str,
    data_directory: LocalPath,
    process_id: u32,
    output_path: LocalPath,
    /// From the share request to this node's published output.
    elapsed_seconds: f64,
    is_verified: bool,
}

pub async fn run_demo(arguments: DemoArguments, format: Format) -> CommandResult {
    let signals = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
    let mut signals = signals.into_iter().collect::<io::Result<Vec<_>>>().map_err(NodeError::other)?;
    tokio::select! {
        result = run_group(arguments, format) => result,
        _ = select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))) => {
            Err(NodeError::other("the demo was interrupted; its daemons and files were removed").into())
        }
    }
}

async fn run_group(arguments: DemoArguments, format: Format) -> CommandResult {
    if let Some(path) = arguments.file.as_deref().filter(|path| !path.is_file()) {
        return Err(
            NodeError::new(ErrorKind::Usage, format!("--file {path:?} must be an existing regular file")).into()
        );
    }
    print_diagnostic(&format!("Starting {} daemons on this machine", arguments.nodes));
    let group = DemoGroup::start(arguments.nodes.into()).await?;
    let source_path = match arguments.file {
        Some(path) => path,
        None => generate_source(&group.path().join("demo-cut.bin"), arguments.size)
            .map_err(|error| NodeError::from_io("cannot generate the demo's file", error))?,
    };
    print_diagnostic(&format!("Sharing {} and fetching it on every node", source_path.display()));
    let report = deliver_file(&group.nodes, source_path).await?;
    if report.verified_count < report.node_count {
        let message = format!("only {} of {} outputs match the source", report.verified_count, report.node_count);
        return Err(Failure::with_partial_result(NodeError::other(message), &report));
    }
    let instructions = if arguments.keep { render_instructions(&group) } else { String::new() };
    format.print_result(&report, |report| render_report(report) + &instructions)?;
    if arguments.keep {
        group.detach_daemons();
    }
    Ok(())
}

async fn deliver_file(nodes: &[DemoNode], path: LocalPath) -> Result<DemoReport, NodeError> {
    let (size_bytes, digest) = hash_file(&path)?;
    let sharer = &nodes[0].client;
    let start_time = Instant::now();
    let request = ShareFile {
        recipients: Vec::new(),
        project: None,
        everyone: false,
        path,
        name: None,
        tags: Vec::new(),
        copy_count: None,
        follow_links: false,
        replaces: None,
        timeout_seconds: None,
    };
    let file_id = sharer.send_request(request).await?.file_id;
    let mut reports = try_join_all(nodes.iter().map(|node| fetch_output(node, file_id, start_time))).await?;
    let should_wait = nodes.len() >= MIN_SAVING_MEMBER_COUNT;
    let request = GetShareStatus { file: file_id.to_string(), should_wait, timeout_seconds: Some(SAVED_TIMEOUT) };
    let status = sharer.send_request(request).await?;
    for report in &mut reports {
        report.is_verified = hash_file(&report.output_path)? == (size_bytes, digest);
    }
    Ok(DemoReport {
        node_count: nodes.len(),
        verified_count: reports.iter().filter(|report| report.is_verified).count(),
        file_id,
        size_bytes,
        digest: digest.to_string(),
        state: status.state,
        reason: status.reason,
        nodes: reports,
    })
}

async fn fetch_output(node: &DemoNode, file_id: FileId, start_time: Instant) -> Result<NodeReport, NodeError> {
    let path = LocalPath::resolve(node.directory.path().with_extension("output")).map_err(NodeError::other)?;
    let output = node
        .client
        .send_request(FetchFile {
            include: Vec::new(),
            latest: false,
            file: file_id.to_string(),
            path,
            should_write_mhl: false,
            timeout_seconds: None,
            ticket_id: None,
        })
        .await?;
    Ok(NodeReport {
        member: node.member.clone(),
        site: node.site,
        data_directory: LocalPath::resolve(node.directory.path()).map_err(NodeError::other)?,
        process_id: node.process.id(),
        output_path: output.path,
        elapsed_seconds: start_time.elapsed().as_secs_f64(),
        is_verified: false,
    })
}

fn generate_source(path: &Path, size_bytes: u64) -> io::Result<LocalPath> {
    let mut random_bytes = blake3::Hasher::new_keyed(&rand::random()).finalize_xof().take(size_bytes);
    let mut writer = BufWriter::with_capacity(1 << 20, File::create_new(path)?);
    io::copy(&mut random_bytes, &mut writer)?;
    writer.flush()?;
    LocalPath::resolve(path)
}

/// Returns the size and the digest of the file at `path`.
fn hash_file(path: &Path) -> Result<(u64, blake3::Hash), NodeError> {
    let mut hasher = blake3::Hasher::new();
    let result = File::open(path).and_then(|file| hasher.update_reader(file));
    result.map_err(|error| NodeError::from_io(format!("cannot read {path:?}"), error))?;
    Ok((hasher.count(), hasher.finalize()))
}

fn render_report(report: &DemoReport) -> String {
    let rows = report.nodes.iter().map(|node| {
        let result = if node.is_verified { "verified" } else { "mismatch" };
        [node.member.clone(), node.site.to_owned(), format!("{:.2} s", node.elapsed_seconds), result.to_owned()]
    });
    let fields = [
        ("Verified", format!("{} of {} nodes", report.verified_count, report.node_count)),
        ("Size", format_size(report.size_bytes)),
        ("BLAKE3", report.digest.clone()),
        ("Share", format_variant(report.state)),
    ];
    let summary = render_fields(fields.into_iter().chain(report.reason.clone().map(|reason| ("Reason", reason))));
    format!("\n{}\n\n{summary}", render_table(["NODE", "SITE", "SINCE SHARE", "OUTPUT"], rows, ""))
}

fn render_instructions(group: &DemoGroup) -> String {
    let process_ids: Vec<_> = group.nodes.iter().map(|node| node.process.id().to_string()).collect();
    format!(
        "\n\nThe group is still running. To use a node:\n  reelswarm --data-dir {:?} list\n\
         To stop the group:\n  kill {} && rm -r {:?}",
        group.nodes[0].directory.path(),
        process_ids.join(" "),
        group.path()
    )
}
