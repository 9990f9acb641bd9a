#include "common/injected_bug.h"

namespace bulkhead {

bool is_bug_injected(std::string_view /*name*/) { return false; }

}  // namespace bulkhead
