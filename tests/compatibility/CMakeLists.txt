add_component(compatibility LIBRARIES pagestore_protocol)
target_compile_definitions(compatibility_test
                           PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
