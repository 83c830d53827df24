add_component(admin LIBRARIES pagestore_client pagestore_http pagestore_integrity pagestore_metadata
                              pagestore_storage)

# Each file becomes a C++ string literal, which embedded_files.cc includes.
foreach(path page/index.html page/page.css page/main.js page/views.js page/elements.js
             page/health.js ../../docs/openapi.yaml)
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@text@)embedded\"" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
target_include_directories(pagestore_admin PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
