bulkhead_add_component(api DEPENDS
  bulkhead_daemon bulkhead_http bulkhead_protocol bulkhead_security nlohmann_json::nlohmann_json
  TEST_DEPENDS bulkhead_sim)

# The operator page is compiled in, as one string literal per file.
foreach(page_file index.html page.css page.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${page_file})
  file(READ page/${page_file} content)
  file(CONFIGURE OUTPUT embedded/${page_file}.inc CONTENT "R\"embedded(@content@)embedded\"" @ONLY)
endforeach()
target_include_directories(bulkhead_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
