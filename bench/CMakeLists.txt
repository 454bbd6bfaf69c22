file(GLOB subdirectory_lists CONFIGURE_DEPENDS */CMakeLists.txt)
add_listed_subdirectories(${subdirectory_lists})
