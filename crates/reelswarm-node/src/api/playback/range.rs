//! The `Range` header of a request.

use std::ops::Range;

use http_range_header::parse_range_header;

/// Returns non-empty offsets that end within `size_bytes`. No player asks for several ranges at once.
pub fn parse_range(header: &[u8], size_bytes: u64) -> Result<Range<u64>, String> {
    let parse_ranges = || parse_range_header(str::from_utf8(header).ok()?).ok()?.validate(size_bytes).ok();
    match parse_ranges().as_deref() {
        Some([range]) if !range.is_empty() && *range.end() < size_bytes => Ok(*range.start()..range.end() + 1),
        _ => {
            Err(format!("the Range header must be one range that starts within {size_bytes} bytes, such as bytes=0-99"))
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn ranges_follow_rfc_9110() {
        for (header, expected) in
            [("0-0", 0..1), ("10-", 10..100), ("90-500", 90..100), ("-1", 99..100), ("-500", 0..100)]
        {
            assert_eq!(parse_range(format!("bytes={header}").as_bytes(), 100), Ok(expected), "{header}");
        }
    }

    #[test]
    fn random_header_gives_an_error_or_offsets_within_the_file() {
        let parts = ["0", "7", "99", "100", "18446744073709551615", "-", "-", "-", ",", " ", "+", "=", "é", "bytes="];
        let (mut rng, mut valid_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let text = String::from_iter((0..rng.random_range(0..6)).map(|_| *parts.choose(&mut rng).unwrap()));
            let (mut header, size_bytes) =
                (format!("bytes={text}").into_bytes(), *[0, 1, 100].choose(&mut rng).unwrap());
            if let Some(byte) = header.get_mut(rng.random_range(0..100)) {
                *byte = rng.random();
            }
            if let Ok(range) = parse_range(&header, size_bytes) {
                assert!(
                    range.start < range.end && range.end <= size_bytes,
                    "{header:?} gives {range:?} of {size_bytes}"
                );
                valid_count += 1;
            }
        }
        assert!(valid_count > 1000, "valid_count={valid_count}");
    }
}
