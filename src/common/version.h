#pragma once

namespace bulkhead {

// The release of this program, such as "0.2.0".
const char* get_program_version();

}  // namespace bulkhead
