# NAME_fuzzer.cc defines LLVMFuzzerTestOneInput and becomes the libFuzzer executable NAME_fuzzer. The preset "fuzz" adds
# coverage feedback to the libraries; in other builds only the fuzzer's own source file has it.
set(FEDPOOL_FUZZ_RUNS 2000 CACHE STRING "Number of inputs that each fuzzer runs as a test")

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name} PRIVATE fedpool_admin fedpool_test_support)
  add_dependencies(fuzzers ${name})
  add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=${FEDPOOL_FUZZ_RUNS} -len_control=0)
  set_tests_properties(${name} PROPERTIES LABELS fuzz)
endforeach()
