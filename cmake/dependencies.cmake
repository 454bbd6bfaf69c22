find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(blkid REQUIRED IMPORTED_TARGET blkid)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

add_link_options(-Wl,--as-needed)
add_library(fedpool_dependencies INTERFACE)
target_link_libraries(
  fedpool_dependencies
  INTERFACE absl::btree absl::cleanup absl::cord absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
            absl::status absl::statusor absl::strings absl::time Boost::headers fmt::fmt OpenSSL::SSL PkgConfig::isal
            PkgConfig::lz4 PkgConfig::uring PkgConfig::xxhash protobuf::libprotobuf-lite spdlog::spdlog)

# Optional, because it exists only for x86-64.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(fedpool_dependencies INTERFACE ${IPSEC_MB_LIBRARY})
  set_property(SOURCE src/runtime/aes_gcm.cc PROPERTY COMPILE_DEFINITIONS FEDPOOL_HAS_IPSEC_MB)
endif()
