#include "common/version.h"

namespace bulkhead {

const char* get_program_version() { return BULKHEAD_VERSION; }

}  // namespace bulkhead
