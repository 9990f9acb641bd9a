# Lets the sources of `target` include each further argument as a string literal, with
# #include "embedded/FILE_NAME.inc".
function(bulkhead_embed_files target)
  foreach(path IN LISTS ARGN)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
    file(READ ${path} content)
    cmake_path(GET path FILENAME name)
    file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@content@)embedded\"" @ONLY)
  endforeach()
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

# Adds the library bulkhead_NAME from the sources of the current directory and SUBDIRECTORIES
# (except main.cc), and the test program NAME_test from tests/unit/NAME.
function(bulkhead_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 component "" "TEST_SHARD_COUNT" "SUBDIRECTORIES;DEPENDS;TEST_DEPENDS")
  set(patterns ${component_SUBDIRECTORIES})
  list(TRANSFORM patterns APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${patterns})
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(bulkhead_${name} STATIC ${sources})
  target_include_directories(bulkhead_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(bulkhead_${name} PUBLIC ${component_DEPENDS})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_link_libraries(${name}_test PRIVATE bulkhead_${name} ${component_TEST_DEPENDS}
                          bulkhead_bugs_enabled GTest::gmock_main rapidcheck)
    if(NOT component_TEST_SHARD_COUNT)
      set(component_TEST_SHARD_COUNT 1)
    endif()
    math(EXPR last_index "${component_TEST_SHARD_COUNT} - 1")
    foreach(index RANGE ${last_index})
      add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
      set_tests_properties(${name}_test_${index} PROPERTIES ENVIRONMENT
        "RC_PARAMS=seed=1;GTEST_TOTAL_SHARDS=${component_TEST_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
    endforeach()
  endif()
endfunction()
