set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld)

if(FEDPOOL_BUILD_TESTS)
  add_compile_definitions(FEDPOOL_TEST_HOOKS)
endif()
if(FEDPOOL_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${FEDPOOL_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FEDPOOL_SANITIZERS})
endif()

# Profiles name static functions by file name, without the directory of the checkout.
set(profile_name_option "SHELL:-mllvm -static-func-full-module-prefix=false")
if(FEDPOOL_PGO STREQUAL "generate")
  # The counters are mapped to a file, so that they survive SIGKILL. That mode has no value profiles.
  add_compile_options(-fprofile-generate ${profile_name_option} "SHELL:-mllvm -runtime-counter-relocation"
                      "SHELL:-mllvm -disable-vp")
  add_link_options(-fprofile-generate)
elseif(FEDPOOL_PGO STREQUAL "use" AND NOT FEDPOOL_BUILD_TESTS)
  # The default thresholds are percentiles, which a few loops over bytes would dominate.
  foreach(option -profile-summary-hot-count=5000 -profile-summary-cold-count=0)
    add_compile_options("SHELL:-mllvm ${option}")
    add_link_options(-Wl,-mllvm,${option})
  endforeach()
  # A function that has changed since `make profile` is compiled without its profile, and needs no warning.
  add_compile_options(-flto=thin -fprofile-use=${CMAKE_CURRENT_LIST_DIR}/data_path.profdata ${profile_name_option}
                      -Wno-backend-plugin)
  add_link_options(-flto=thin -Wl,--thinlto-cache-dir=${CMAKE_BINARY_DIR}/lto_cache -Wl,-z,keep-text-section-prefix)
endif()
