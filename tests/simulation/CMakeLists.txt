find_package(CLI11 REQUIRED GLOBAL)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
add_component(cluster_simulation TEST_SHARD_COUNT 8
  LIBRARIES pagestore_checker pagestore_node pagestore_recovery pagestore_simulation
  TEST_LIBRARIES pagestore_hooks)
target_link_libraries(simulate_cluster PRIVATE pagestore_hooks CLI11::CLI11)
if(NOT PAGESTORE_SANITIZERS)
  target_link_libraries(simulate_cluster PRIVATE PkgConfig::jemalloc)
endif()

add_test(NAME simulated_seeds COMMAND simulate_cluster --seed-count 1000 --jobs 8)
set_tests_properties(simulated_seeds PROPERTIES PROCESSORS 8)

# These seeds have exposed bugs. Their traces change with the code, so they replace no directed test.
foreach(seed 3773 9872 34403 42619 64767 66083 11009675)
  add_test(NAME simulated_seed.${seed} COMMAND simulate_cluster --first-seed ${seed} --seed-count 1)
endforeach()

# Each test ends at the first seed that exposes its planted defect.
foreach(defect
    controller.decide_split_outside_log controller.write_without_term
    controller.ignore_branch_references
    metadata.accept_any_history
    log.acknowledge_before_sync log.ignore_writer_fencing log.skip_previous_entry_check
    log.vote_while_recovering router.drop_fsm_candidates router.drop_vm_clears
    router.keep_stale_targets
    shard.serve_above_cutover shard.skip_position_check shard.skip_replay_wait
    storage.collect_unpublished_upload storage.ignore_barriers storage.publish_unflushed_position
    storage.inherit_without_memory_layers storage.publish_inherited_objects
    storage.merge_from_later_position)
  add_test(NAME simulated_defect.${defect}
           COMMAND simulate_cluster --defect defect.${defect} --seed-count 5000 --jobs 8
                   --max-failures 1)
  set_tests_properties(simulated_defect.${defect} PROPERTIES
                       PASS_REGULAR_EXPRESSION " failed=[1-9]")
endforeach()
