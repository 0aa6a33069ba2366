//! A module of the daemon may use only the modules of lower layers.

use std::fs;
use std::path::{Path, PathBuf};

/// From the lowest layer to the highest. `docs/architecture.md` describes them.
const LAYERS: &[&[&str]] = &[
    &["text", "wall_clock", "quantity", "tasks", "accept_retry"],
    &["error"],
    &["blocking", "name_pattern", "network", "sites"],
    &["local_path", "transport"],
    &["data_directory"],
    &["config"],
    &["replica"],
    &["rpc"],
    &["catalog"],
    &["copies", "file_events"],
    &["audit", "sharing"],
    &["admission", "transfer"],
    &["retention", "setup"],
    &["removal"],
    &["fleet", "jobs"],
    &["automation"],
    &["delivery"],
    &["api"],
    &["daemon"],
    &["test_node"],
];

fn find_layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|modules| modules.contains(&module))
}

/// Returns the first segment of each path in `source` that begins with `prefix`. Comments and tests do not count.
fn list_used_modules(source: &str, prefix: &str) -> Vec<String> {
    let lines = source.lines().take_while(|line| *line != "mod tests {");
    let code = Vec::from_iter(lines.filter(|line| !line.trim_start().starts_with("//"))).join(" ");
    let read_segment = |text: &str| text.trim().chars().take_while(|&c| c.is_alphanumeric() || c == '_').collect();
    let list_segments = |path: &str| match path.strip_prefix('{') {
        Some(group) => group.split(';').next().unwrap_or(group).split(',').map(read_segment).collect(),
        None => vec![read_segment(path)],
    };
    code.split(prefix).skip(1).flat_map(list_segments).filter(|segment: &String| !segment.is_empty()).collect()
}

/// `path` is relative to `src`.
fn list_violations(path: &Path, source: &str) -> Vec<String> {
    let module = path.iter().next().unwrap().to_str().unwrap().trim_end_matches(".rs");
    let layer = find_layer(module).unwrap_or_else(|| panic!("add the module {module:?} to `LAYERS`"));
    let depth = path.iter().count() - usize::from(path.ends_with("mod.rs"));
    let used_modules = ["crate::".to_owned(), "super::".repeat(depth)].map(|prefix| list_used_modules(source, &prefix));
    // A name without a layer is a re-export of `lib.rs`, which could come from any layer.
    let is_refused = |used: &String| used != module && find_layer(used).is_none_or(|used_layer| used_layer >= layer);
    used_modules.concat().into_iter().filter(is_refused).map(|used| format!("{} uses {used}", path.display())).collect()
}

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_dir() {
        fs::read_dir(path).unwrap().flat_map(|entry| list_files(entry.unwrap().path())).collect()
    } else {
        vec![path]
    }
}

#[test]
fn modules_use_only_lower_layers() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut violations = Vec::new();
    for path in list_files(root.clone()) {
        let name = path.file_name().unwrap().to_str().unwrap();
        if name.ends_with(".rs") && name != "lib.rs" && !name.ends_with("tests.rs") {
            violations.extend(list_violations(path.strip_prefix(&root).unwrap(), &fs::read_to_string(&path).unwrap()));
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn every_form_of_an_upward_path_is_found() {
    for (path, source, expected) in [
        ("rpc/client.rs", "use crate::replica::ReplicaHandle;\nuse super::Survey;\nuse crate::rpc::Ping;", None),
        ("rpc/client.rs", "// crate::api\nmod tests {\n    use crate::api::Client;\n}", None),
        ("rpc/client.rs", "use crate::fleet::Fleet;", Some("fleet")),
        ("rpc/client.rs", "use crate::{\n    error,\n    jobs,\n};", Some("jobs")),
        ("rpc/client.rs", "fn run() { super::super::api::serve() }", Some("api")),
        ("rpc/mod.rs", "use super::catalog::Catalog;", Some("catalog")),
        ("copies/mod.rs", "use crate::file_events::EventLog;", Some("file_events")),
        ("text.rs", "use crate::run_daemon;", Some("run_daemon")),
    ] {
        let expected = Vec::from_iter(expected.map(|module| format!("{path} uses {module}")));
        assert_eq!(list_violations(Path::new(path), source), expected, "source={source:?}");
    }
}
