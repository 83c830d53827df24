add_component(storage TEST_SHARD_COUNT 8 LIBRARIES pagestore_integrity pagestore_object_store
              TEST_LIBRARIES pagestore_generator pagestore_router pagestore_simulation pagestore_hooks)
find_package(CLI11 REQUIRED)
target_link_libraries(storage_benchmark PRIVATE CLI11::CLI11)
target_link_libraries(compression_benchmark PRIVATE CLI11::CLI11)
if(NOT PAGESTORE_SANITIZERS)
  pkg_check_modules(storage_jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(storage_benchmark PRIVATE PkgConfig::storage_jemalloc)
endif()

# Saves the time in journal/replay-verification.md, and serves pages that replay has got wrong.
option(PAGESTORE_WITHOUT_VERIFICATION "For benchmarks only: omit verification and the auditor")
if(PAGESTORE_WITHOUT_VERIFICATION)
  set_source_files_properties(verification/evidence.cc PROPERTIES
                              COMPILE_DEFINITIONS PAGESTORE_WITHOUT_VERIFICATION)
endif()
