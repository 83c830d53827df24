cmake_minimum_required(VERSION 3.25)
project(pagestore VERSION 0.5.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  message(FATAL_ERROR "pagestore requires clang-19, because g++ 12 miscompiles coroutines")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(PAGESTORE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, for example address,undefined")
set(PAGESTORE_OPTIMIZATION_LEVEL 2 CACHE STRING "Value of -O; 0 shortens a sanitized build")
option(PAGESTORE_LINE_TABLES "Emit line tables, which are most of the size of a build" ON)
option(PAGESTORE_FUZZING "Instrument all code for libFuzzer, and build the *_fuzz.cc programs")

add_compile_options(-O${PAGESTORE_OPTIMIZATION_LEVEL} -fno-omit-frame-pointer -Wall -Wextra -Werror
                    -Wno-missing-field-initializers -Wno-missing-designated-field-initializers)
add_link_options(-fuse-ld=mold)
if(PAGESTORE_LINE_TABLES)
  # In the other order, these flags emit full debug information.
  add_compile_options(-gdwarf-4 -gline-tables-only)
endif()
if(PAGESTORE_SANITIZERS)
  add_compile_options(-fsanitize=${PAGESTORE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${PAGESTORE_SANITIZERS})
endif()
if(PAGESTORE_FUZZING)
  # The assertions catch an index beyond a span or an array that stays within its allocation.
  add_compile_options(-fsanitize=fuzzer-no-link -D_GLIBCXX_ASSERTIONS)
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)
enable_testing()
include(cmake/components.cmake)

# Every directory of src/, tools/ and tests/ that has a CMakeLists.txt is one component.
file(GLOB component_files CONFIGURE_DEPENDS
     src/*/CMakeLists.txt tools/*/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

include(cmake/packaging.cmake)
