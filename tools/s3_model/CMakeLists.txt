find_package(CLI11 REQUIRED GLOBAL)
find_package(pugixml REQUIRED GLOBAL)
add_component(s3_model LIBRARIES pagestore_http pugixml::pugixml absl::strings absl::time)
target_link_libraries(s3_model PRIVATE CLI11::CLI11)
