find_package(OpenSSL 3.0 REQUIRED GLOBAL)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
add_component(security LIBRARIES pagestore_base OpenSSL::SSL absl::strings ${IPSEC_MB_LIBRARY})
