cmake_minimum_required(VERSION 3.25)
project(append_and_read LANGUAGES CXX)

find_package(pagestore 0.2 REQUIRED)
add_executable(append_and_read append_and_read.cc)
target_link_libraries(append_and_read PRIVATE pagestore::client)
