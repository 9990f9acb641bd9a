#pragma once

#include "api/call.h"

namespace bulkhead {

KeyCall make_key_call(const RoutedCall& call, std::string tenant);

// Wraps `key` for a volume of `zone`. Vault silently creates a tenant's missing key, and the
// restore of the lost one would then destroy whatever the new one has wrapped. So this fails while
// the tenant has a volume whose key Vault cannot unwrap.
void wrap_data_key(const CallPointer& call, ZoneClient& zone, const std::string& tenant,
                   const DataKey& key, WrapCallback on_done);

}  // namespace bulkhead
