use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

fn parse_config(extra_lines: &str) -> Result<Config, String> {
    let text = format!("site = \"london\"\nlisten = \"127.0.0.1:7400\"\n{extra_lines}");
    Config::parse_text(&text)
}

fn uncomment_template() -> String {
    TEMPLATE
        .lines()
        .filter(|line| line.contains(" = ") || line.contains("[["))
        .flat_map(|line| [&line[2..], "\n"])
        .collect()
}

#[test]
fn sizes_are_decimal_or_binary_and_need_a_unit() {
    for (text, expected) in [
        ("500GB", 500_000_000_000),
        ("1.5 TiB", 3 << 39),
        ("0.125 Gigabytes", 125_000_000),
        ("1.5000 kB", 1500),
        ("2\u{a0}tb", 2_000_000_000_000),
    ] {
        assert_eq!(parse_size(text), Ok(expected), "{text}");
    }
    for text in ["500", "1,500 GB", "1.500 GB", "-1 GB", "GB", "", "5 Gbit", "99999 EB"] {
        assert!(parse_size(text).is_err(), "{text}");
    }
}

#[test]
fn rates_distinguish_bits_from_bytes() {
    for text in [
        "200 Mbit/s",
        "200Mbps",
        "200 mbps",
        "200 Mb/s",
        "0.2 Gbits/sec",
        "25 MB/s",
        "25MBps",
        "25 mbyte / s",
        "200 megabits per second",
    ] {
        assert_eq!(parse_rate(text), Ok(25_000_000), "{text}");
    }
    for text in ["25 mb/s", "25 MBPS", "200", "200 M/s", "25 MB", "0 MB/s"] {
        assert!(parse_rate(text).is_err(), "{text}");
    }
}

#[test]
fn durations_need_an_unambiguous_unit() {
    for (text, seconds) in [("90s", 90), ("1h 30m", 5400), ("1.5 Hours", 5400), ("7 days", 604_800)] {
        assert_eq!(parse_duration(text), Ok(Duration::from_secs(seconds)), "{text}");
    }
    for text in ["7", "30M", "1,5 h", "1 2 days", "-1s", ""] {
        assert!(parse_duration(text).is_err(), "{text}");
    }
}

#[test]
fn errors_name_the_line() {
    let lines = [
        "qouta = \"1 TB\"",
        "quota = 500",
        "grace_period = \"604.800 s\"",
        "quota = 500 GB",
        "quota = true",
        "storage_role = \"server\"",
        "advertise = \"0.0.0.0\"",
        "advertise = \"https://example.com\"",
        "advertise = \"example.com:0\"",
        "port = 0",
        "networks = [\"10.20.1.5/16\"]",
        "scrub_interval = \"0s\"",
        "store_directory = \"~/store\"",
        "site = \"paris\"",
    ];
    for line in lines {
        let error = parse_config(line).unwrap_err();
        assert!(error.contains("line 3") && error.contains(line), "{error}");
    }
}

#[test]
fn errors_name_typographic_characters() {
    for (line, expected) in [("quota = “1 TB”", "U+201C"), ("quota\u{a0}= \"1 TB\"", "U+00A0")] {
        assert!(parse_config(line).unwrap_err().contains(expected), "{line}");
    }
}

#[test]
fn storage_role_ignores_case() {
    assert_eq!(parse_config("storage_role = \"Storage\"").unwrap().storage_role, StorageRole::Storage);
}

#[test]
fn advertised_port_defaults_to_the_listen_port() {
    for (text, expected) in
        [("vault.example.com", "vault.example.com:7400"), ("192.0.2.1:80", "192.0.2.1:80"), ("::1", "[::1]:7400")]
    {
        let config = parse_config(&format!("advertise = {text:?}")).unwrap();
        assert_eq!(config.get_advertised_address().unwrap(), expected);
    }
}

#[test]
fn template_examples_are_valid_and_show_the_default_delays() {
    let (example, default) = (parse_config(&uncomment_template()).unwrap(), parse_config("").unwrap());
    assert_eq!((example.quota_bytes, example.wan_bytes_per_second), (Some(500_000_000_000), Some(25_000_000)));
    let get_delays = |config: &Config| {
        (config.repair_delay, config.storage_repair_delay, config.grace_period, config.scrub_interval)
    };
    assert_eq!(get_delays(&example), get_delays(&default));
}

#[test]
fn initial_file_escapes_the_site_and_normalizes_its_spaces() {
    let (_, config) = Config::render_initial(" São\u{a0}\"P\" \\ #1", Listen::Port(7400), None, None, &[]).unwrap();
    assert_eq!(config.site, "São \"P\" \\ #1");
}

#[test]
fn mutated_files_give_an_error_or_valid_values() {
    let (sample, mut rng) = (uncomment_template().chars().collect::<Vec<_>>(), StdRng::seed_from_u64(1));
    let alphabet: Vec<char> = "0199.,-:/\"=[] \nbBiMsé\u{a0}\0".chars().collect();
    let mut valid_count = 0;
    for _ in 0..5000 {
        let mut text = sample.clone();
        let index = rng.random_range(0..text.len());
        text.splice(index..=index, (0..rng.random_range(0..6)).map(|_| *alphabet.choose(&mut rng).unwrap()));
        if let Ok(config) = parse_config(&String::from_iter(text)) {
            assert!(!config.scrub_interval.is_zero() && config.scrub_rate != ScrubRate::Fixed(Some(0)));
            valid_count += 1;
        }
    }
    assert!(valid_count > 0);
}
