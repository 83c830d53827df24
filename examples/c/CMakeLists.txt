cmake_minimum_required(VERSION 3.25)
project(append_and_read LANGUAGES C)

find_package(PkgConfig REQUIRED)
pkg_check_modules(pagestore REQUIRED IMPORTED_TARGET pagestore)
add_executable(append_and_read append_and_read.c)
target_link_libraries(append_and_read PRIVATE PkgConfig::pagestore)
