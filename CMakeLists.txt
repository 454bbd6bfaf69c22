cmake_minimum_required(VERSION 3.25)
project(fedpool VERSION 0.6.0 LANGUAGES CXX)

option(FEDPOOL_BUILD_TESTS "Build the tests, and compile coverage points and planted bugs into the libraries" OFF)
set(FEDPOOL_SANITIZERS "" CACHE STRING "Value of -fsanitize")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# Each module may depend only on those before it.
set(FEDPOOL_MODULES base runtime rpc store shaper membership health consensus market replication pool directory
                    server traffic encryption client nbd vhost admin cli)
add_modules(${FEDPOOL_MODULES})

enable_testing()
file(GLOB subdirectory_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt bench/CMakeLists.txt packaging/CMakeLists.txt
     tools/CMakeLists.txt)
add_listed_subdirectories(${subdirectory_lists})

if(FEDPOOL_BUILD_TESTS)
  add_subdirectory(tests)
endif()
