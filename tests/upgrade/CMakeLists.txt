# pagestore_next is pagestore_testing of a fictitious next version. Only the files that name a
# changed struct are compiled again; their objects take precedence over those of the libraries.
# scripts/check-rolling-upgrade.sh changes widely used structs instead, with a full build.
set(struct_pattern "CompressibleAppendRequest|ReadLeaseRequest|FramedIndex")
execute_process(
  COMMAND grep -rlE "${struct_pattern}" src --include=*.h --include=*.cc --exclude=*_test.cc
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  OUTPUT_VARIABLE matching_paths COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE "\n" ";" matching_paths "${matching_paths}")

add_executable(pagestore_next ${PROJECT_SOURCE_DIR}/src/cli/pagestore_main.cc)
foreach(path src/base/version.h src/base/version.cc ${matching_paths})
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${path})
  add_custom_command(
    OUTPUT ${output}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/make-next-source.sh "(${struct_pattern})" PSLA
            ${PROJECT_SOURCE_DIR}/${path} > ${output}
    DEPENDS make-next-source.sh ${PROJECT_SOURCE_DIR}/${path} VERBATIM)
  target_sources(pagestore_next PRIVATE ${output})
endforeach()
target_include_directories(pagestore_next BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/src)
target_link_libraries(pagestore_next PRIVATE pagestore_cli pagestore_hooks)
if(NOT PAGESTORE_SANITIZERS)
  target_link_libraries(pagestore_next PRIVATE PkgConfig::jemalloc)
endif()
set_target_properties(pagestore_next PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                      LINK_LIBRARY_OVERRIDE "WHOLE_ARCHIVE,pagestore_cli")
