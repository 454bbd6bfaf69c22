include(${PROJECT_SOURCE_DIR}/cmake/resources.cmake)
embed_resources(admin)

find_library(PROMETHEUS_LIBRARY prometheus-cpp-core REQUIRED)
target_link_libraries(fedpool_admin PRIVATE ${PROMETHEUS_LIBRARY})
