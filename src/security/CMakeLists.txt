bulkhead_add_component(security DEPENDS bulkhead_common OpenSSL::SSL OpenSSL::Crypto)
