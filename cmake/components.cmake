# add_component(NAME [LIBRARIES ...] [TEST_LIBRARIES ...] [TEST_SHARD_COUNT N]) defines, from the
# current directory:
#   pagestore_NAME  a static library of every .cc file except *_test.cc, *_main.cc and *_fuzz.cc
#   pagestore_NAME_without_defects
#                   those of its files that plant a defect, compiled without it. The target
#                   `objects_without_defects` has them all, and they replace the library's members
#   NAME_test       a GoogleTest program of every *_test.cc file, which CTest runs in N processes
#   PROGRAM         one program for each PROGRAM_main.cc
#   PROGRAM_fuzz    one libFuzzer program for each PROGRAM_fuzz.cc, if PAGESTORE_FUZZING is on; the
#                   target `fuzzers` builds them all
add_custom_target(fuzzers)
add_library(objects_without_defects INTERFACE)
function(add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 component "" "TEST_SHARD_COUNT" "LIBRARIES;TEST_LIBRARIES")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE main_sources CONFIGURE_DEPENDS *_main.cc)
  file(GLOB_RECURSE fuzz_sources CONFIGURE_DEPENDS *_fuzz.cc)
  list(FILTER sources EXCLUDE REGEX "_(test|main|fuzz)\\.cc$")

  if(sources)
    add_library(pagestore_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(pagestore_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(pagestore_${name} ${scope}
                             ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(pagestore_${name} ${scope} ${component_LIBRARIES})

  set(defect_sources "")
  foreach(source IN LISTS sources)
    file(STRINGS ${source} defect_lines LIMIT_COUNT 1
         REGEX "is_test_hook_active\\(\"(defect|fault)|is_defect_enabled")
    if(defect_lines)
      list(APPEND defect_sources ${source})
    endif()
  endforeach()
  if(defect_sources)
    set(variant pagestore_${name}_without_defects)
    add_library(${variant} OBJECT ${defect_sources})
    target_compile_definitions(${variant} PRIVATE PAGESTORE_WITHOUT_DEFECTS)
    target_link_libraries(${variant} PRIVATE pagestore_${name})
    set_target_properties(${variant} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
    target_sources(objects_without_defects INTERFACE $<TARGET_OBJECTS:${variant}>)
  endif()

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE pagestore_${name} ${component_TEST_LIBRARIES}
                          GTest::gmock GTest::gtest_main)
    if(component_TEST_SHARD_COUNT)
      math(EXPR last_index "${component_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}.${index} COMMAND ${name}_test --gtest_brief=1)
        set_property(TEST ${name}.${index} PROPERTY ENVIRONMENT
                     GTEST_TOTAL_SHARDS=${component_TEST_SHARD_COUNT} GTEST_SHARD_INDEX=${index})
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
    endif()
  endif()

  foreach(main_source IN LISTS main_sources)
    cmake_path(GET main_source STEM stem)
    string(REGEX REPLACE "_main$" "" program ${stem})
    add_executable(${program} ${main_source})
    target_link_libraries(${program} PRIVATE pagestore_${name})
  endforeach()

  foreach(fuzz_source IN LISTS fuzz_sources)
    cmake_path(GET fuzz_source STEM fuzzer)
    if(PAGESTORE_FUZZING)
      add_executable(${fuzzer} ${fuzz_source})
      target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
      add_dependencies(fuzzers ${fuzzer})
    else()
      # Gives clang-tidy a compile command.
      add_library(${fuzzer} OBJECT EXCLUDE_FROM_ALL ${fuzz_source})
    endif()
    target_link_libraries(${fuzzer} PRIVATE pagestore_${name})
  endforeach()
endfunction()
