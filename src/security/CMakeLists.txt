bulkhead_add_component(security DEPENDS bulkhead_common OpenSSL::SSL OpenSSL::Crypto)

# ipsec-mb exists only for x86-64. Without it, TLS uses OpenSSL's own AES-GCM.
include(CheckLibraryExists)
check_library_exists(IPSec_MB aes_gcm_pre_128_vaes_avx512 "" BULKHEAD_HAS_IPSEC_MB)
if(BULKHEAD_HAS_IPSEC_MB)
  target_link_libraries(bulkhead_security PRIVATE IPSec_MB)
  set_source_files_properties(gcm_provider.cc PROPERTIES COMPILE_DEFINITIONS BULKHEAD_HAS_IPSEC_MB)
endif()
