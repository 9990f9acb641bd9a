#pragma once

#include "api/call.h"

namespace bulkhead {

// Leaves time for the key service's error to reach the caller before its own timeout.
Duration get_key_timeout(const RoutedCall& call);

// Wraps `key` for a volume of `zone`. Vault silently creates a tenant's missing key, and the
// restore of the lost one would then destroy whatever the new one has wrapped. So this fails while
// the tenant has a volume whose key Vault cannot unwrap.
void wrap_data_key(const CallPointer& call, ZoneClient& zone, const std::string& tenant,
                   const DataKey& key, WrapCallback on_done);

}  // namespace bulkhead
