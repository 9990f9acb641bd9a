# Halves the compile time with Clang, which can instantiate templates in a precompiled header. It is
# off by default, because it hides missing includes and releases use GCC. The preset `dev` turns it
# on. See journal/build-time.md.
option(BULKHEAD_PRECOMPILE "Precompile the library headers; needs Clang" OFF)
if(NOT BULKHEAD_PRECOMPILE)
  return()
endif()

# target_precompile_headers() embeds the build directory's path, so checkouts could not share ccache
# entries. This file is outside them, and is named by its inputs.
separate_arguments(flags UNIX_COMMAND "${CMAKE_CXX_FLAGS_RELEASE} -std=c++${CMAKE_CXX_STANDARD} -x c++-header
  -DFMT_SHARED -DSPDLOG_COMPILED_LIB -DSPDLOG_FMT_EXTERNAL -DSPDLOG_SHARED_LIB -DGTEST_HAS_PTHREAD=1")
execute_process(COMMAND ${CMAKE_CXX_COMPILER} ${flags} -E -P -C -dD ${CMAKE_CURRENT_LIST_DIR}/precompiled.h
                OUTPUT_VARIABLE preprocessed COMMAND_ERROR_IS_FATAL ANY)
string(SHA1 digest "${CMAKE_CXX_COMPILER_VERSION} ${flags} ${preprocessed}")
set(header $ENV{HOME}/.cache/bulkhead/${digest}/precompiled.h)
if(NOT EXISTS ${header}.pch)
  configure_file(${CMAKE_CURRENT_LIST_DIR}/precompiled.h ${header} COPYONLY)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} ${flags} -fpch-instantiate-templates
                          -Xclang -fno-pch-timestamp ${header} -o ${header}.pch
                  COMMAND_ERROR_IS_FATAL ANY)
endif()
add_compile_options("SHELL:-include-pch ${header}.pch")
