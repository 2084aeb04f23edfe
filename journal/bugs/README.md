# Bugs

Each entry has the check that found the bug, its symptom, cause, fix and test. The open ones, and the open parts of
others, are the [known issues](../../README.md#known-issues).

- [A node that was added after a backup stops the restored cluster at its next restart](added_node_rejects_restored_cluster.md)
- [A query in the message of a cursor skipped admission](admission_cursor.md)
- [An advance lost a new minimum or maximum](advance_drops_extreme.md)
- [The view advisor runs the code of a statement's author](advice_runs_authors_code.md)
- [An advised view could not be created](advised_ddl_fails.md)
- [A view stored the result of an immutable function that reads a setting](age_depends_on_zone.md)
- [A sum overflowed for excluded rows](aggregate_overflow_excluded_rows.md)
- [A failed allocation left a commit half applied](allocation_failure_in_commit.md)
- [ALTER TABLE could not validate its rewritten rows](alter_type_row_validation.md)
- [ANALYZE omitted some uncommitted changes from its row count](analyze_uncommitted_changes.md)
- [A restarted standby with an apply delay was not promoted automatically](apply_delay_blocks_promotion.md)
- [A duplicate committed when an index's function compared a `citext` array](array_overload_admits_duplicate.md)
- [A long array took 400 bytes per element on every node](array_parameter_memory.md)
- [A correlated min or max ignored its collation](as_of_extremum_collation.md)
- [A statement saw a partition that was attached meanwhile](attach_during_statement.md)
- [ATTACH PARTITION was refused beside a locking cursor](attach_partition_beside_locking_cursor.md)
- [ATTACH PARTITION discarded pending checks](attach_partition_pending_checks.md)
- [The new `attach-standby` could not attach a standby to a coordinator of 0.3.0](attach_standby_beside_previous_coordinator.md)
- [An attached temporary table was not converted to heap](attach_temporary_expression_index.md)
- [An upgrade left relpages low after a promotion or behind a locked table](attachment_keeps_low_relpages.md)
- [ATTACH PARTITION was refused beside a locking cursor that had rechecked a row](attachment_refused_after_recheck.md)
- [`attach-standby` denied that the coordinator was replaced, right after a promotion](attachment_right_after_promotion.md)
- [An automatic snapshot outlived the extension](automatic_snapshot_outlives_extension.md)
- [A backlog sustained an overload](backlog_sustains_overload.md)
- [A backup failed although every shard had an intact replica](backup_avoids_whole_nodes.md)
- [A backup or a new standby copied a zeroed block of a running coordinator](backup_copies_damaged_state_file.md)
- [A backup with the edited configuration failed during a shrink](backup_during_shrink.md)
- [A backup failed although other replicas could supply it](backup_fails_for_unreachable_replica.md)
- [A backup filled a data node's disk](backup_fills_node_disk.md)
- [The last step of a backup on the nodes trusted its parts, and raced with a killed command](backup_finishes_without_its_checks.md)
- [A backup with `--on-nodes` that was killed after its manifest could not be repeated](backup_killed_after_manifest.md)
- [A resumed backup on the nodes shared its files with a killed one](backup_on_nodes_beside_orphan.md)
- [A backup read a part from the wrong server](backup_reads_wrong_node.md)
- [A resumed backup raced with the first one's pg_basebackup](backup_resumed_beside_orphan.md)
- [A backup made later leader changes stall all writers](backup_stalls_writers.md)
- [A restore wrote to the original's tablespace](backup_tablespace_race.md)
- [A backup lacked shards of its own map](backup_unpublished_split.md)
- [One faulty replica failed or hung every backup](backup_with_faulty_replica.md)
- [A backup ignored its base after a change of the leader](base_backup_of_another_replica.md)
- [A backup took over a wrong file from its base](base_backup_with_exchanged_file.md)
- [A build failed for a row that its transaction had deleted](build_fails_on_own_deleted_row.md)
- [The memory of a bulk change was not counted after it had waited for its turn](bulk_change_memory_not_counted.md)
- [A bulk modification raised the error of a version that another transaction was replacing](bulk_error_for_replaced_version.md)
- [RETURNING of a whole row or `tableoid` described the old version](bulk_returning_whole_row.md)
- [A bulk UPDATE cancelled a pending foreign key check](bulk_update_cancels_foreign_key_check.md)
- [A bulk UPDATE computed unaffected generated columns again](bulk_update_recomputes_generated.md)
- [Bulk modifications locked the rows of unchanged references](bulk_write_locks_kept_references.md)
- [A role's domain ran as a table's owner, and received hidden rows](caller_domain_runs_as_owner.md)
- [Cancelled regular expression searches accumulated on a node](cancelled_searches_accumulate.md)
- [A cascade after a rewrite deleted a later row](cascade_after_own_rewrite.md)
- [A cascade deleted rows that its snapshot did not see](cascade_ignores_snapshot.md)
- [A change scan read a column as its former type](change_scan_keeps_old_column_type.md)
- [A change scan that waited for a rename read the former column](change_scan_reads_renamed_column.md)
- [Change scans missed DDL that followed their snapshot, analysis or planning](change_scans_beside_ddl.md)
- [A CHECK raises the error of a stable expression that no row reaches](check_evaluates_stable_expression_without_rows.md)
- [A load into a table with an expression unique index took quadratic time](checked_index_rescans_per_row.md)
- [A dropped function, a dropped collation or a failing CHECK prevented a restore](clone_fails_on_dropped_function.md)
- [A clone ignored a new modifier of a composite type's field](clone_ignores_attribute_modifier.md)
- [A clone lost NO INHERIT and INCLUDE](clone_loses_constraint_clauses.md)
- [The clone of a dropped parent or incremental view lacked rows](clone_of_retired_storage_skips_checks.md)
- [A clone silently lacked constraints](clone_omits_constraints.md)
- [A clone printed, parsed and evaluated its source's expressions](clone_runs_owners_function_as_caller.md)
- [A clone had a validated NOT NULL that its rows violated](clone_violates_virtual_not_null.md)
- [A database without connections fails recover-shard with an unclear error](closed_database_blocks_recovery.md)
- [A database without connections failed the start of a promoted standby](closed_database_blocks_restore.md)
- [min and max skipped rows by bytewise bounds](collated_min_max_pruning.md)
- [A commit never returned if its leader lost the write set in a restart](commit_hangs_after_leader_restart.md)
- [A commit that lost most data nodes waited with its locks](commit_hangs_on_paused_node.md)
- [A timeout acknowledged COMMIT PREPARED](commit_prepared_timeout.md)
- [A commit waited without a limit for a standby that could not be detached](commit_waits_without_limit.md)
- [A view kept its rows after a change of a type or a text search configuration](composite_type_changed.md)
- [A bare line feed ended a row of a compressed file](compressed_file_splits_at_bare_line_feed.md)
- [Two resizes stopped nodes that held shards](concurrent_resizes.md)
- [An upsert took its own new rows for existing ones](concurrent_upsert_batches.md)
- [A condition keeps a setting that its own statement changes](condition_keeps_setting.md)
- [A detachment needed a reload, a catalog and the checkpointer](configuration_error_blocks_failover.md)
- [A joint rollback lost commits while a node was down that the configuration file had in use](configured_node_is_not_awaited.md)
- [The copy of a replicated table lost rows in a consolidated slice](consolidated_copy_of_replicated_table.md)
- [A snapshot had other partitions than the reads that used it](consumer_keeps_detached_partition.md)
- [Files of two tables had one content key](content_key_shared_by_tables.md)
- [Sampling methods that choose blocks were refused](contrib_sampling_refused.md)
- [The coordinator could not start during a resize](coordinator_restart_during_resize.md)
- [A lookup through a copy omitted rows whose identity was NULL in an old snapshot](copy_lookup_misses_null_identity.md)
- [COPY succeeded despite a duplicate key](copy_reports_duplicate_late.md)
- [COPY WHERE dropped the rows that matched a stable expression](copy_where_drops_rows.md)
- [A correlated LIMIT had other rows for equal parameters](correlated_limit_deletes_whole_groups.md)
- [count(*) with a FILTER counted distinct operands](count_rows_coordinator_filter.md)
- [mppctl misjudged the servers after an unusual promotion](crash_during_promotion.md)
- [A password file stayed readable](credential_files_stay_readable.md)
- [A cross join reversed the rows of VALUES](cross_join_order_in_do_nothing.md)
- [A set function with a ctid raised the errors of excluded rows beside another function](ctid_function_beside_user_function.md)
- [The ctid of a row was refused as a bound](ctid_of_row_refused_as_bound.md)
- [The check of ctid offsets refused heap rows and missed five forms](ctid_offset_check_scope.md)
- [A client that assumes a heap's offsets can miss rows (open)](ctid_offsets_of_heap.md)
- [An extraction by ranges of ctid blocks missed most rows](ctid_ranges_miss_rows.md)
- [A walk over ctid blocks that no statement shows missed rows](ctid_tested_outside_statement.md)
- [WHERE CURRENT OF changed no row once cleanup had removed the cursor's version](current_of_after_cleanup.md)
- [WHERE CURRENT OF changed no row after another transaction's update](current_of_skips_updated_row.md)
- [WHERE CURRENT OF was copied into a subquery](current_of_with_subquery.md)
- [`currtid2` does not follow a row's update](currtid_misses_updated_row.md)
- [A cursor failed after its view was dropped](cursor_after_drop_view.md)
- [A cursor keeps a partition open that its filter excludes (open)](cursor_keeps_excluded_partition_open.md)
- [A cursor keeps a setting's value from its first fetch](cursor_keeps_setting.md)
- [A cursor fails after its view is dropped](cursor_of_dropped_view_fails.md)
- [A cursor's conditional column over UNION ALL refuses a changed setting](cursor_over_union_refuses_changed_setting.md)
- [A copy or view added a partition that its statement lacked](cursor_reads_attached_partition.md)
- [A cursor misreads a partition that its session has detached](cursor_reads_detached_partition.md)
- [A cursor inlined functions at its first fetch](cursor_search_path_at_fetch.md)
- [With mirrors, a cut link beside a slow node failed statements and stalled VACUUM](cut_link_beside_slow_node.md)
- [With two nodes, a cut link stalled the writers once for each shard](cut_link_stalls_each_shard.md)
- [With `mpp.slow_flush_latency = 0`, a cut link stopped writes until its repair](cut_link_without_slow_node_eviction.md)
- [Without a spare node, a cut link stopped writes until its repair](cut_link_without_spare_node.md)
- [A damaged or old file of the coordinator was trusted](damaged_coordinator_file_is_trusted.md)
- [A damaged file of a copy fails the queries of its table](damaged_copy_file_blocks_table.md)
- [One damaged file discarded a whole replica from before a split](damaged_file_discards_unsplit_replica.md)
- [A damaged page without records ended the engine at each write](damaged_free_record_page.md)
- [A damaged file could not be repaired from a replica that had merged its rows differently](damaged_merged_file_unrepairable.md)
- [A damaged small segment made its whole node unusable](damaged_small_segment.md)
- [A damaged storage id made DROP DATABASE erase another database's retained rows](damaged_storage_id_drops_retained_rows.md)
- [Functions without a collation used the nodes' locale](database_locale.md)
- [A bulk upsert that assigned DEFAULT to a generated key took too weak a lock](default_generated_key_misses_lock.md)
- [A deferrable key was accepted and checked at once](deferrable_using_index.md)
- [A source that locks rows was evaluated twice](deferred_row_locking_source.md)
- [Autovacuum leaked the rows of an orphaned temporary table](deferred_temporary_storage.md)
- [A cursor had the privileges of the role that fetched from it](definer_cursor_refused.md)
- [READ COMMITTED failed with 40001 on a deleted row, because another row had moved](deleted_row_reported_as_moved.md)
- [Any role could prevent the rebuild of a copy or view](dependency_blocks_rebuild.md)
- [A view that can store no rows keeps its base from 0.3.0](dependent_view_keeps_base.md)
- [Partition DDL deadlocked because of a copy or view](detach_deadlocks_with_advance.md)
- [DETACH PARTITION failed for a table with two referencing tables](detach_with_two_foreign_keys.md)
- [A detached standby that has missed a resize is promoted by rolled-back voters (open)](detached_standby_skips_required_node.md)
- [detach-standby returned before the coordinator served](detachment_returns_before_serving.md)
- [approx_count_distinct was 45% too high for packed pairs](distinct_count_of_packed_pairs.md)
- [SELECT DISTINCT with ORDER BY fails for citext and ltree](distinct_order_of_citext.md)
- [DISTINCT merged two rows with one primary key](distinct_reinserted_key.md)
- [A domain constraint uses the old value of a setting](domain_check_uses_old_setting.md)
- [A built-in conversion restored a revoked access in a past read](domain_input_reads_past_permissions.md)
- [A node that was down kept an upgraded cluster at version 6](drained_node_blocks_cluster_version.md)
- [A running drained node kept a restored cluster from serving](drained_node_blocks_restore.md)
- [Beside a leftover drained node, an election stops the only current coordinator](drained_node_stops_promoted_standby.md)
- [A repeated DROP DATABASE left the rows on the nodes](drop_database_leak.md)
- [Snapshots of a reloaded table blocked backups without a reason](dropped_damaged_table_blocks_backups.md)
- [DROP DATABASE leaked an orphaned temporary table](dropped_database_leaks_temporary_table.md)
- [The lookup of a dropped table raised XX000](dropped_table_fails_lookup.md)
- [A dropped table was found by an earlier name and owner](dropped_table_unknown_by_last_name.md)
- [A dump with two wide values in a row did not restore](dump_long_line.md)
- [pg_dump warns of a dependency loop for each copy](dump_warns_about_copies.md)
- [A duplicate key was described with another role's privileges](duplicate_key_detail_role.md)
- [A node list that a resize had replaced was ignored for ever](earlier_node_list_ignored.md)
- [SET ACCESS METHOD bypassed the refusal of ON COMMIT DELETE ROWS](emptied_table_becomes_distributed.md)
- [A coordinator without its volume acknowledged commits](empty_coordinator_accepts_commits.md)
- [An empty coordinator was created beside used data nodes](empty_coordinator_beside_data_nodes.md)
- [A node that had lost its vote elected a detached standby](empty_node_elects_detached_standby.md)
- [An empty table hid a dropped one of its name](empty_table_hides_dropped_table.md)
- [A vote without writes stayed prepared for ever](empty_vote_stays_prepared.md)
- [A task without end retained old row versions without a limit](endless_task_retains_versions.md)
- [Nested enum comparisons took gigabytes](enum_comparison_memory.md)
- [A view refused enum and bytea keys](enum_key_refused.md)
- [An event trigger's rows stayed on the wrong shards](event_trigger_inserts_into_new_table.md)
- [Users' event triggers made mppctl fail](event_triggers_break_mppctl.md)
- [No view matched in EXCEPT or a materialized CTE](except_prevents_matching.md)
- [A segment file with another's content was read](exchanged_segment_file.md)
- [COPY with REJECT_TABLE stores a default instead of a value](excluded_line_leaks_default_marker.md)
- [Errors of class 54 and 42501 were never speculative](excluded_row_limit_error.md)
- [EXPLAIN ANALYZE cannot create an incremental view](explain_analyze_of_new_view.md)
- [EXPLAIN ANALYZE counted the rows behind a security barrier](explain_counts_hidden_rows.md)
- [EXPLAIN printed the result of a view's stable function](explain_prints_function_result.md)
- [EXPLAIN printed values of hidden rows](explain_prints_hidden_values.md)
- [An import loaded a part of an export, or files of two exports](export_after_shrink.md)
- [An export changed a file's group](export_changes_file_access.md)
- [An export's program saw a normal end of partial input](export_program_sees_end.md)
- [An export to a write-only directory failed](export_unreadable_directory.md)
- [An import omits a removed node's file if the export has no stamps](export_without_stamps_after_shrink.md)
- [A failed commit advanced the replication origin](failed_commit_advances_origin.md)
- [The nodes stored the position of an asynchronous commit](failed_commit_prepared.md)
- [The change scan of a new parent had only insertions](feed_of_recreated_partitioned_table.md)
- [FETCH 0 crashed the coordinator](fetch_zero_crash.md)
- [Duplicates committed when a relation was rewritten during an index check](fixed_catalog_reads_old_storage.md)
- [A fold at REPEATABLE READ doubled the transaction's totals](fold_at_repeatable_read.md)
- [A follower never reclaimed deleted wide rows](follower_keeps_dead_rows.md)
- [A follower kept the file of its own VACUUM](follower_keeps_own_vacuum_merge.md)
- [A COMMIT that waited for a foreign server ignored a cancel](foreign_commit_ignores_cancel.md)
- [A failed COMMIT had committed its foreign tables](foreign_commit_precedes_votes.md)
- [A user's schema named mpp crashes the coordinator](foreign_mpp_schema_crashes_coordinator.md)
- [A hidden error of a foreign scan lost writes, or crashed](foreign_scan_in_hidden_error.md)
- [A transaction of a former leader locked rows that it had never touched](former_leader_keeps_rows.md)
- [A report counted moved rows twice after VACUUM FREEZE](frozen_catalog_releases_default_partition.md)
- [A copy to a full disk could erase a new table from a current replica](full_disk_copy_erases_new_table.md)
- [A commit removed an intact follower for a full disk or for its leader's damaged file](full_disks_remove_replicas.md)
- [A node that restarted with a full disk never rejoined](full_node_never_rejoins.md)
- [A function body called a revoked built-in function](function_body_execute_privilege.md)
- [A duplicate committed when the owner of an index's function had an overload](function_owner_overload_admits_duplicate.md)
- [A writer's function received hidden rows in place of a column](function_shadows_column.md)
- [A function that read a view made a cursor refuse any changed setting](function_with_view_refuses_changed_setting.md)
- [A prepared statement locks all partitions](generic_plan_locks_all_partitions.md)
- [A glob loaded the files of two exports](glob_mixes_two_exports.md)
- [A rejected row was reported in the preceding file](glob_reports_wrong_file_and_line.md)
- [A glob omitted the files of an unsearchable directory](glob_skips_unreadable_directory.md)
- [An expression failed before any row reached it](guarded_stable_expression.md)
- [An initplan ran although no row reached it](guarded_uncorrelated_subquery.md)
- [A replaced coordinator with a hanging disk kept new clients](hanging_coordinator_keeps_clients.md)
- [Clients waited without a limit for a hanging disk of the coordinator](hanging_disk_blocks_clients.md)
- [A list of nine names ignored a nondeterministic collation](hashed_list_of_names.md)
- [A table that became a heap had no TOAST table](heap_conversion_lacks_toast.md)
- [A cursor that moved to other nodes failed with 53100](held_rows_exceed_disk.md)
- [A hidden error of an open cursor lost foreign writes](hidden_cursor_error_loses_foreign_write.md)
- [History ignored columns that were replaced in a detached partition](history_of_reattached_partition.md)
- [The query history showed a superuser's message to another role](history_shows_superuser_text.md)
- [The stop of a whole host failed a long cursor, open writers, and writes beside a cut link](host_stop_fails_long_cursor.md)
- [An idle cluster does not rebuild its views after an accepted data loss](idle_view_stays_invalid_after_loss.md)
- [A cursor kept the old setting of an immutable function](immutable_function_uses_outdated_setting.md)
- [Transactions with one snapshot got different REPEATABLE samples across a split](imported_snapshot_sample_spans_split.md)
- [A parallel extraction by ctid ranges missed and repeated rows across a split](imported_snapshot_walk_spans_split.md)
- [Counters revealed the rows behind an incremental view](incremental_view_prints_counters.md)
- [A loader got 42501 for an index's function that used no shadowed name](index_check_refuses_unrelated_token.md)
- [An index check passed existing rows to the caller's function](index_function_reads_hidden_rows.md)
- [An expression index gave old and new rows different keys](index_search_path.md)
- [A temporary domain received hidden rows](index_temporary_type.md)
- [An index check failed for `temp_file_limit` or a word in a comment](index_worker_refuses_writes.md)
- [A subscription's initial copy stopped all cleanup](initial_copy_blocks_cleanup.md)
- [A stable function had several results if it was inlined, or in COPY](inlined_function_called_twice.md)
- [An INSERT lost the order of its source](insert_returning_function_order.md)
- [INSERT ... SELECT locked a referenced row while it waited for a duplicate key](insert_select_locks_reference_first.md)
- [An old disk was accepted after a run with mpp.role=none](inspected_old_disk_is_accepted.md)
- [A damaged file was not repaired from a node that was being drained](intact_file_is_never_used.md)
- [Other roles read and write the internal tables](internal_tables_unprotected.md)
- [A copied server never started after its first recovery was interrupted](interrupted_recovery_of_a_copy.md)
- [A changed setting is refused although the result does not depend on it (open)](irrelevant_setting_is_refused.md)
- [A joint rollback lost commits while the informed node was down](joint_rollback.md)
- [A JSON array loaded into an interval as seconds](json_array_loads_as_interval.md)
- [A control character hid valid JSON lines](json_control_character_drops_lines.md)
- [Epoch seconds in JSON loaded as a date in the year 170000](json_epoch_seconds_become_date.md)
- [An export in JSON lines of `hstore[]` or of an empty vector did not load back](json_export_applies_casts.md)
- [A JSON export cut rows at the end of a message](json_export_splits_rows_in_messages.md)
- [A JSON key of over 63 bytes loaded as NULL](json_key_beyond_identifier_length.md)
- [A name in another case matched only in ASCII](json_key_in_non_ascii_case.md)
- [A JSON number of milliseconds loaded as an interval of seconds](json_milliseconds_become_seconds.md)
- [JSON lines with mixed line ends were refused](json_mixed_line_ends_refused.md)
- [A JSON number above 1.8e308 made its line invalid](json_number_beyond_double.md)
- [Arrays changed in a round trip through JSON lines](json_round_trip_changes_arrays.md)
- [Short JSON lines for a wide table exhausted memory](json_sparse_lines_exceed_memory_limit.md)
- [ON UPDATE CASCADE moved rows to another parent](key_chain_cascades_twice.md)
- [An UPDATE looked up a key that was evaluated too early](key_evaluated_before_statement_trigger.md)
- [FOR KEY SHARE took a distribution key for a unique key](key_share_counts_distribution_key.md)
- [A cursor got a cached row that its snapshot did not see](key_share_cursor_own_insert.md)
- [An UPDATE of the distribution key dropped other transactions' locks](key_share_lock_lost.md)
- [FOR KEY SHARE missed a key that was changed and restored](key_share_misses_restored_key.md)
- [FOR KEY SHARE omitted a row that its transaction had changed after another one](key_share_omits_own_update.md)
- [FOR KEY SHARE skipped a row where PostgreSQL raises 40001](key_share_skips_updated_row.md)
- [A distributed table cannot reference another role's unlogged heap table (open)](key_to_unlogged_table_of_another_role.md)
- [A repeated command collided with the child processes of a killed one](killed_mppctl_leaves_starting_server.md)
- [An old coordinator disk overwrote the standby's WAL](known_old_disk_overwrites_standby.md)
- [An old disk that lacked only the last commits passed all checks](known_old_disk_undetected.md)
- [A planned stop took the last synchronized replica of a shard](known_x12_stop_takes_last_replica.md)
- [An open writing transaction keeps a returned node from leading its shards (open)](known_x12_transaction_postpones_repair.md)
- [A speculative error was reported after 64 MB of result](known_x14_error_after_large_result.md)
- [A failed export could leave files of two snapshots](known_x21_export_mixes_versions.md)
- [An eviction left shards with one copy](known_x2_slow_node_then_lost_disk.md)
- [COMMIT ignored a cancel while the standby was lost](known_x6_commit_ignores_cancel.md)
- [A server exited when redo filled its disk](known_x8_redo_on_full_disk.md)
- [A paused session stopped all cleanup](known_x9_paused_session_stops_cleanup.md)
- [A large PostgreSQL source lost its order](large_source_order_with_subquery.md)
- [The bounds of a short last block overflowed](last_block_bounds_overflow.md)
- [The last living replica was removed in favor of a destroyed machine](last_replica_removed.md)
- [A late probe changed the avoided side of a partition](late_probe_changes_partition_side.md)
- [A link that only one end reports is not noticed while an end's probes are late (open)](late_probes_hide_cut_link.md)
- [A sorted LATERAL subquery loses its order](lateral_subquery_loses_order.md)
- [A node that a shrink was removing could not be started with the edited file](leaving_node_is_not_restarted.md)
- [A leftover data node stopped a restored cluster](leftover_node_stops_restored_cluster.md)
- [Restored nodes confirmed the original cluster's standby](leftover_standby_after_restore.md)
- [A locking query with LIMIT locked rows that it did not return](limit_locks_extra_rows.md)
- [XX000 for a write to a detaching partition with other columns than its parent](load_into_detaching_partition.md)
- [A local promotion skipped the disk check](local_promotion_of_old_disk.md)
- [Three tests failed now and then](lock_test_races_with_maintenance.md)
- [A correlated locking subquery returned rows that its statement had changed](locking_subquery_misses_own_changes.md)
- [An upsert's locking subquery returned rows that the upsert had updated](locking_subquery_of_upsert.md)
- [One unrepairable file kept all tables of its shard at one copy](lost_file_blocks_copies.md)
- [A zeroed layout header was taken for release 0.1.0](lost_layout_header.md)
- [The shards of a node that counted as lost before its removal were never copied](lost_node_stays_a_target.md)
- [A node that had lost its records removed the last intact copy of a file](lost_records_remove_intact_files.md)
- [A lost disk beside a stopped node left a shard unusable](lost_shard.md)
- [A query of mpp.lost_shards crashed the coordinator after a resize](lost_shards_view_crashes_after_resize.md)
- [A lost standby confirmed an old coordinator disk](lost_standby_confirms_old_disk.md)
- [A cluster started with a limit of open files that allowed no session](low_file_limit_fails_every_query.md)
- [A matched min or max ignored its collation](matched_extreme_ignores_collation.md)
- [A matched sum of products skipped their rounding](matched_product_skips_rounding.md)
- [merge_action() was folded outside its MERGE](merge_action_in_subquery.md)
- [A MERGE with a subquery in an action got 23505 for a chain of keys](merge_subquery_breaks_key_chain.md)
- [The memory of merges grew with the number of threads](merge_threads_exceed_memory.md)
- [mppctl took a directory without one of its files for a new cluster](missing_file_starts_new_cluster.md)
- [A coordinator without its succession file committed alone](missing_succession_file_splits_coordinators.md)
- [mode() counted each spelling of a citext value](mode_of_citext.md)
- [XX000 for a referenced row that moved into a partition as it was detached](move_into_detached_partition.md)
- [Running nodes kept a moved node's old address](moved_node_unreachable_by_peers.md)
- [A row from a partition without a key could take a key too early](moved_row_escapes_key_order.md)
- [mppctl ran other roles' functions as the superuser](mppctl_search_path.md)
- [A named snapshot replaced an automatic one](named_snapshot_shadows_automatic.md)
- [Each update of a row with NaN in a key counted as a key update](nan_key_counts_as_changed.md)
- [A long computation in a nested PL/pgSQL call stopped cleanup](nested_computation_stops_cleanup.md)
- [A nested function was translated for its first search path only](nested_function_search_path.md)
- [A resize refused a new node for the disk of its predecessor](new_node_inherits_refusal.md)
- [ON_NODES used an outdated node list](node_count_after_shrink.md)
- [Joins and lists by a non-native equality compared all pairs](nondeterministic_collation_join.md)
- [NOT NULL was assumed for rows that it does not cover](not_null_outside_snapshot.md)
- [A volatile function was not called for rows that OFFSET skips](offset_evaluates_skipped_rows.md)
- [A backup by the `mppctl` of 0.3.0 of an upgraded coordinator could not be restored](old_backup_keeps_succession_copy.md)
- [A coordinator's disk that lacked only a shard map was accepted](old_coordinator_disk_lacks_layout.md)
- [An old disk could lack a commit from an outage of most data nodes](old_disk_after_node_outage.md)
- [An old coordinator disk asked only nodes that had left the map](old_disk_after_sequential_node_losses.md)
- [A data node with an empty disk confirmed an old coordinator disk](old_disk_confirmed_by_empty_node.md)
- [An old disk made recover-shard fence the shards of a node that was only down](old_disk_fences_foreign_shards.md)
- [An old disk from a time without the standby kept serving](old_disk_from_before_attachment.md)
- [An old coordinator disk won a detachment](old_disk_started_twice.md)
- [A standby with a disk from before a growth is promoted](old_disk_wins_election_before_growth.md)
- [An old disk can win a tied election](old_disk_wins_tied_election.md)
- [A standby that had followed an old disk stopped the current one](old_disk_with_old_standby.md)
- [An old coordinator disk served from a stale replica](old_disk_with_stale_replica.md)
- [An old domain constraint made every snapshot unreadable](old_domain_blocks_snapshot.md)
- [A standby with a disk from before a growth returns stale heap rows](old_standby_ignores_added_nodes.md)
- [An old standby won the election with the WAL of an old coordinator](old_standby_is_elected_through_old_coordinator.md)
- [A standby with an old disk never caught up](old_standby_never_catches_up.md)
- [An old standby disk that accepted no sessions won the votes](old_standby_without_sessions_is_elected.md)
- [An identical row committed twice when the check omitted the writer's schema](omitted_schema_admits_duplicate.md)
- [ON_NODES inputs with different line ends failed](on_nodes_mixed_line_ends.md)
- [An unreadable base failed a backup](on_nodes_with_central_base.md)
- [An open cursor let a session pass admission](open_cursor_bypasses_admission.md)
- [Many cursors of one snapshot stopped all cleanup](open_cursors_stop_cleanup.md)
- [Open transactions retained bases and filled the list of snapshots](open_transaction_retains_every_base.md)
- [A change scan in an open transaction read a renamed column](open_transaction_scans_renamed_column.md)
- [A subquery in the select list lost the order of a window or of UNION ALL](order_below_scalar_subquery.md)
- [A fault before the commit callback advanced the replication origin](origin_advances_before_commit_callback.md)
- [Another role's query of an incremental view reads the tables](other_role_reads_view_tables.md)
- [The search for omitted overloads refused correct functions](overload_rule_refuses_writes.md)
- [A transaction's own rewrite changed its snapshots](own_rewrite_changes_snapshot.md)
- [pg_prewarm and pg_visibility reported corruption](page_functions_report_corruption.md)
- [Parallel apply deadlocked on every attempt](parallel_apply_deadlock_loop.md)
- [A parallel restore omitted unique indexes](parallel_restore_drops_unique_index.md)
- [A parallel worker refused to read after a write](parallel_worker_after_write.md)
- [A query with a parameter locked all partitions](parameter_locks_other_partitions.md)
- [History ignored a parent's rename while a partition was detached](parent_rename_hides_changes.md)
- [A deeply nested Parquet schema overflowed the stack](parquet_deep_schema_crashes.md)
- [Deferred Parquet rows filled the session's memory](parquet_deferred_rows_fill_coordinator.md)
- [A Parquet dictionary expanded without a limit](parquet_dictionary_exceeds_memory_limit.md)
- [An integer or `money` column refused a very large or small Parquet float](parquet_float_has_an_exponent.md)
- [A Parquet footer of 6 MB took 2.1 GB](parquet_footer_exceeds_memory_limit.md)
- [INT96 timestamps were truncated](parquet_int96_is_truncated.md)
- [A Parquet integer was rounded in a float column](parquet_integer_rounded.md)
- [Parquet values were converted by the column's type alone](parquet_logical_types_ignored.md)
- [A damaged nested dictionary crashed the coordinator](parquet_nested_dictionary_crashes.md)
- [Numbers from files changed in `money` and float columns](parquet_numbers_changed.md)
- [A Parquet string was not parsed for a `bytea` column](parquet_string_is_raw_in_bytea.md)
- [A domain check that ran in the parser gave a writer hidden rows](parser_runs_shadowing_domain.md)
- [Matching took exponential time](partial_period_planning_time.md)
- [Beside a lost file, a repairable one stayed damaged on the leader](partial_repair_skips_leader.md)
- [ATTACH PARTITION sends a value of another role's table to its client](partition_ddl_logs_hidden_value.md)
- [A partition got its table's generated value](partition_generation_expression.md)
- [One partition's unique index made a bulk modification take FOR UPDATE in all partitions](partition_key_strengthens_lock.md)
- [A partition among the data nodes left shards on both sides](partition_leaves_shards_on_both_sides.md)
- [Partitions cannot be added in a loop over their table](partition_loop_refused.md)
- [A partition ignored the policy of its parent](partition_statistics_visible.md)
- [A statement that waited for an exchange of tables read neither](partition_swap_loses_rows.md)
- [Loads skipped a trigger that only the partition enabled](partition_trigger_enabled_separately.md)
- [Partition DDL that waits for a derived table loses a timeout or a cancel](partition_wait_loses_timeout.md)
- [A load into many partitions exceeds the write buffer](partitioned_load_memory.md)
- [A series was expanded although only its first rows were read](partly_read_series.md)
- [A changed password broke backup and stop](password_change_breaks_mppctl.md)
- [A walk over the blocks of a snapshot missed rows after a rewrite](past_block_walk.md)
- [A walk over the blocks of a snapshot missed rows across a split](past_block_walk_spans_split.md)
- [A past GROUP BY relied on a newer primary key](past_group_by_uses_newer_key.md)
- [A past read had NULL in a column whose domain had lost its default](past_read_after_dropped_domain_default.md)
- [A PL/pgSQL assignment could write under mpp.read_as_of](past_read_allows_assignment_writes.md)
- [A past read had NULL in a later column of a domain](past_read_ignores_domain_default.md)
- [A past read omitted a partition that was attached during its planning](past_read_omits_reattached_partition.md)
- [A past read restored a revoked access](past_read_restores_revoked_access.md)
- [Clients wait without a limit while all processes of the coordinator are paused (open)](paused_coordinator_blocks_clients.md)
- [A query waited for ever for a paused evaluator](paused_evaluator_hang.md)
- [The test of a paused node failed if that node was already avoided as slow](paused_node_test_races_with_slow_node.md)
- [A coordinator with one paused worker was never replaced](paused_worker_blocks_promotion.md)
- [approx_percentile had no bound for subnormal values](percentile_of_subnormal_values.md)
- [An extension's settings did not reach the nodes](pgcrypto_builtin_crypto_setting.md)
- [A planned stop or a resize failed running reads](planned_stop_fails_reads.md)
- [A planned stop failed transactions beside a cut link or a long cursor](planned_stop_fails_transactions.md)
- [Planning discarded a statement's batch of foreign key checks](planning_discards_foreign_key_batch.md)
- [A domain variable was not checked for its initial NULL](plpgsql_domain_variable_null.md)
- [A function's handler caught the cast of its own result](plpgsql_return_cast_in_handler.md)
- [Unreached PL/pgSQL statements ran calls and took locks](plpgsql_unreached_statement.md)
- [A damaged block of `global/9883` or `global/9884` failed every backup](position_file_is_not_rewritten.md)
- [Three bugs of PostgreSQL 18.6 omitted, invented or showed rows](postgres_18_6.md)
- [A cached plan outlived the partitions on which it relied](prepared_insert_new_partition_trigger.md)
- [A standby of 0.3.0 was promoted under cluster version 7, and nothing served](previous_standby_is_promoted.md)
- [ADD PRIMARY KEY reported a NULL before a duplicate](primary_key_error_order.md)
- [An overload in the writer's private schema made its writes fail](private_overload_refuses_writes.md)
- [A program that waits for all its children never ended](program_watchdog.md)
- [A promoted standby could not start with a changed configuration](promoted_standby_rejects_settings.md)
- [A promotion dropped a third copy that a resize had added](promotion_drops_added_mirror.md)
- [A promoted standby dropped the second copies](promotion_drops_mirrors.md)
- [A promotion brought back a data node's old address](promotion_reverts_node_address.md)
- [A promotion during an upgrade leaves the extension at 0.3.0](promotion_skips_extension_update.md)
- [A query of a copy or a view locks the partitions that it has pruned (open)](pruned_partition_stays_locked.md)
- [Two UPDATE statements deadlocked if one pruned partitions at run time](pruned_partitions_deadlock.md)
- [A subscriber received a commit that the promotion aborted](publication_sends_aborted_commit.md)
- [A query that read one table's copy locked the pruned partitions of another](query_locks_pruned_partitions.md)
- [A queued read failed when a one-node cluster grew](queued_read_fails_after_growth.md)
- [Different limits on the two servers stopped the standby](raised_setting_blocks_promotion.md)
- [A random filter on one table runs for each joined row](random_filter_above_join.md)
- [A query misread a detaching partition with other columns than its parent](read_of_detaching_partition.md)
- [A recheck missed the change of a nested statement](recheck_ignores_nested_change.md)
- [After a concurrent update, an UPDATE stored NULL or skipped the row](recheck_prunes_wrong_partition.md)
- [A recheck read the correlated CTE of another row](recheck_reads_cte_of_other_row.md)
- [A recheck ran a subquery again](recheck_repeats_limit_subquery.md)
- [A recheck used the statement's state of a subquery](recheck_shares_statement_state.md)
- [A subquery that only a cursor's recheck reached had the partitions and the role of the fetch](recheck_starts_subquery_late.md)
- [The replacement of a damaged record table waited for a backup](record_repair_waits_for_backup.md)
- [A recovered shard kept the rows of a dropped table](recovered_shard_keeps_dropped_table.md)
- [recover-shard advised a command that it then refused](recovery_advises_refused_command.md)
- [recover-shard lost more than it had announced](recovery_loses_more_than_announced.md)
- [`**` loaded the files of one depth](recursive_glob_omits_files.md)
- [A write with a foreign key failed with 53400 under temp_file_limit](reference_spill_exceeds_file_limit.md)
- [A role could make another role's UNLOGGED table logged](references_privilege_makes_table_logged.md)
- [`COPY` and `REFRESH` fail with 40001 after they wait for a rewrite](refresh_fails_waiting_statement.md)
- [A build waited for the readers of the source table](refresh_waits_for_table_reader.md)
- [A refused coordinator kept the data nodes](refused_coordinator_keeps_nodes.md)
- [Alternations of letters matched the Kelvin sign](regex_alternation_case_folding.md)
- [A half-dropped unique index was not enforced](reindex_invalid_unique_index.md)
- [A volatile WHERE failed a load with REJECT_TABLE](reject_table_evaluates_filter_twice.md)
- [REJECT_TABLE rejected a NULL that was never inserted](reject_table_ignores_partition_trigger.md)
- [A file name in Latin-1 was stored in the reject table](reject_table_stores_invalid_text.md)
- [An upgrade did not repeat a failed repair of relpages](relpages_repair_is_not_repeated.md)
- [A file that the leader had removed counted as verified](removed_file_counts_as_verified.md)
- [A removed and a cut-off node elected a standby with an old disk](removed_node_elects_old_standby.md)
- [A renewed snapshot missed a new partition](renewed_snapshot_misses_partition.md)
- [An upsert at REPEATABLE READ left the lock order](repeatable_read_upsert_deadlock.md)
- [A repeated `attach-standby` left databases with the extension of 0.3.0](repeated_attachment_skips_databases.md)
- [A repeated backup left a part without its copy of the manifest](repeated_backup_skips_removed_node.md)
- [A repeated backup reported success without the coordinator's files](repeated_backup_trusts_local_files.md)
- [A cursor that moved to other nodes returned numeric rows twice](repeated_cursor_duplicates_numeric_rows.md)
- [A sorted cursor that was repeated used the later settings of its session](repeated_cursor_uses_later_settings.md)
- [A repeated SQL function computes its unused columns (open)](repeated_function_evaluates_unused_column.md)
- [Two calls of a locking SQL function failed](repeated_locking_function.md)
- [A repeated read returned rows outside its ORDER BY](repeated_read_breaks_order.md)
- [A repeated read told NaNs apart by their bits](repeated_read_compares_nan_bits.md)
- [A read that moved to fewer nodes failed with 54M02](repeated_read_exceeds_exchange_limit.md)
- [A repeated restore created an empty cluster](repeated_restore_creates_empty_cluster.md)
- [A recovery across a split divided a round-robin table differently (open)](repeated_split_divides_differently.md)
- [A log message revealed a hidden row](repetition_log_prints_hidden_value.md)
- [A removed node that ran again displaced its successor](replaced_node_returns.md)
- [INSERT ... SELECT stored rows twice](replanned_insert_duplicates_rows.md)
- [A write to a replicated table failed if it read a shard whose leader was lost](replicated_write_fails.md)
- [SQL on a replication connection skipped the rules for clients](replication_connection_is_no_client.md)
- [Requests waited 30 s for a removed node whose disk hung](requests_on_hanging_disk.md)
- [A rescanned LIMIT had other rows](rescanned_limit_subquery.md)
- [A reload acknowledged a commit that the standby lacked](reset_all_acknowledges_commit.md)
- [A resize that was interrupted in initdb could not be repeated](resize_interrupted_in_initdb.md)
- [A resize stored the settings that it had read at its start](resize_reverts_stored_config.md)
- [Overlapping transactions kept a resize or a planned stop from moving any leader](resize_starved_by_writers.md)
- [A resize onto several hosts kept one copy](resize_to_several_hosts_one_copy.md)
- [A query failed with 54M02 instead of restarting](restart_after_large_result.md)
- [A restarted coordinator could not detach its standby beside a lost node](restart_beside_lost_node_blocks_detachment.md)
- [A restarted coordinator with half of its nodes kept the standby from serving](restart_blocks_zone_failover.md)
- [A restart published a layout that most nodes had not stored](restart_publishes_unstored_layout.md)
- [A write beside a restarted standby named the wrong remedy](restarted_standby_error_names_wrong_remedy.md)
- [A restarted subscription confirmed a commit that the data nodes had not stored](restarted_subscription_skips_quorum.md)
- [A restore changes a distribution key that came from a dropped unique key](restore_changes_distribution_key.md)
- [A restore removed U+FEFF from a table's first value](restore_drops_byte_order_mark.md)
- [`pg_restore` dropped the `toast.*` options of a heap table](restore_drops_toast_options.md)
- [A restore failed on a setting that --set had replaced](restore_ignores_set_option.md)
- [A backup with an in-place tablespace could not be restored](restore_in_place_tablespace.md)
- [A killed restore could be neither repeated nor started](restore_interrupted_in_initdb.md)
- [A restored node stayed drained](restore_keeps_drained_node.md)
- [A restore lost a foreign key between unlogged tables](restore_loses_unlogged_foreign_key.md)
- [A restore installed a coordinator that could not start](restore_omits_coordinator_check.md)
- [After a restore, replicas that did not exist were shown as synchronized](restore_returns_before_usable.md)
- [A restore with a subscription dropped the automatic snapshots](restore_with_subscription_drops_history.md)
- [A restored file kept its marker of damage](restored_file_stays_unrepaired.md)
- [A restored copy consumed the original's subscription](restored_subscription.md)
- [A restored backup of 0.2.0 repeated a sequence's values](restored_unlogged_sequence.md)
- [A restore leaves a plain materialized view that misses later writes](restored_view_is_stale.md)
- [Results from before an accepted loss were used after it](results_outlive_accepted_loss.md)
- [A replaced coordinator resumed beside rolled-back servers, and served without its successor's commits](resumed_coordinator_activates_old_disks.md)
- [A returning node could not supply a file beside a lost one](returning_node_beside_lost_file.md)
- [DROP DATABASE emptied the tables of another database](reused_storage_id.md)
- [An older snapshot sees a table that has become a heap table as empty](rewrite_to_heap_hides_rows.md)
- [A joint rollback to disks from before a growth lost commits that the added nodes knew](rollback_before_growth_loses_commits.md)
- [A rollback of every disk that knows a commit is not detected (open)](rollback_of_every_informed_disk.md)
- [A rolling restart of seven or more nodes failed an open cursor](rolling_restart_fails_cursor.md)
- [A difference that is PostgreSQL's own behavior](rollup_and_merge_leads.md)
- [An expression over a constant grouping key is NULL in the total row](rollup_key_without_column.md)
- [Root read a linked file for the servers' user](root_follows_symbolic_link.md)
- [A row of a table with a checked index is locked before the table](row_lock_precedes_table_lock.md)
- [A joint rollback lost commits while a node was down that the old disk had drained](running_drained_node_is_not_awaited.md)
- [A slow COPY or a procedure stopped all cleanup](running_statement_stops_cleanup.md)
- [Salvaged files kept a node from regaining its replicas](salvaged_files_block_copies.md)
- [With three copies, salvaged files were removed without a verification](salvaged_files_removed_unverified.md)
- [A rollback to a savepoint released the past snapshot](savepoint_rollback_releases_snapshot.md)
- [A standby did not start after a checkpoint with many savepoints](savepoints_block_standby_start.md)
- [A scalar subquery with two rows had no error below a LIMIT](scalar_subquery_second_row.md)
- [The view scheduler runs a role's function as the superuser](scheduler_runs_partition_key_as_superuser.md)
- [A second role's code received the hidden rows of an index check](second_role_receives_hidden_rows.md)
- [A seed does not determine the random values](seeded_random_values.md)
- [An untyped literal with COLLATE failed in a set operation](set_operation_collated_literal.md)
- [--set was lost at the next start --config](set_option_lost_with_config.md)
- [mpp.shards showed sizes that other views hide](shard_sizes_visible.md)
- [An older CHECK with a size function differs from the same text](size_check_differs_in_partition.md)
- [The size functions reported one page outside a planned query](size_function_outside_plans.md)
- [The size functions ignored REVOKE](size_functions_ignore_revoke.md)
- [The size functions reported one page in functions and defaults](size_functions_not_redirected.md)
- [DO NOTHING waited for an UPDATE that a trigger had skipped](skipped_update_blocks_upsert.md)
- [The snapshot of a new replication slot was not protected](slot_snapshot_too_old.md)
- [The rows that wait for slow clients were in no budget](slow_clients_fill_memory.md)
- [One slow row occupied a node's only background evaluator](slow_row_blocks_queries.md)
- [Slow string kernels blocked a node and ignored cancellation](slow_string_kernel.md)
- [One task stopped the maintenance of all other objects](slow_view_stops_scheduler.md)
- [A smart shutdown refused all clients without a failover](smart_shutdown_blocks_failover.md)
- [Many snapshots made the cleanup stall the data nodes](snapshots_stall_cleanup.md)
- [A subquery that the coordinator runs fails when it is planned by itself](source_planning_error.md)
- [A terminated session left its spill files](spill_file_outlives_session.md)
- [A sort on the coordinator lost the order of a subquery](spilled_sort_loses_subquery_order.md)
- [A split lost and duplicated rows of a table whose distribution column was dropped](split_after_dropped_key.md)
- [A split changed the ctids within a transaction](split_changes_ctid.md)
- [After a split, an UPDATE took concurrently updated rows for deleted](split_loses_update.md)
- [After a split, READ COMMITTED failed with 40001 on a deleted row](split_reports_deleted_row_as_moved.md)
- [A CHECK with a stable expression was not enforced](stable_check_not_enforced.md)
- [A function that is labeled STABLE draws random values on each node](stable_function_draws_on_each_node.md)
- [A CTE with a stable function was computed twice](stable_function_in_copied_plan.md)
- [Two calls of a stable function in one PL/pgSQL expression can differ](stable_function_in_simple_expression.md)
- [A stable function pruned partitions by another row than it filtered by](stable_function_prunes_other_partition.md)
- [A stable function reordered the rows of a window](stable_function_reorders_window.md)
- [A query in a STABLE function fails with 40001 after it waits for a rewrite (open)](stable_function_waits_for_rewrite.md)
- [A stable function failed for a row that it did not read](stable_into_unreached_error.md)
- [A lateral subquery with LIMIT lost its order in a stable function](stable_lateral_top_n.md)
- [A stable function returned the least element instead of the first](stable_limit_set_function.md)
- [A stable function with LIMIT was two sources](stable_source_evaluated_twice.md)
- [A join in a branch of UNION ALL was sorted by value in a stable function](stable_union_branch_order.md)
- [A stable function's aggregates and whole results differed between calls](stable_whole_result_order.md)
- [After a bulk modification's second attempt, a removed version was changed again](stale_lock_after_second_attempt.md)
- [A stale majority confirmed an old coordinator disk](stale_majority_confirms_old_disk.md)
- [A deleted row could still be referenced](stale_referenced_key.md)
- [The differences of stalled queries made all other operators spill](stalled_differences_fill_memory.md)
- [A stalled standby accepted a dropped or revoked role](stalled_standby_accepts_dropped_role.md)
- [A stalled standby ignores a new cast between built-in types](stalled_standby_ignores_new_cast.md)
- [A stalled standby used an old catalog](stalled_standby_uses_old_catalog.md)
- [A standby and its coordinator disagreed on the order of two commits](standby_commit_order.md)
- [A copy of the standby confirmed commits](standby_copy_confirms_commits.md)
- [Clients of the standby waited without a limit for its hanging disk](standby_disk_blocks_clients.md)
- [A standby without sessions ended its recovery without an election](standby_ends_recovery_unelected.md)
- [A standby was elected after an older disk of its coordinator had detached it](standby_is_elected_beside_detached_coordinator.md)
- [A standby could not be created in a path with a colon](standby_path_with_colon.md)
- [A query on the standby delayed its promotion](standby_query_delays_promotion.md)
- [A removed node confirmed a standby's stale read](standby_read_confirmed_by_removed_node.md)
- [A node with an empty or old disk confirmed a standby's stale read](standby_read_confirmed_by_replaced_disk.md)
- [A query on the standby missed acknowledged commits](standby_reads_are_stale.md)
- [With a standby, an open snapshot stopped all cleanup](standby_stops_cleanup.md)
- [start succeeded for a node that the coordinator refused](start_accepts_refused_node.md)
- [mppctl start connected to a replaced coordinator that it had skipped](start_beside_replaced_coordinator.md)
- [mppctl start failed while the standby replaced the coordinator](start_during_promotion_fails.md)
- [A start reported the refusal of a node's previous disk](start_reports_outdated_refusal.md)
- [start returned before its node had caught up](start_returns_before_catch_up.md)
- [A planned stop beside a cut link failed statements](stop_beside_cut_link.md)
- [`mppctl stop --node` stopped the last copy of the replicated tables](stop_ignores_replicated_shard.md)
- [A planned stop succeeded beside a cursor that then failed](stop_ignores_unmovable_cursor.md)
- [mppctl took a missing answer for a safe one](stop_proceeds_without_its_check.md)
- [A joint rollback to before a resize lost commits while the added or formerly drained node was down](stopped_node_of_later_resize.md)
- [Autovacuum runs a function of a copy's column type as the superuser](storage_analysis_runs_as_superuser.md)
- [A heap's ctid was refused beside a distributed table's](stored_heap_ctid_refused.md)
- [Wrong rows of 0.3.0's views survive the upgrade](stored_view_rows_stay_wrong.md)
- [Rows were routed to subpartitions by the wrong column](subpartition_route_wrong_column.md)
- [A subplan computed rows and columns that its reader excludes (open)](subplan_computes_unused_column.md)
- [The parts of a statement read different partitions](subplans_see_different_partitions.md)
- [A subscription could not search a domain over an enum](subscription_enum_domain_index.md)
- [A promotion lost rows of a subscription](subscription_heap_rows_lost.md)
- [A subscription skipped a transaction that failed in a deferred trigger](subscription_skips_transaction.md)
- [A subtransaction in a parallel plan crashed the coordinator](subtransaction_in_parallel_mode.md)
- [A rolled-back standby let its replaced coordinator win a new election (open)](suspect_standby_renews_record.md)
- [pg_dump runs a function of a table's index as the superuser](table_copy_runs_index_function.md)
- [An outage or a promotion at the end of a table's synchronization stops its replication](table_synchronization_loses_slot.md)
- [A tablespace kept a standby from being attached again](tablespace_blocks_attachment.md)
- [A local standby truncated the coordinator's files](tablespace_shared_with_standby.md)
- [An orphaned temporary table blocked temporary heap tables](temporary_orphan_blocks_heap.md)
- [A committing session with a temporary table panicked when its postmaster died](temporary_schema_panics_at_exit.md)
- [Temporary tables filled the list of snapshots for good](temporary_tables_fill_snapshot_list.md)
- [A writer hung after the worker of its index check was terminated](terminated_key_worker_hangs_writer.md)
- [A test's added nodes used ports that it had not reserved](test_grows_beyond_reserved_ports.md)
- [A duplicate committed if an index's function relied on a third role's overload](third_role_overload_admits_duplicate.md)
- [The check of a tid comparison broke FULL JOIN and the inference of ON CONFLICT](tid_check_changes_plan_requirements.md)
- [Ties lost the order of a sorted subquery](ties_of_sorted_subquery.md)
- [A timeout that an exception block handled failed the COMMIT](timeout_in_exception_block_fails_commit.md)
- [A timeout in a savepoint failed the COMMIT](timeout_in_savepoint_fails_commit.md)
- [Concurrent copies and splits starved each other of disk space](transfers_starve_each_other_of_space.md)
- [A trigger's NEW had no ctid](trigger_new_ctid.md)
- [An overflowing list of snapshots lost an old one](truncated_list_drops_old_snapshot.md)
- [One TRUNCATE of partitions of two sources invalidated a view](truncation_of_two_sources_invalidates_view.md)
- [Statements failed while no connected nodes had every shard](two_cut_links_fail_statements.md)
- [A two-phase subscription stalled at its first prepared transaction (open)](two_phase_subscription_stalls.md)
- [The search for omitted overloads missed a typed literal and sort operators](typed_literal_admits_duplicate.md)
- [A query over the first rows of an unbounded recursive CTE does not end](unbounded_recursion_never_ends.md)
- [A duplicate committed through code that the check of an index's names did not follow](unfollowed_code_admits_duplicate.md)
- [One call that could not be interrupted blocked other queries](uninterruptible_call_blocks_queries.md)
- [A MERGE from a UNION ALL lost a concurrent update](union_recheck_loses_update.md)
- [A crash emptied the referenced table, but not the referencing one](unlogged_foreign_key_after_crash.md)
- [A sequence that had become logged repeated 32 values](unlogged_sequence_repeats.md)
- [The sequence of an unlogged table started again](unlogged_table_sequence.md)
- [An unmatched quote took gigabytes on a node](unmatched_quote_memory.md)
- [A function's elements were interleaved between tied rows](unnest_order_tied_rows.md)
- [Identical statements deadlocked](unordered_row_locks.md)
- [A window without keys interleaved its runs](unordered_window_many_runs.md)
- [A chain of keys that cannot be predicted gets 23505 (open)](unpredictable_key_chain.md)
- [An unreached function failed if none of its columns was read](unreached_source_without_columns.md)
- [A function ran although the query did not reach it](unreached_volatile_function.md)
- [A query on the standby blocked its promotion after a restart of the dispatcher](unreplayed_epoch_blocks_promotion.md)
- [A returning node's damaged files displaced an intact replica](unverified_files_displace_replica.md)
- [A damaged replica overwrote an intact one](unverified_replica_overwrites_intact_one.md)
- [A leader that could not create segment files was never replaced](unwritable_leader_is_never_replaced.md)
- [An UPDATE failed for a detaching partition with a column that its parent had dropped](update_beside_diverged_partition.md)
- [An UPDATE could exchange two keys](update_exchanges_keys.md)
- [A SET expression missed the effect of an earlier one](update_join_stable_target.md)
- [A bulk UPDATE skipped a foreign key whose insert trigger was disabled](update_with_disabled_insert_trigger.md)
- [The upgrade did not use the mirror of a lost node](upgrade_after_machine_replacement.md)
- [A node that had missed a password change could not be upgraded](upgrade_after_password_change.md)
- [Default privileges change the extension's objects in an upgrade](upgrade_applies_default_privileges.md)
- [After an upgrade, a walk up to relpages missed rows](upgrade_keeps_low_relpages.md)
- [The upgrade moved a sequence back](upgrade_moves_sequence_back.md)
- [An upgrade hashed for the configured node count](upgrade_other_node_count.md)
- [The upgrade from 0.1.0 made mpp.nodes public again](upgrade_restores_revoked_view.md)
- [The upgrade runs a function of a table's index as the superuser](upgrade_runs_table_function_as_superuser.md)
- [A database that was created during an upgrade kept the previous extension](upgrade_skips_new_database.md)
- [An upgrading start gave misleading errors](upgrade_start_messages.md)
- [A premature start made the upgrade impossible](upgrade_started_before_stop.md)
- [The update from 0.2.0 could wait for ever, or block a new standby](upgrade_waits_without_timeout.md)
- [An upsert ignored a CHECK that only its partition enforced](upsert_check_enforced_on_partition.md)
- [A bulk upsert counted as a key update beside a generated unique column](upsert_counts_as_key_update.md)
- [A function in an upsert saw the statement's later rows](upsert_function_sees_later_rows.md)
- [An upsert was overtaken forever](upsert_starves.md)
- [An upsert took a key that only a later row freed](upsert_takes_key_of_later_row.md)
- [An upsert stored the first of two set-returning functions twice](upsert_values_set_functions.md)
- [Upserts from two tables deadlocked](upsert_with_sequence_deadlocks.md)
- [An upsert into a table with two keys kept later rows](upsert_with_two_keys_loses_order.md)
- [An upsert reported updated rows as inserted](upsert_xmax_after_trigger.md)
- [A backup to a URL stayed on the coordinator](url_taken_for_local_path.md)
- [User operator classes of built-in types were missing on the nodes](user_operator_class_builtin_type.md)
- [A key AT TIME ZONE 'UTC' was wrong in the zone 'UTC+3'](utc_key_in_posix_zone.md)
- [VACUUM failed although each shard had a replica](vacuum_fails_beside_replicas.md)
- [Reports were slower for minutes after `VACUUM` had returned](vacuum_returns_before_adoption.md)
- [The analysis of a view ran a domain's constraint](view_analysis_runs_domain_constraint.md)
- [A query locked the partitions that it had pruned](view_exhausts_lock_table.md)
- [An incremental view was empty below FOR UPDATE](view_in_locked_union_is_empty.md)
- [A view omitted the rows of a clone from its own transaction](view_omits_rows_of_new_clone.md)
- [mpp.tables lists {NULL} as the placement of an incremental view](view_placement_is_null.md)
- [Idle view schedulers kept a subscription from starting](view_schedulers_starve_subscription.md)
- [A statement with a volatile condition can leave the lock order (open)](volatile_condition_lock_order.md)
- [A volatile default argument was ignored](volatile_default_argument_is_not_analyzed.md)
- [Volatile functions ran ahead of their rows](volatile_function_in_join.md)
- [An UPDATE with a join and a volatile condition took quadratic time](volatile_join_compares_all_pairs.md)
- [A volatile UPDATE deadlocked with a plain one](volatile_update_deadlocks.md)
- [A partition's removal that waited for a reader deadlocked because of a view](waiting_partition_removal_deadlocks.md)
- [Some statements failed with 40001 after they waited for a rewrite](waiting_utility_query_fails.md)
- [Lost status links used up the WAL senders](wal_senders_exhausted.md)
- [A healthy coordinator stopped as an old copy](wal_switch_stops_coordinator.md)
- [A whole-row unique index accepted duplicates](whole_row_unique_index.md)
- [Row locks returned unbounded replies](wide_row_locks_memory.md)
- [A ranking function made its window lose a subquery's order](window_order_beside_rank.md)
- [Windows with equal keys ordered their peers differently](windows_share_peer_order.md)
- [A starting view worker misses a reload of the configuration](worker_misses_reload.md)
- [A duplicate committed through the cast of a concatenation, or a schema that the owner may not use](worker_resolves_other_code.md)
- [A writer's temporary function received hidden rows](worker_uses_named_temp_schema.md)
- [VACUUM could not end the stop limit of transaction ids](wraparound_limit_is_permanent.md)
- [The protection of transaction ids recursed in a warning](wraparound_warning_panics.md)
- [A writer waited 30 s for a leader whose disk hung, although another had taken over](writer_waits_for_hanging_disk.md)
- [A duplicate commits if two writers' paths give an index's function different results (open)](writers_paths_admit_duplicate.md)
- [pg_xact_status described another transaction](xact_status_of_reused_id.md)
- [A cut-off coordinator reported a lost commit as committed](xact_status_reports_lost_commit.md)
- [A zeroed page of the record table removed rows from both copies](zeroed_record_page.md)
- [An incremental view is empty after a zeroed page of the state table](zeroed_state_page_empties_view.md)
- [A restart during a partition between zones left shards on both sides](zone_cut_with_restart.md)
- [An exported zstd file had no checksum](zstd_export_has_no_checksum.md)
