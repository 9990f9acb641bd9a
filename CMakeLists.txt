cmake_minimum_required(VERSION 3.25)
project(bulkhead VERSION 0.5.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)

# Parsing headers is two thirds of a file's compile time, and a unity build does it once per batch.
# File-local names are therefore unique within a component.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 16)
if(CMAKE_UNITY_BUILD AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # The warning takes an included source file for a header.
  add_compile_options(-Wno-subobject-linkage)
endif()

include(CTest)
include(cmake/dependencies.cmake)
include(cmake/precompiled_header.cmake)
include(cmake/targets.cmake)

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(BUILD_TESTING)
  file(GLOB test_component_files CONFIGURE_DEPENDS
       sim/CMakeLists.txt tools/*/CMakeLists.txt tests/*/CMakeLists.txt)
endif()
foreach(component_file IN LISTS component_files test_component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

include(cmake/install.cmake)
