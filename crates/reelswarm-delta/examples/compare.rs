//! `compare BASE SOURCE` prints how many bytes of `SOURCE` a delta transfer sends, and the time of each step.

use std::time::Instant;

use reelswarm_delta::{BaseSelector, Matcher, SEGMENT_BYTES, SampleIndex};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let files: Vec<Vec<u8>> = std::env::args().skip(1).map(std::fs::read).collect::<Result<_, _>>()?;
    let [base, source] = <[_; 2]>::try_from(files).or(Err("expected BASE and SOURCE"))?;
    let start_time = Instant::now();
    let is_selected = BaseSelector::new(&source, &|| false).evaluate_candidate(&base, &|| false);
    let samples = SampleIndex::sample_base(&base, &|| false);
    let (matcher, sampling_time, mut matches) = (Matcher::new(base, samples), start_time.elapsed(), Vec::new());
    for (offset, data) in (0..).step_by(SEGMENT_BYTES).zip(source.chunks(SEGMENT_BYTES)) {
        matches.extend(matcher.match_segment(offset, data)?);
    }
    let gap_bytes = source.len() as u64 - matches.iter().map(|range| range.length).sum::<u64>();
    let (match_count, matching_time) = (matches.len(), start_time.elapsed() - sampling_time);
    println!("is_selected={is_selected} gap_bytes={gap_bytes} match_count={match_count}");
    println!("sampling_time={sampling_time:.2?} matching_time={matching_time:.2?}");
    Ok(())
}
