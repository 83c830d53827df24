find_package(OpenSSL 3.0 REQUIRED GLOBAL)
add_component(postgres LIBRARIES pagestore_base OpenSSL::Crypto absl::strings absl::time)
