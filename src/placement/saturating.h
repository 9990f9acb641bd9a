#pragma once

#include "common/saturating.h"  // IWYU pragma: export
