find_package(CLI11 REQUIRED GLOBAL)
add_component(reference LIBRARIES pagestore_postgres pagestore_wal_source)
target_link_libraries(reference_program PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
target_link_libraries(wal_speed PRIVATE CLI11::CLI11)
target_link_libraries(redo_speed PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json pagestore_router
                                         pagestore_storage)
if(NOT PAGESTORE_SANITIZERS)
  pkg_check_modules(reference_jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(redo_speed PRIVATE PkgConfig::reference_jemalloc)
endif()
# The library already has this target name.
set_target_properties(reference_program PROPERTIES OUTPUT_NAME pagestore_reference)
