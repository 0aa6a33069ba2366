# Faults and their tests at `8964bde`

The manual had these tables and runs. A list of test names goes stale with each rename and answers no question of a user,
so they are kept here as a record. `cargo test --workspace NAME -- --include-ignored` runs one test.

## Log and membership

| Fault | Tests |
|---|---|
| Forged, unauthorized or re-encoded entries | `other_group_squatted_unsigned_and_non_canonical_entries_are_rejected`, `entries_without_authority_change_nothing`, `correctly_signed_mutations_fold_deterministically`, `invalid_copy_does_not_suppress_the_valid_entry` |
| Entries arrive before their dependencies | `every_permutation_of_a_small_history_gives_the_same_state`, `compacted_fold_equals_the_naive_fold_in_any_order`, `offer_that_precedes_its_rekey_awaits_the_key_instead_of_denying_access` |
| A restored or cloned data directory | `restored_disk_that_shares_while_isolated_loses_no_saved_share`, `restored_disk_neither_loses_nor_revives_a_share`, `running_clone_is_reported`, `restored_releaser_and_its_successor_count_as_two_copies`, `founder_that_forgot_every_peer_catches_up_and_keeps_its_pin`, `pin_survives_a_lost_database_and_a_first_reconciliation_with_a_stale_peer` |
| Clock skew or a backward clock step | `short_run_violates_no_invariant`, `bursts_of_seed_and_unseed_coalesce_and_the_last_command_wins`, `wrong_and_stepping_clocks_change_no_list_and_end_no_grace_period` |
| A stale node returns after compaction | `stale_replica_revives_neither_a_file_nor_a_member`, `returning_device_revives_neither_a_retracted_file_nor_a_removed_member` |
| Membership changes on both sides of a partition | `changes_on_both_sides_of_a_partition_merge_into_one_membership`, `shares_after_a_partition_follow_the_merged_membership`, `finalized_removal_outlives_a_concurrent_removal_of_its_author` |
| Forged, forked, retracted, failed or unconfirmed versions | `link_by_another_member_changes_nothing`, `stacks_equal_those_of_the_uncompacted_links_in_any_order`, `stack_survives_the_compaction_of_any_versions`, `offered_version_is_the_latest_until_it_fails`, `version_from_a_removed_device_is_fetched_as_the_latest_only_after_its_confirmation` |
| A removed admin keeps signing | `removed_admin_gains_nothing_from_admissions_removals_and_epochs`, `relayed_entries_of_a_removed_admin_admit_nobody_and_are_undone_by_a_rejection` |
| A reused, expired or whitespace-padded token | `token_works_once_before_it_expires_and_tolerates_whitespace`, `exactly_one_of_several_concurrent_joins_redeems_a_token`, `restored_inviter_refuses_a_used_token_although_its_only_peer_lacks_the_admission`, `inviter_on_a_rolled_back_volume_refuses_a_used_token_and_accepts_an_unused_one` |
| Malformed frames, floods, or a peer that does not read | `random_and_truncated_frames_are_errors_or_exact`, `peer_that_never_reads_or_sends_an_oversized_frame_is_disconnected`, `flood_from_one_peer_is_bounded_and_others_are_served`, `different_floods_to_each_device_stay_within_the_quota_with_equal_entries`, `device_that_catches_up_from_a_flooder_stores_only_its_quota`, `oversized_removal_proof_is_truncated_and_still_proves_the_removal`, `fetches_complete_despite_random_and_mutated_packets_of_one_peer` |

## Durability

| Fault | Tests |
|---|---|
| Power loss | `power_loss_at_any_step_never_loses_a_saved_share`, `power_loss_at_any_write_leaves_only_valid_pieces`, `full_disk_or_power_loss_at_any_operation_keeps_batches_atomic` |
| Successive disk losses without the sharer | `file_survives_successive_disk_losses_without_the_sharer`, `file_survives_the_loss_of_both_holders_in_turn` |
| Repair beside work that fits nowhere, and without a spare pin | `handovers_that_fit_nowhere_do_not_delay_a_repair`, `repairs_that_fit_nowhere_do_not_delay_one_that_fits`, `unreachable_holder_of_a_file_without_a_spare_pin_is_replaced_after_a_restart`, `storage_device_completes_the_placement_when_the_sharer_stops_at_saved` |
| Pins or lists that never settle | `pins_settle_while_only_the_link_between_two_storage_holders_is_cut`, `unseeded_file_does_not_return_to_the_only_device_of_a_site_until_a_repair_needs_it`, `lists_are_identical_for_seconds_at_a_time_while_repairs_and_moves_continue` |
| Both holders hand over to one successor | `two_holders_cannot_hand_over_to_one_successor`, `two_holders_cannot_hand_over_to_a_device_and_its_clone`, `two_copies_remain_when_both_holders_unseed_with_one_successor`, `released_pin_does_not_count_beside_its_successor_and_is_replaced` |
| A full disk during a log write, a compaction or a replica write | `no_receipt_precedes_a_successful_write`, `full_disk_at_the_sharer_fails_commands_and_keeps_acknowledged_entries`, `failed_write_or_sync_never_commits`, `failed_write_of_a_compaction_keeps_the_entries_and_the_recoverable_copy`, `device_that_cannot_write_issues_no_receipt_and_recovers_without_a_restart` |
| Corrupt or deleted ciphertext | `background_scrub_repairs_a_corrupt_and_then_a_deleted_copy`, `copy_that_is_modified_just_after_its_verification_does_not_save_a_share`, `successor_rereads_a_copy_that_was_corrupted_during_or_just_after_its_fetch`, `surplus_pin_is_not_released_against_a_copy_that_fails_within_its_verifications_validity`, `p4_fetch_from_a_corrupt_seeder_writes_nothing_until_an_intact_one_returns`, `piece_with_wrong_content_index_length_or_signer_is_not_stored`, `sender_of_an_invalid_piece_gets_no_further_claim_and_the_fetch_completes` |
| No other member can hold the share | `sharers_own_devices_do_not_save_a_share`, `later_joiners_save_a_share_only_after_reshare` |

## Sharing and fetching

| Fault | Tests |
|---|---|
| The output path exists or is contended | `existing_output_is_never_replaced`, `output_that_appears_in_mid_fetch_is_kept_and_one_of_two_racers_wins` |
| Playback during sealing, an eviction, a restart, a retraction or a removal | `ffmpeg_decodes_a_movie_whose_index_the_sharer_has_not_reached`, `playback_outlasts_the_eviction_of_its_copy`, `playback_outlasts_a_cancelled_fetch_and_a_restart_of_the_seeder`, `retraction_or_removal_ends_the_address_and_its_running_reply` |
| Malformed ranges, listings or digests | `address_serves_valid_ranges_of_its_item_and_nothing_else`, `random_header_gives_an_error_or_offsets_within_the_file`, `mutated_listing_or_digests_are_refused`, `changed_byte_of_a_selected_file_publishes_nothing` |
| A crash or a retraction during `fetch --include` | `job_resumes_after_a_crash_and_refetches_a_damaged_staging`, `retraction_leaves_no_part_of_a_selection` |
| A timeout during the publication of the output | `fetch_that_reports_a_timeout_publishes_nothing` |
| A destination without atomic publication | `reservation_is_removed_after_a_failure_or_a_crash_unless_someone_has_written_to_it`, `existing_path_is_never_replaced` |
| A seeded output is edited, moved, deleted or unplugged | `edited_moved_or_deleted_output_is_withdrawn`, `edit_that_keeps_the_mtime_reaches_no_other_device`, `drive_is_ejected_while_it_is_seeded_or_awaited_and_is_cleaned_when_it_returns` |
| A pause, a crash, a cancellation or a retraction during staging | `pause_and_crash_keep_the_staging_and_a_cancellation_seals_it`, `crashed_command_and_retracted_job_leave_no_plaintext`, `resumed_staging_publishes_only_pieces_that_were_read_back_intact` |
| The source changes during sealing | `source_that_changes_during_sealing_fails_the_share`, `change_is_detected_with_restored_mtime` |
| Finder or a player touches the source during sealing | `finder_and_a_player_do_not_fail_a_share_during_sealing`, `metadata_change_is_accepted_unless_the_content_changes_too`, `system_files_may_appear_change_and_disappear` |
| A peer sends harmful or malformed attributes | `security_relevant_and_malformed_names_are_never_applied`, `table_reaches_only_listed_files_and_directories` |
| The destination lacks names, links, attributes or atomic renames | `foreign_volumes::`, `output_on_a_volume_without_atomic_renames_links_or_attributes_is_published_and_verified`, `history_is_written_on_a_volume_without_an_atomic_no_replace_operation` |
| A share contradicts its offer | `fetch_from_an_offer_fails_if_the_share_has_another_size_or_kind` |
| The sharer crashes during sealing | `crash_during_sealing_fails_the_fetches_after_the_restart` |
| Insufficient space before or during a fetch | `only_a_fetch_or_a_share_may_use_the_reserve`, `cache_gives_way_to_fetches_shares_other_programs_and_gc`, `only_workstation_of_a_site_keeps_its_reserve_and_hands_pins_over`, `full_volume_or_failed_sync_leaves_nothing`, `full_volume_fails_the_fetch_and_a_retry_succeeds` |
| Boundary sizes, empty directories and long names | `boundary_sizes_and_a_255_byte_name_round_trip`, `card_keeps_names_times_links_and_empty_directories` |
| Path traversal | `invalid_listing_writes_nothing`, `fuzzed_listing_is_rejected_or_stays_inside_the_tree`, `special_files_and_escaping_links_are_refused`, `names_neither_overwrite_nor_leave_the_directory` |
| Control characters, markup or formulas in names | `names_are_labels_that_reach_neither_paths_nor_terminal_controls`, `audit_record_outlives_compaction_and_exports_inert_csv`, `test_names_stay_text_and_outputs_stay_in_the_directory` (browser). Every end-to-end test checks the daemons' logs |
| Names equal up to case or normalization | `search_ignores_case_and_normalization`, `collision_error_names_both_paths` |
| An unplugged volume | `unplugged_volume_is_not_recreated`, `missing_store_directory_is_not_recreated_and_nothing_is_retracted`, `missing_destination_directory_is_not_recreated`, `store_that_is_an_unplugged_mount_point_is_not_taken_for_an_empty_store`, `copy_on_a_disconnected_store_is_replaced_and_returns_with_its_volume` |

## Network

| Fault | Tests |
|---|---|
| Nearly all seeders are frozen | `fetch_starts_within_600_ms_when_29_of_30_seeders_are_frozen` |
| One very slow seeder | `one_slow_seeder_of_four_adds_at_most_ten_percent` |
| Frozen fetchers occupy the upload window | `new_fetcher_is_served_when_frozen_fetchers_hold_every_upload_slot`, `survivors_finish_when_half_of_the_fetchers_freeze` |
| Suspension and an address change during a fetch | `stopped_fetcher_resumes_at_another_listen_address`, `suspended_device_reconciles_before_it_is_ready_again`, `suspended_fetcher_that_loses_its_address_finishes_without_rereading_its_pieces`, `suspended_fetcher_that_is_also_a_replica_reads_only_its_output_and_its_pin`, `sleep_adds_one_bounded_step_and_a_backward_wall_clock_adds_none` |
| One-way connectivity | `one_way_partition_keeps_traffic_bounded_and_heals`, `dial_out_only_devices_send_and_receive_gossip`, `large_pieces_reach_a_device_that_only_dials_out` |
| 2,000 seeded files and a limit of 256 descriptors | `restarted_daemon_serves_more_seeded_files_than_its_descriptor_limit` |

## Versions and the group's health

| Fault | Tests |
|---|---|
| Builds of different versions in one group | `stable_wire_version_gets_a_link_and_an_earlier_one_is_only_recorded`, `later_wire_version_with_appended_fields_is_accepted`, `appended_field_is_compatible_in_both_directions`, `device_is_outdated_by_its_entries_or_its_handshake`, and with earlier binaries `mixed_builds` |
| A daemon or data directory of another version | `command_sends_no_request_to_a_daemon_of_another_version`, `released_directory_is_opened_and_fetched_from`, `released_recipes_are_served_and_a_released_copy_becomes_a_base` |
| A full, dead or read-only storage device | `admin_sees_capacity_full_storage_a_missing_reserve_and_a_dead_device`, `read_only_store_is_an_error_on_its_device_and_for_the_admin` |
| A removed machine has a needed copy | `removed_machine_is_safe_to_erase_only_after_its_copies_are_replaced` |

## Simulator runs

The [fault test](../faulttest/README.md#result) has the result on real daemons. Both simulators ran at `3c47a5d`.

Seeds 0 to 9,999 of the fault simulator give no violation. The slowest convergence after a heal is 9.8 simulated seconds.

The [simulated year](../docs/simulator.md#a-simulated-year) ran to its end for seeds 1, 36, 40, 42, 45 and 2001 to 2009, and for a month at a studio's load with seed 1009.
None of these lost a file. No shortage went unreported, and no removal or retraction was undone. **No run is free of violations:**

| Check | Seeds | Result |
|---|---|---|
| `ExcessiveRereads` | All 15 complete runs | 10 to 18 bytes are reread for each sealed byte, and 4.2 in the studio, against a limit of 3. Small, full groups [move their pins often](simulated-year.md), and each new pin is read from its drive. The test of this limit in `cargo test` is expected to fail |
| `VolumeFull` | 40, 2008 | In each, pins kept one machine's volume under 1% free for over 8 hours |
| `SpareCopyMissing` | 2004 | One file had no spare copy for over a day |

Any change of the code moves such violations to other seeds, and repairs and shares have also missed their deadlines. The [journal](bugs/durability/full-groups-miss-deadlines.md) has what the traces show.
