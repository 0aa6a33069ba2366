//! Verification of encoded entries: invalid input, fuzzing and the documented test vectors.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::*;
use reelswarm_log::*;

use crate::history::generate_history;
use crate::support::{ADMIN, Group, PINNED, describe_file};

const PAYLOAD_OFFSET: usize = 65;

fn get_payload_bytes(entry: &VerifiedEntry) -> Vec<u8> {
    entry.as_bytes()[PAYLOAD_OFFSET..entry.as_bytes().len() - Signature::LENGTH].to_vec()
}

/// Changes, inserts or deletes one byte, or truncates `bytes`.
fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut StdRng) {
    let index = rng.random_range(0..bytes.len());
    match rng.random_range(0..6) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index, rng.random()),
        2 => _ = bytes.remove(index),
        _ => bytes[index] ^= rng.random_range(1..=u8::MAX),
    }
}

#[test]
fn batch_and_single_verification_reject_the_same_mutated_and_random_bytes() {
    let mut group = generate_history(1, 200, 0.1);
    let valid: Vec<&[u8]> = group.history.iter().map(VerifiedEntry::as_bytes).collect();
    assert!(verify_entries(&valid, group.group_id, &mut group.rng).iter().all(Result::is_ok));
    for _ in 0..1_000 {
        let original = valid.choose(&mut group.rng).unwrap().to_vec();
        let mut mutated = original.clone();
        mutate_bytes(&mut mutated, &mut group.rng);
        let random = (0..group.rng.random_range(0..300)).map(|_| group.rng.random()).collect();
        let batch = [mutated, original, random];
        let results = verify_entries(&batch, group.group_id, &mut group.rng);
        assert_eq!(results.iter().map(Result::is_ok).collect::<Vec<_>>(), [false, true, false]);
        assert_eq!(results[0], verify_entry(&batch[0], group.group_id));
    }
}

#[test]
fn correctly_signed_mutations_fold_deterministically() {
    let mut group = generate_history(2, 200, 0.1);
    let originals = group.history.clone();
    for _ in 0..2_000 {
        let original = originals.choose(&mut group.rng).unwrap();
        let node = group.nodes.iter().find(|node| node.device_id == original.author());
        let mut payload = get_payload_bytes(original);
        mutate_bytes(&mut payload, &mut group.rng);
        let signing_key = node.map_or(&group.root_key, |node| &node.signing_key);
        let bytes = sign_envelope(signing_key, 1, group.group_id, &payload);
        group.history.extend(verify_entry(&bytes, group.group_id));
    }
    let accepted_count = group.history.len() - originals.len();
    assert!((200..1_800).contains(&accepted_count), "{accepted_count} of 2,000 mutations were accepted");
    let log = group.fold_history();
    let keyring = Keyring::new(group.nodes[ADMIN].device_id, group.nodes[ADMIN].agreement_key.clone());
    assert!(keyring.count_uncovered_devices(&log) <= log.current_device_count());
    for file in log.list_files() {
        if let Some(file_key) = keyring.unwrap_file_key(&log, file.file_id) {
            assert_eq!(file_key.expose_secret(), group.file_keys[&file.file_id].expose_secret());
        }
    }
}

#[test]
fn other_group_squatted_unsigned_and_non_canonical_entries_are_rejected() {
    let mut group = Group::new(3, 2);
    let other_group = Group::new(4, 0);
    let file_id = group.share_file(1);
    let share = group.history.last().unwrap();
    let payload = get_payload_bytes(share);
    let verify_payload = |index: usize, payload: &[u8]| {
        verify_entry(&sign_envelope(&group.nodes[index].signing_key, 1, group.group_id, payload), group.group_id)
    };
    assert_eq!(verify_payload(1, &payload).as_ref(), Ok(share));
    assert_eq!(verify_payload(2, &payload), Err(EntryError::ForeignFile { author: group.nodes[2].device_id, file_id }));
    assert_eq!(verify_payload(1, &[&payload[..], &[0]].concat()), Err(EntryError::NotCanonical));
    let overlong_tag = [&[payload[0] | 0x80, 0], &payload[1..]].concat();
    assert_eq!(verify_payload(1, &overlong_tag), Err(EntryError::NotCanonical));
    assert!(verify_payload(1, &get_payload_bytes(&group.history[0])).is_err(), "expected a second Genesis to fail");

    let unsigned = [&share.as_bytes()[..PAYLOAD_OFFSET], &payload, &[0; Signature::LENGTH]].concat();
    assert_eq!(verify_entry(&unsigned, group.group_id), Err(EntryError::InvalidSignature { signer: share.author() }));
    // A second signature of one body has the same ID, so the log treats it as a duplicate.
    let resigned = VerifiedEntry::from_trusted_bytes(&unsigned).unwrap();
    assert!(matches!(group.nodes[1].log.clone().insert(resigned), InsertOutcome::Duplicate));
    for entry in &other_group.history {
        assert!(matches!(verify_entry(entry.as_bytes(), group.group_id), Err(EntryError::OtherGroup { .. })));
        assert!(matches!(Log::new(group.group_id).insert(entry.clone()), InsertOutcome::OtherGroup));
    }
}

#[test]
fn limit_errors_name_the_field() {
    let mut group = Group::new(5, 0);
    let (file_id, _) = group.allocate_file(ADMIN);
    let signing_key = &group.nodes[ADMIN].signing_key;
    let build_offer = |description| Payload::Offer { file_id, description, wraps: Wraps::default() };
    let Some(Payload::Admit(mut admit)) = group.history[1].decode_payload() else { panic!("expected an Admit") };
    admit.request.agreement_key = AgreementPublicKey::from_bytes([0; 32]);
    let weak_agreement_key = Payload::Admit(admit.clone());
    admit.request.device_id = DeviceId::from_bytes([0; 32]);
    admit.epoch.wraps.devices[0].0 = admit.request.device_id;
    let too_many_wraps = Wraps { epochs: vec![], devices: vec![admit.epoch.wraps.devices[0]; MAX_DIRECT_WRAPS + 1] };
    for (payload, expected) in [
        (build_offer(describe_file("")), "file name has length 0, expected 1 to 1024"),
        (build_offer(describe_file(&"x".repeat(1025))), "file name has length 1025"),
        (build_offer(FileDescription { size_bytes: u64::MAX, ..describe_file("x") }), "file size is invalid"),
        (build_offer(FileDescription { copy_count: 1, ..describe_file("x") }), "copy count is invalid"),
        (build_offer(FileDescription { tags: vec!["x".into(); 33], ..describe_file("x") }), "tag list has length 33"),
        (Payload::Grant { file_id, wraps: too_many_wraps }, "direct wrap list has length 33"),
        (Payload::DeviceInfo { version: 0, info: DeviceInfo::default() }, "site has length 0"),
        (weak_agreement_key, "agreement key is invalid"),
        (Payload::Admit(admit), "device key is invalid"),
    ] {
        let message = sign_entry(signing_key, group.group_id, &payload).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
    let oversized = sign_envelope(signing_key, 2, group.group_id, &vec![0; MAX_ENTRY_BYTES]);
    assert!(matches!(verify_entry(&oversized, group.group_id), Err(EntryError::InvalidLength { field: "entry", .. })));
}

#[test]
fn unknown_version_is_retained_without_changing_the_index() {
    let mut group = Group::new(6, 1);
    let mut log = group.fold_history();
    let expected_digest = log.compute_index_digest();
    let bytes = sign_envelope(&group.nodes[1].signing_key, ENTRY_VERSION + 1, group.group_id, &[0, 1, 2]);
    let entry = verify_entry(&bytes, group.group_id).unwrap();
    assert_eq!(entry.kind(), EntryKind::Unknown);
    assert!(matches!(log.insert(entry.clone()), InsertOutcome::Applied(_)));
    assert_eq!(log.get_entry(entry.id()).unwrap().as_bytes(), bytes);
    assert_eq!((log.needs_upgrade(), log.compute_index_digest()), (true, expected_digest));
}

/// Builds one entry of each kind from constants.
fn build_test_vectors() -> Vec<VerifiedEntry> {
    let (root_key, device_key) = (SigningKey::from_secret([1; 32]), SigningKey::from_secret([2; 32]));
    let device_id = device_key.device_id();
    let genesis = Payload::Genesis(Genesis { group_name: "post".into() });
    let genesis = sign_entry(&root_key, GroupId::from_bytes([0; 32]), &genesis).unwrap();
    let group_id = genesis.group_id();

    let invitation = Invitation::Member { name: "ada".into(), role: Role::Admin };
    let request = JoinRequest::sign(
        &device_key,
        AgreementKey::from_secret([3; 32]).public_key(),
        group_id,
        device_id,
        invitation,
    );
    let wraps = Wraps { epochs: vec![], devices: vec![(device_id, DirectWrap::from_bytes([4; 80]))] };
    let epoch = Epoch { commitment: Digest::from_bytes([5; 32]), wraps };
    let token_id = reelswarm_log::TokenId::from_bytes([10; 32]);
    let admit = Admit {
        request,
        epoch: epoch.clone(),
        inherited_epochs: vec![],
        inherited_files: vec![],
        token_id: Some(token_id),
    };
    let admit = sign_entry(&root_key, group_id, &Payload::Admit(admit)).unwrap();

    let number = ShareNumber { device: device_id, run_id: 300, counter: 1 };
    let file_id = FileId::new(Digest::from_bytes([6; 32]), number);
    let wraps = Wraps { epochs: vec![(admit.id(), EpochWrap::from_bytes([7; 80]))], devices: vec![] };
    let manifest = Manifest { root: Digest::from_bytes([8; 32]), sealed_digest: SealedDigest::from_bytes([9; 48]) };
    let info = DeviceInfo {
        site: "oslo".into(),
        addresses: vec!["192.0.2.1:7000".into()],
        is_storage: true,
        ..DeviceInfo::default()
    };
    let payloads = [
        Payload::Remove(Remove {
            target: RemovalTarget::Device(device_id),
            survivors: vec![admit.id()],
            revoked_epochs: vec![],
        }),
        Payload::Rekey(epoch),
        Payload::DeviceInfo { version: 0, info },
        Payload::Retract(Retract { device_id, ranges: [number.into()].into_iter().collect() }),
        Payload::Offer { file_id, description: describe_file("cut.mov"), wraps: wraps.clone() },
        Payload::Abandon { file_id },
        Payload::Share { file_id, description: describe_file("cut.mov"), manifest, wraps: wraps.clone() },
        Payload::Grant { file_id, wraps },
        Payload::Holdings(Holdings { slot: 0, version: 0, files: vec![(FileRef::new(file_id), PINNED)] }),
    ];
    let entries = payloads.iter().map(|payload| sign_entry(&device_key, group_id, payload).unwrap());
    let mut entries: Vec<_> = [genesis, admit].into_iter().chain(entries).collect();
    let finalize = Finalize { device_ids: vec![device_id], entry_ids: vec![entries[EntryKind::Retract as usize].id()] };
    entries.push(sign_entry(&root_key, group_id, &Payload::Finalize(finalize)).unwrap());
    let removal_id = entries[EntryKind::Remove as usize].id();
    let retract = Retract { device_id, ranges: [number.into()].into_iter().collect() };
    let payloads = [
        Payload::Machine { version: 0, machine_id: MachineId::from_bytes([11; 32]) },
        Payload::Invite(Invite {
            name_digest: Digest::from_bytes([12; 32]),
            version: 0,
            token_id,
            former_member_count: 0,
        }),
        Payload::ConfirmRetractions { removal_id, retract: retract.clone() },
        Payload::Reject { removal_id, device_id, suspension_ids: vec![] },
        Payload::Preserve(entries[EntryKind::Share as usize].as_bytes().to_vec()),
        Payload::PersistentRetract(retract.clone()),
        Payload::Revoke(Revoke {
            removal_id,
            device_id,
            entry_ids: vec![entries[EntryKind::Share as usize].id()],
            ranges: retract.ranges.clone(),
        }),
        Payload::Withhold(Withhold {
            ranges: retract.ranges.clone(),
            member_ids: vec![MemberId::from_founder(device_id)],
        }),
        Payload::RevokeRetractions { removal_id, device_id, retract },
        Payload::Loss { file_id, version: 1, is_lost: true },
        Payload::Unwatch { token: Digest::from_bytes([13; 32]) },
        Payload::GracePeriod { version: 0, seconds: 86_400 },
        Payload::Site(SiteChange {
            version: 300,
            site: "london".into(),
            action: SiteAction::AddNetworks(vec!["10.20.0.0/16".parse().unwrap(), "2001:db8::/32".parse().unwrap()]),
        }),
        Payload::Site(SiteChange {
            version: 301,
            site: "london".into(),
            action: SiteAction::SetLimit(Some(SiteLimit {
                bytes_per_second: 25_000_000.try_into().unwrap(),
                schedule: Some(WeeklySchedule {
                    weekdays: 0b1_1111,
                    start_minute: 540,
                    end_minute: 1140,
                    time_zone: "Europe/London".into(),
                }),
            })),
        }),
        Payload::DeviceName { version: 1, name: "suite-3".into() },
        Payload::Project(ProjectChange::Create { name: "alpha".into() }),
        Payload::Project(ProjectChange::Update {
            project_id: ProjectId::from_bytes([14; 32]),
            parent_ids: vec![removal_id],
            action: ProjectAction::AddMembers(vec![MemberId::from_founder(device_id)]),
        }),
        Payload::Project(ProjectChange::Require { is_required: true, replaced_ids: vec![removal_id] }),
        Payload::Revoke(Revoke {
            removal_id,
            device_id,
            entry_ids: vec![entries[EntryKind::Share as usize].id(), Revoke::DISCARD_MARKER],
            ranges: ShareRanges::default(),
        }),
        Payload::Offer {
            file_id,
            description: describe_file("cut.mov"),
            wraps: Wraps {
                epochs: vec![],
                devices: wrap_extensions(&[ShareExtension::Adoption(FileRef::new(file_id))]),
            },
        },
        Payload::Grant {
            file_id,
            wraps: Wraps { epochs: vec![], devices: wrap_extensions(&[ShareExtension::AdoptionSaved]) },
        },
    ];
    entries.extend(payloads.iter().map(|payload| sign_entry(&device_key, group_id, payload).unwrap()));
    entries
}

#[test]
fn test_vectors_match_the_specification() {
    let specification = include_str!("../../../../docs/formats/entries.md").replace('\n', "");
    let entries = build_test_vectors();
    assert_eq!(entries.iter().map(VerifiedEntry::kind).collect::<BTreeSet<_>>().len(), EntryKind::Unknown as usize);
    let rows =
        entries.iter().map(|entry| format!("| `{:?}` | {} | `{}` |", entry.kind(), entry.as_bytes().len(), entry.id()));
    let encodings =
        [EntryKind::Genesis, EntryKind::Holdings].map(|kind| hex::encode(entries[kind as usize].as_bytes()));
    let missing: Vec<String> = rows.chain(encodings).filter(|text| !specification.contains(text)).collect();
    assert!(missing.is_empty(), "docs/formats/entries.md lacks:\n{}", missing.join("\n"));
}
