find_package(absl REQUIRED GLOBAL)
find_package(Boost 1.81 REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
find_package(prometheus-cpp REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
add_component(base
  LIBRARIES absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector
            Boost::headers fmt::fmt spdlog::spdlog prometheus-cpp::core PkgConfig::isal
            PkgConfig::lz4 PkgConfig::zstd
            nlohmann_json::nlohmann_json Threads::Threads)
