find_package(GTest REQUIRED)
find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)

# Everything that a unit test may link. Subdirectories add their support libraries to it.
add_library(fedpool_test_support INTERFACE)
target_include_directories(fedpool_test_support INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(fedpool_test_support INTERFACE GTest::gmock GTest::gtest_main ${RAPIDCHECK_LIBRARY})

file(GLOB subdirectory_lists CONFIGURE_DEPENDS */CMakeLists.txt)
add_listed_subdirectories(${subdirectory_lists})

# unit/MODULE/*.cc becomes the executable MODULE_test.
foreach(module ${FEDPOOL_MODULES})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  if(sources)
    add_executable(${module}_test ${sources})
    target_link_libraries(${module}_test PRIVATE fedpool_${module} fedpool_test_support)
    add_test(NAME ${module}_test COMMAND ${module}_test)
  endif()
endforeach()
target_compile_definitions(store_test PRIVATE FEDPOOL_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
