if(IPSEC_MB_LIBRARY)
  add_executable(roofline data_path.cc link.cc main.cc)
  target_link_libraries(roofline PRIVATE fedpool_base)
endif()
