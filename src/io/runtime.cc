#include "io/runtime.h"

namespace bulkhead {

Duration draw_jitter(Runtime& runtime, Duration limit) {
  return Duration(runtime.get_random() % (static_cast<std::uint64_t>(limit.count()) + 1));
}

}  // namespace bulkhead
