#pragma once

#include <string_view>

namespace bulkhead {

// Every check has a control that proves it can fail: a deliberate bug or naive policy, guarded by
// this function. The released program links a definition that returns false. Test programs link
// one that compares `name` with the comma-separated BULKHEAD_INJECTED_BUGS environment variable.
bool is_bug_injected(std::string_view name);

// Replaces the calling thread's injected bugs. Defined only in test programs.
void set_injected_bugs(std::string_view comma_separated_names);

}  // namespace bulkhead
