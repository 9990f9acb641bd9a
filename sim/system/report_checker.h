#pragma once

#include <optional>

#include "sim/system/zone.h"

namespace bulkhead::sim {

// An entry in which the placement leader's lists, which it has built from changes, differ from the
// state of a running server. Figures such as the stored bytes are not compared.
std::optional<Violation> find_outdated_report(const Zone& zone);

}  // namespace bulkhead::sim
