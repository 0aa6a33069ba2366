//! Tests of several components together, on a node without a network.

use std::fs;
use std::pin::pin;
use std::time::Duration;

use futures_util::{FutureExt, TryFutureExt};
use reelswarm_crypto::PieceLayout;
use reelswarm_crypto::ShareKind;
use reelswarm_crypto::{PieceSealer, SignedHash, hash_piece};
use reelswarm_log::{Author, Manifest, RemovalTarget};
use reelswarm_proto::transfer::TransferKind;

use crate::catalog::FileLookup;
use crate::replica::MAX_PRESENTED_ENTRY_COUNT;
use crate::test_node::{Admin, describe_file};
use crate::transfer::PreparedOutput;

#[tokio::test]
async fn fetch_from_an_offer_fails_if_the_share_has_another_size_or_kind() {
    for (size_bytes, kind) in [(1, ShareKind::File), (2, ShareKind::File), (1, ShareKind::Directory)] {
        let mut admin = Admin::new();
        let node = admin.admit_member().await;
        let transfers = &node.transfers;
        let (file_id, offer) = admin.offer_file(0);
        node.replica.receive_entries(offer.into_iter().collect());

        // The only piece is stored beforehand, so the fetch lacks nothing but the `Share`.
        let (file_key, layout) =
            (node.catalog.unwrap_file_key(file_id).unwrap().unwrap(), PieceLayout::new(1).unwrap());
        let mut piece = vec![b'x'; layout.ciphertext_len(0)];
        PieceSealer::new(&file_key).seal_piece(0, &mut piece);
        let signed_hash = SignedHash::sign(&admin.signing_key, file_id, layout, 0, hash_piece(&piece));
        let copy = node.copies.store().create_copy(file_id, layout).unwrap();
        copy.write_piece(0, &piece, signed_hash).unwrap();
        let output_path = node.root.path().join("output");
        let volume = crate::data_directory::ExpectedVolume::new(None, None);
        let mut fetch = pin!(transfers.prepare_output(file_id, output_path.clone(), volume));
        assert!(fetch.as_mut().now_or_never().is_none());

        let sealed_digest = file_key.seal_digest(blake3::hash(b"x").into());
        let (description, manifest) =
            (describe_file(size_bytes, kind), Manifest { root: copy.compute_manifest_root(), sealed_digest });
        let share = admin.author_entries(|author, rng| {
            author.share_file(file_id, &file_key, description, manifest, &[], rng).unwrap()
        });
        node.replica.receive_entries(share.into_iter().collect());
        let result = fetch.and_then(PreparedOutput::publish).await;
        if (size_bytes, kind) == (1, ShareKind::File) {
            result.unwrap();
            assert_eq!(fs::read(output_path).unwrap(), b"x");
        } else {
            assert!(result.unwrap_err().message.contains("differs from its offer"));
            assert!(!output_path.exists());
        }
    }
}

#[tokio::test]
async fn fetch_awaits_the_share_of_a_removed_device_for_a_limited_time() {
    let mut admin = Admin::new();
    let node = admin.admit_member().await;
    let transfers = &node.transfers;
    let file_id = admin.deliver_offers(&node, 1)[0];
    let file_key = node.catalog.unwrap_file_key(file_id).unwrap().unwrap();
    let root = blake3::hash(b"x").into();
    let (description, manifest) =
        (describe_file(1, ShareKind::File), Manifest { root, sealed_digest: file_key.seal_digest(root) });
    let share = admin
        .author_entries(|author, rng| author.share_file(file_id, &file_key, description, manifest, &[], rng).unwrap());
    let author = Author::new(&admin.log, &admin.signing_key, &admin.keyring).with_root_key(&admin.root_key);
    let removal = author.remove_target(RemovalTarget::Device(file_id.device())).unwrap();
    node.replica.receive_entries(removal.into_iter().collect());

    let arrival =
        node.replica.wait_until(|| matches!(node.catalog.get_file(file_id), FileLookup::Shared(_)).then_some(Ok(())));
    let mut fetch = pin!(transfers.run_until_withdrawn(file_id, arrival));
    let duration = Duration::from_millis(50);
    assert!(fetch.as_mut().now_or_never().is_none());
    node.catalog.wait_until_unavailable(file_id, TransferKind::Output, duration).await;

    let mut interruption = pin!(node.catalog.wait_until_unavailable(file_id, TransferKind::Output, 10 * duration));
    assert!(interruption.as_mut().now_or_never().is_none());
    node.replica.receive_entries(share.into_iter().collect());
    fetch.await.unwrap();
    assert!(tokio::time::timeout(12 * duration, interruption).await.is_err());
}

#[tokio::test]
async fn offer_that_precedes_its_rekey_awaits_the_key_instead_of_denying_access() {
    let mut admin = Admin::new();
    let node = admin.admit_member().await;
    let rekey = admin.author_entries(|author, rng| author.rotate_epoch(rng).unwrap());
    let (file_id, offer) = admin.offer_file(0);
    node.replica.receive_entries(offer.into_iter().collect());
    assert!(matches!(node.catalog.get_file(file_id), FileLookup::Offered(_)));
    assert!(matches!(node.catalog.unwrap_file_key(file_id), Ok(None)));
    node.replica.receive_entries(rekey.into_iter().collect());
    assert!(matches!(node.catalog.unwrap_file_key(file_id), Ok(Some(_))));
}

#[tokio::test]
async fn oversized_removal_proof_is_truncated_and_still_proves_the_removal() {
    let mut admin = Admin::new();
    let node = admin.admit_member().await;
    admin.author_entries(|author, _| author.remove_target(RemovalTarget::Device(node.replica.device_id())).unwrap());
    let mut proof = admin.log.list_removal_proof(node.replica.device_id());
    proof.extend((0..MAX_PRESENTED_ENTRY_COUNT).flat_map(|counter| admin.offer_file(counter).1));
    node.replica.receive_entries(proof.iter().cloned().collect());
    assert!(node.replica.is_removed());
    let stored_count = proof.iter().filter(|entry| node.replica.read_log(|log| log.contains_entry(entry.id()))).count();
    assert_eq!(stored_count, MAX_PRESENTED_ENTRY_COUNT);
}
