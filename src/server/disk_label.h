#pragma once

#include "storage/device/disk_label.h"
