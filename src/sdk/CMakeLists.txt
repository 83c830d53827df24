add_component(sdk LIBRARIES pagestore_client)
target_include_directories(pagestore_sdk PUBLIC include)

# libpagestore.so exports only the C interface. It is never unloaded, because its thread pools stay.
add_library(pagestore_shared SHARED $<TARGET_OBJECTS:pagestore_sdk>)
target_link_libraries(pagestore_shared PRIVATE pagestore_client)
set(symbol_map ${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
target_link_options(pagestore_shared PRIVATE
                    LINKER:--version-script=${symbol_map},--gc-sections,--as-needed,-z,nodelete)
set_target_properties(pagestore_shared PROPERTIES OUTPUT_NAME pagestore SOVERSION 0
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR} LINK_DEPENDS ${symbol_map})
