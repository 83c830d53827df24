find_package(OpenSSL 3.0 REQUIRED GLOBAL)
add_component(security LIBRARIES pagestore_base OpenSSL::SSL absl::strings)
