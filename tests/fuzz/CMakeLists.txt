find_package(CLI11 REQUIRED GLOBAL)
add_component(fuzz LIBRARIES pagestore_protocol pagestore_reference CLI11::CLI11)
# pagestore_router would add the log service and the etcd client to the instrumented build.
set(router_sources batch_builder.cc router.cc target_index.cc)
list(TRANSFORM router_sources PREPEND ${PROJECT_SOURCE_DIR}/src/router/)
target_sources(wal_fuzz PRIVATE ${router_sources}
               ${PROJECT_SOURCE_DIR}/src/log/leader/append_validation.cc)
target_link_libraries(http_fuzz PRIVATE pagestore_http)
# pagestore_wal_server would add all three roles.
file(GLOB wal_server_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/wal_server/*.cc)
list(FILTER wal_server_sources EXCLUDE REGEX "_test\\.cc$")
target_sources(replication_fuzz PRIVATE ${wal_server_sources})
target_link_libraries(replication_fuzz PRIVATE pagestore_client)

# message_list.h names every struct of a *_messages.h file that has a message type, so that a new
# message is fuzzed without a change here.
file(GLOB protocol_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/*_messages.h)
if(PAGESTORE_FUZZING)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${protocol_headers})
endif()
foreach(header IN LISTS protocol_headers)
  string(APPEND includes "#include \"${header}\"\n")
  file(READ ${header} text)
  string(REGEX MATCHALL "struct [A-Za-z]+ {\n  static constexpr uint16_t kType " structs "${text}")
  list(TRANSFORM structs REPLACE "struct ([A-Za-z]+) .*" "pagestore::\\1")
  list(APPEND messages ${structs})
endforeach()
list(TRANSFORM messages APPEND "<pagestore::SetRetentionRequest>" REGEX "::OrderedRequest$")
list(JOIN messages ", " messages)
file(CONFIGURE OUTPUT generated/message_list.h CONTENT
     "#pragma once\n#include <tuple>\n${includes}using MessageList = std::tuple<${messages}>;\n")
target_include_directories(pagestore_fuzz SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/generated)
