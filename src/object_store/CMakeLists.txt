find_package(pugixml REQUIRED GLOBAL)
add_component(object_store LIBRARIES pagestore_net pugixml::pugixml absl::strings absl::time
              TEST_LIBRARIES pagestore_http pagestore_simulation)
target_compile_definitions(object_store_test
                           PRIVATE MINIO_PATH="${PROJECT_SOURCE_DIR}/.tools/bin/minio")
