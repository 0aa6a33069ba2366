use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use reelswarm_crypto::{FileKey, PieceLayout, PieceSealer, RecipeKey, ShareNumber, SigningKey, hash_piece};

use crate::*;

fn generate_bytes(rng: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
}

fn find_matches(base: &[u8], source: &[u8]) -> Vec<Match> {
    let matcher = Matcher::new(base.to_vec(), SampleIndex::sample_base(&base.to_vec(), &|| false));
    let segments = (0..).step_by(SEGMENT_BYTES).zip(source.chunks(SEGMENT_BYTES));
    let matches = Vec::from_iter(segments.flat_map(|(offset, data)| matcher.match_segment(offset, data).unwrap()));
    assert!(matches.is_sorted_by(|left, right| left.offset + left.length <= right.offset));
    for &Match { offset, base_offset, length } in &matches {
        assert!(source[offset as usize..][..length as usize] == base[base_offset as usize..][..length as usize]);
    }
    matches
}

fn count_new_bytes(base: &[u8], source: &[u8]) -> u64 {
    source.len() as u64 - find_matches(base, source).iter().map(|range| range.length).sum::<u64>()
}

#[test]
fn insertion_and_reordered_parts_cost_only_the_inserted_bytes() {
    let mut rng = StdRng::seed_from_u64(1);
    let (base, inserted) = (generate_bytes(&mut rng, 12_000_000), generate_bytes(&mut rng, 70_001));
    let source = [&base[9_000_003..], &inserted, &base[17..3_000_000], &base[3_500_000..9_000_000]].concat();
    assert!(count_new_bytes(&base, &source) <= inserted.len() as u64);
}

/// Each frame has a header of a new length, so no match extends over two frames, and most frames have no sample.
#[test]
fn moved_frames_with_changed_headers_cost_only_the_headers() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut frames = Vec::from_iter((0..400).map(|_| generate_bytes(&mut rng, 20_000)));
    let mut pack_frames = |frames: &[Vec<u8>]| {
        let add_header = |frame: &Vec<u8>| {
            let header_bytes = rng.random_range(10..100);
            [generate_bytes(&mut rng, header_bytes), frame.clone()].concat()
        };
        Vec::from_iter(frames.iter().flat_map(add_header))
    };
    let base = pack_frames(&frames);
    frames = frames.chunks(40).rev().flatten().cloned().collect();
    assert!(count_new_bytes(&base, &pack_frames(&frames)) < 400 * 100);
}

#[test]
fn selector_prefers_the_most_similar_candidate_and_refuses_an_unrelated_one() {
    let mut rng = StdRng::seed_from_u64(3);
    let (source, unrelated) = (generate_bytes(&mut rng, 8_000_000), generate_bytes(&mut rng, 8_000_000));
    let mix_files = |common_bytes: usize| [&unrelated[common_bytes..], &source[..common_bytes]].concat();
    let mut selector = BaseSelector::new(&source, &|| false);
    let results =
        [0, 2_500_000, 7_500_000, 7_000_000].map(|bytes| selector.evaluate_candidate(&mix_files(bytes), &|| false));
    assert_eq!(results, [false, true, true, false]);
    let zeros = vec![0; 8_000_000];
    assert!(!BaseSelector::new(&zeros, &|| false).evaluate_candidate(&zeros, &|| false));
}

/// The second piece of a share, which has two gaps.
struct Fixture {
    signing_key: SigningKey,
    file_keys: [FileKey; 2],
    codec: RecipeCodec,
    base: Vec<u8>,
    ciphertext: Vec<u8>,
    recipe: Recipe,
    gaps: Vec<u8>,
}

impl Fixture {
    fn new(rng: &mut StdRng) -> Self {
        let (signing_key, file_keys) = (SigningKey::generate(rng), [(); 2].map(|()| FileKey::generate(rng)));
        let file_id =
            file_keys[0].compute_file_id(ShareNumber { device: signing_key.device_id(), run_id: 0, counter: 0 });
        let (base, [first_end, gap_bytes]) =
            (generate_bytes(rng, 60_000), [17_000..18_000, 1..40].map(|range| rng.random_range(range)));
        let gaps = [gap_bytes, 333].map(|length| generate_bytes(rng, length));
        let source = [&base[..first_end], &gaps[0], &base[20_000..30_000], &gaps[1], &base[31_000..]].concat();
        let layout = PieceLayout::new(source.len() as u64).unwrap();
        let mut ciphertext = source[layout.piece_bytes()..][..layout.ciphertext_len(1)].to_vec();
        PieceSealer::new(&file_keys[0]).seal_piece(1, &mut ciphertext);
        let recipe = Recipe::new(layout, 1, hash_piece(&ciphertext), &find_matches(&base, &source)).unwrap();
        let mut gaps = vec![0; recipe.count_gap_bytes()];
        recipe.extract_gaps(&ciphertext, &mut gaps);
        let codec = RecipeCodec { file_id, layout, key: RecipeKey::new(&file_keys[0], &file_keys[1]) };
        Self { signing_key, file_keys, codec, base, ciphertext, recipe, gaps }
    }

    fn rebuild_piece(&self, recipe: &Recipe, gaps: &[u8]) -> Result<Vec<u8>, RecipeError> {
        let builder = PieceBuilder::new(&self.file_keys[0], self.base.clone());
        Ok(builder.rebuild_piece(1, recipe, gaps, vec![0; self.ciphertext.len()])?.into_ciphertext())
    }
}

#[test]
fn rebuilt_piece_equals_the_sealed_one_at_every_alignment() {
    for seed in 0..50 {
        let fixture = Fixture::new(&mut StdRng::seed_from_u64(seed));
        let sealed = fixture.codec.seal_recipe(&fixture.signing_key, 1, &fixture.recipe);
        let recipe = fixture.codec.verify_recipe(1, &sealed).unwrap();
        assert!(fixture.gaps.len() < 400, "seed={seed}");
        assert_eq!(fixture.rebuild_piece(&recipe, &fixture.gaps).unwrap(), fixture.ciphertext, "seed={seed}");
    }
}

#[test]
fn changed_gap_or_base_yields_no_piece() {
    let mut fixture = Fixture::new(&mut StdRng::seed_from_u64(4));
    assert!(matches!(fixture.rebuild_piece(&fixture.recipe, &fixture.gaps[1..]), Err(RecipeError::GapLength { .. })));
    let mut gaps = fixture.gaps.clone();
    gaps[0] ^= 1;
    assert!(matches!(fixture.rebuild_piece(&fixture.recipe, &gaps), Err(RecipeError::HashMismatch)));
    fixture.base[25_000] ^= 1;
    assert!(matches!(fixture.rebuild_piece(&fixture.recipe, &fixture.gaps), Err(RecipeError::HashMismatch)));
    fixture.base.truncate(25_000);
    assert!(matches!(fixture.rebuild_piece(&fixture.recipe, &fixture.gaps), Err(RecipeError::Malformed)));
}

#[test]
fn recipe_needs_both_keys_its_index_and_the_sharers_signature() {
    let mut rng = StdRng::seed_from_u64(5);
    let Fixture { signing_key, file_keys: [file_key, base_key], codec, recipe, .. } = Fixture::new(&mut rng);
    let (sealed, other_key, member_key) =
        (codec.seal_recipe(&signing_key, 1, &recipe), FileKey::generate(&mut rng), SigningKey::generate(&mut rng));
    let device_id = member_key.device_id();
    for (first, second) in
        [(&file_key, &other_key), (&other_key, &base_key), (&file_key, &file_key), (&base_key, &file_key)]
    {
        let other_codec = RecipeCodec { key: RecipeKey::new(first, second), ..codec };
        assert!(matches!(other_codec.verify_recipe(1, &sealed), Err(RecipeError::NotAuthentic)));
        assert!(!codec.key.verify_proof(device_id, other_codec.key.compute_proof(device_id)));
    }
    assert!(codec.key.verify_proof(device_id, codec.key.compute_proof(device_id)));
    assert!(!codec.key.verify_proof(device_id, codec.key.compute_proof(signing_key.device_id())));
    assert!(codec.verify_recipe(0, &sealed).is_err());
    assert!(codec.verify_recipe(1, &codec.seal_recipe(&member_key, 1, &recipe)).is_err());
    let results = [&signing_key, &member_key]
        .map(|key| verify_base(codec.file_id, codec.file_id, &sign_base(key, codec.file_id, codec.file_id)));
    assert_eq!(results, [true, false]);
}

#[test]
fn mutated_recipe_with_a_valid_signature_yields_an_error_or_the_right_piece() {
    let mut rng = StdRng::seed_from_u64(6);
    let (fixture, mut decoded_count) = (Fixture::new(&mut rng), 0);
    for _ in 0..3000 {
        let mut encoded = fixture.recipe.encode();
        let (start, length) = (rng.random_range(30..encoded.len()), rng.random_range(0..3));
        let bytes = if rng.random_bool(0.1) { vec![0xff; 9] } else { generate_bytes(&mut rng, length) };
        encoded.splice(start..=start, bytes);
        let sealed = fixture.codec.seal_bytes(&fixture.signing_key, 1, encoded);
        let Ok(recipe) = fixture.codec.verify_recipe(1, &sealed) else { continue };
        decoded_count += 1;
        let mut gaps = vec![0; recipe.count_gap_bytes()];
        recipe.extract_gaps(&fixture.ciphertext, &mut gaps);
        assert!(fixture.rebuild_piece(&recipe, &gaps).ok().is_none_or(|piece| piece == fixture.ciphertext));
    }
    assert!(decoded_count > 100, "decoded_count={decoded_count}");
}
