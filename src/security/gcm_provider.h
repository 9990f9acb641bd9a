#pragma once

namespace bulkhead {

// Returns the OpenSSL property query that selects the fastest AES-128-GCM, or null if that is
// OpenSSL's own. OpenSSL 3.0 does not use the VAES instructions, so where the processor has them, a
// provider passes this one cipher to the ipsec-mb library (journal/encrypted-throughput.md).
const char* get_fast_gcm_query();

}  // namespace bulkhead
