# `make bench` installs this library, which exists only for x86-64.
if(IPSEC_MB_LIBRARY)
  add_executable(roofline data_path.cc link.cc main.cc)
  target_link_libraries(roofline PRIVATE fedpool_base ${IPSEC_MB_LIBRARY})
endif()
