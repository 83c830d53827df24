# add_component(NAME [LIBRARIES ...] [TEST_LIBRARIES ...]) defines, from the current directory:
#   pagestore_NAME  a static library of every .cc file except *_test.cc, *_main.cc and *_fuzz.cc
#   NAME_test       a GoogleTest program of every *_test.cc file, registered with CTest
#   PROGRAM         one program for each PROGRAM_main.cc
function(add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 component "" "" "LIBRARIES;TEST_LIBRARIES")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE main_sources CONFIGURE_DEPENDS *_main.cc)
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

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE pagestore_${name} ${component_TEST_LIBRARIES}
                          GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
  endif()

  foreach(main_source IN LISTS main_sources)
    cmake_path(GET main_source STEM stem)
    string(REGEX REPLACE "_main$" "" program ${stem})
    add_executable(${program} ${main_source})
    target_link_libraries(${program} PRIVATE pagestore_${name})
  endforeach()
endfunction()
